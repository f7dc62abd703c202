# A forked worker emptied a grown table's pin

**Found by.** Independent testing of reads and pins.

**How it showed.** A pinned table grew by a block, a forked worker read one row, and 511 of 512 blocks then missed in the parent.

**Cause.** A worker repeats its parent's pins. The agent took the region's present size, and so began a larger, empty pin.

**Fix.** A pin names its size. `ff_pin` first learns the present one.

**Test.** `PinsTest.AForkedWorkerLeavesAGrownTablesPinAsItIs`.

**Cost.** One more call to the agent for a pin of a writable region.
