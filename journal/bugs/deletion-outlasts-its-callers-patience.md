# A deletion outlasted its caller's patience

**Found by.** The developers, on rerunning [another bug's](old-controller-turns-a-region-to-zeros.md) sequence. It was never released.

**How it showed.** With `suspect_ms = 1500` and every server stopped, `region delete` failed with "does not answer".

**Cause.** A deletion had just been made to wait for the servers, for up to `suspect_ms` and a lease. Callers gave each try three leases, whatever
`suspect_ms` was.

**Fix.** A try gets two leases and `suspect_ms`, if that is longer. The default stays 1.5 s.

**Test.** `SlowSuspicion.ARegionCanBeDeletedWhileEveryServerIsPaused`, which failed so before the fix.

**Cost.** With a long `suspect_ms`, a controller that hangs is waited for longer too.
