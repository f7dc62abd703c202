# Many writers on one node made each other fail

**Found by** independent testing of the data path. 48 jobs wrote 1.5 GiB at once with no fault, and 99% of the calls gave `FF_WRITE_UNKNOWN`
after 40 s. Four at a time took 8 s.

**Cause.** Nothing bounded a node's writes in flight. A lane passed 256 MiB, its link closed, and everything was sent again.

**Fix** (f4f612f). `WriteWindows` gives each tenant 8 MiB to each server on each lane. The window counts until the answer, so that it also
spares the link from primary to backup. Many nodes could still flood that, so a primary holds batches back while 32 MiB are unanswered by their
backup. A write that waits for a block or a sharer must not hold the window: the server says so after a quarter to half a lease. Long writes
that a server turns away now wait longer each time.

**Tests.** `WriteFlow.ATenantHasAWindowThatHoldsUpNoOther` and `APrimarySendsASlowBackupOnlySoMuch` failed on the code before.
`WritesThatWaitAtTheirServerLeaveTheWindow` guards the window itself. The original case took 11 s with every call succeeding, and 13 s four at a
time, on a busy machine.

**Cost.** One tenant on one node can't fill 25 Gb/s to one server at a round trip over 2.7 ms. A backup that is cut off can hold up a tenant's
batches to its primaries' other shards until it is replaced.
