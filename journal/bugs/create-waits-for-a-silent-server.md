# With a long `suspect_ms`, a create failed while a server was silent

**Found by.** Review of the code.

**How it showed.** With two servers, one of them paused, and `suspect_ms` of a minute, a create after any deletion ran into its timeout. With three it did not, since the silent one is replaced on complaints.

**Cause.** A create waits until the servers know of earlier deletions, and gave a silent one until it was suspected.

**Fix.** It waits two leases at most. With the default timing nothing changes.

**Test.** `SlowSuspicion.ARegionCanBeCreatedBeforeASilentServerIsSuspected`.

**Cost.** None.
