# `get` under `nohup` ended at a hangup

**Found by.** Independent testing of the operators' tools.

**How it showed.** It said "interrupted", and left no file.

**Cause.** `catch_interrupts` installed its handler even for a signal that was ignored.

**Fix.** It leaves ignored signals ignored, for all its callers.

**Test.** `test_get_outlives_a_hangup_under_nohup`, in tests/python/test_copying.py. It fails with the command of c4b46dc.

**Cost.** None.
