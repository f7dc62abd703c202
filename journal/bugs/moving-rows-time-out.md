# Rows that kept moving timed out

**Found by.** Independent testing of the protocol and of writes.

**How it showed.** On a link that carried 256 blocks in 0.4 s, with a timeout of 1 s, a scatter of 8 MiB gave `FF_WRITE_UNKNOWN` and a gather
`FF_TIMEOUT`.

**Cause.** Each of up to 24 messages had its own deadline from its start, and queued behind the others. Batches of blocks had the same fault, with 2
MiB under way: they passed that case, and failed at 0.73 s for 256 blocks.

**Fix.** Writes keep 1 MiB under way at most, as batches of blocks did. Reads keep 2 MiB, and a request that queues behind the first MiB is marked and
gets two timeouts at the agent. The call's own deadline is unchanged.

**Test.** `NoMoreRowsAreUnderWayThanTheirTimeoutsAllow` and `BlocksThatQueueBehindATimeoutsWorthOutlastIt` in tests/client/timeouts_test.cpp. The
first one's earlier form fails with the library of dae699d. The second reads the new mark, so it was not run without the fix. On a real link of that
rate, reads of 2 and 4 MiB of blocks failed before it and pass with it.

**Cost.** For 16 MiB of 256-byte rows in one call, on a busy machine, in two runs each. With 5 µs of delay a scatter went from 35 and 36 ms to 37 and
50, and with 1 ms from 33 and 34 ms to 83 and 87. The final form of gathers was not timed.

**Tried.** 556e02b held gathers to 1 MiB too. With 1 ms of delay they went from 17 and 20 ms to 40 and 41, and blocks would have paid likewise. That
form also timed out in 2 of 4 gathers after a scatter at 0.73 s for 256 blocks, on a loaded machine. The cause was not found. More than two timeouts
would leave abandoned reads in the job's 256 places for long in an outage.
