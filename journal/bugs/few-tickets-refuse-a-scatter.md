# A few pending operations made every scatter fail

**Found by.** Independent testing of the C library's limits.

**How it showed.** A thread started 64 reads and collected the first 40. `ff_scatter`, `ff_scatter_add` and `ff_compare_swap` then gave `FF_LIMIT`, with 24 of 64 pending.

**Cause.** A write of patches needs a large buffer, a slot, and only the last 24 tickets had one. Reads and writes of blocks took those tickets too.

**Fix.** Slots are no longer tied to tickets: a request names its slot. Only calls that wait for their own writes take slots, so a program's tickets can hold none.
Giving reads tickets of their own was weighed first. It would have left the same bug for `ff_write_start`.

**Test.** `WriteEdgesTest.AFewPendingReadsLeaveRoomForAScatter`, which was the expected failure, and `AnyOneFreeTicketServesAScatterOfManyMessages`.

**Cost.** A pass over 24 words for each ticket. The job protocol's request changes, under the same number as the rest of this release.
