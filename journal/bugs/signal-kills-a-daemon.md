# A signal to `run` killed a daemon unsaved

What the fix below left open was ended later, and that fix replaced: see [detached-pager](../detached-pager.md).

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** After `daemon()`, `SIGHUP` ended `run` with status 0, and the server died for want of its pager.

**Cause.** Once the first process had ended, any signal ended `run`.

**Fix.** The signal goes to each process that `run` has adopted. A `SIGHUP` to the whole group, as at a logout, does not, since a daemon leaves the
group to be spared it.

**Test.** tests/python/test_run_signals.py, with `daemon_prints_signals`. It failed with the programs of c4b46dc.

**Cost.** A daemon that ignores `SIGTERM` keeps `run` alive.
