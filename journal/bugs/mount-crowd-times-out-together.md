# A crowd's reads and closes on the mount all timed out together

**Found by.** Independent testing of the change that gave the mount 4,096 threads.

**How it showed.** With no fault, 971 of 1,000 reads of 1 MiB gave `EIO` on links of 200 Mb/s. At 50 Mb/s, 360 of 400 closes had not ended after two minutes, since each load timed out and began again. With 32 threads, all had succeeded. On a busy machine, 168 of 1,000 readers failed on an unlimited link too.

**Cause.** The limit on threads had also bounded the bytes in flight. Without it, all transfers shared the link until their deadlines had passed.

**Fix.** Reads take turns in order, 32 MiB at a time. So do loads, each counted as 1 MiB at most. A deadline begins with its turn, and no turn is held through a pause for an outage. A waiting read leaves its buffer untouched. Both crowds now end without an error, in 39 and 37 s on that machine.

**Test.** `test_a_read_that_waits_behind_many_others_does_not_time_out_with_them`, in tests/python/test_mount_turns.py. Loads use the same class, and have no test of their own, since they fail only by the clock.

**Cost.** While 32 MiB of reads wait for servers that are down, the mount's other reads wait behind them.
