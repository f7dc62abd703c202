# A handled SIGHUP failed calls with no outage

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** Under a stream of such signals, 35 creations of 100 gave `EINTR`.

**Cause.** Every wait for one of the mount's mutexes looked for signals.

**Fix.** A signal ends a wait only once some request has met an outage since this one began.

**Test.** `test_a_handled_signal_fails_no_call_without_an_outage`, in tests/python/test_mount_outages.py.

**Cost.** None.
