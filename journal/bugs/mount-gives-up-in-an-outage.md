# In an outage the mount's files seemed missing, and closed ones were lost

**Found by.** Independent testing of the mount.

**How it showed.** With the controller paused for 25 s, DuckDB's sum over 1,000 partitions was 996. With the agent killed during a `close`, its `COPY` succeeded and stored nothing.

**Cause.** Lookups, listings and publications gave `EIO`. DuckDB takes the first two for a missing file, and ignores the third.

**Fix.** They wait, as does the taking of room (src/mount/patience.h). A load that has failed starts again on a new hidden region, and a seal is repeated on the same one. The wait ends at unmounting, or if the caller has a signal that asks it to end. Ending it at every signal, as FUSE's interrupts suggest, was rejected: a timer's would make a file seem missing again, and no thread is left to read an interrupt once 32 requests wait.

**Test.** `test_lookups_and_closes_wait_out_an_outage` and `test_it_unmounts_while_a_program_waits`, in tests/python/test_mount_faults.py.

**Cost.** Programs wait for as long as the outage lasts. A signal is noticed between tries, which take up to 30 s.
