# Events in other regions emptied a pin

**Found by.** Independent testing of reads and pins.

**How it showed.** All 512 blocks of a pinned table missed after 4,096 other files had been closed, or after updates to another large region and one write to the table.

**Cause.** Regions and blocks share their stamps by a hash, and pinned blocks were judged by those.

**Fix.** Each pin and each pinned block has a stamp of its own, which starts from the shared one and which the agent raises first.

**Test.** `PinStamps`.

**Cost.** 16 more bytes for each block of a job's cache, touched only if it pins.
