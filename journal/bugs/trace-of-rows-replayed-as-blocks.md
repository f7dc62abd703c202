# A trace of rows was replayed as blocks

**Found by** recording a job that read batches of rows, to learn whether prefetching would help it.

**How it showed.** The job fetched 615 blocks' worth, and its replay 8,952. The replay also reported on predictors that such a job never reaches.

**Cause.** A trace has only blocks, one at a time, so each row became a read of its block.

**Fix.** The recording marks a range of up to half a block as a row, and a replay refuses a trace in which over a tenth of the accesses are rows.
Refusing any row would refuse nearly every Python job, since opening a table reads its header as one.

At first a write went by the length of one row, so a job that wrote slices was refused too. It now goes by all that the call changes in a block.

**Not chosen.** A replay that follows rows needs batches, hints, ranges of any length and a check of parts of blocks, in `bench` and in the simulator. Timing the job itself with prefetching on and off answers the same question.

**Test.** `test_a_trace_of_rows_is_not_replayed_as_blocks` and `TraceFile.AFewRowsAreReplayedAsTheirBlocks`.

**Cost.** Traces that earlier releases recorded have no marks, and are replayed as before.
