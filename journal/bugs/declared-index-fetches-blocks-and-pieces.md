# A declared index now and then fetched its rows both as pieces and as blocks

**Found by.** Runs of the test suite on a busy machine.

**How it showed.** `RowsTest.ADeclaredIndexBringsPiecesToAJobThatGathers` fetched 90 to 95 blocks, for a limit of 40, in 3 runs of 48 at a load of 110 on 32 cores.

**Cause.** The library follows an index for a region that it reads as pieces, and the agent does so for the others. The agent learns which is which from a courier's report, and only its bulk thread
took reports. When that thread had no core, the planner followed the index by whole blocks while the library followed it by pieces.

**Wrong guess.** The test was thought to be at fault, for reading before its hints had arrived. But a read takes over the hints that are under way, so that fetches nothing twice.

**Fix.** `Agent::hint` takes the waiting reports first. A courier reports before it answers, so the agent then knows of every read of rows that has returned.

**Test.** That test, unchanged. It failed in none of 150 runs, at a load of 70 to 90.

**Cost.** A look at a queue that is usually empty, for each turn of following an index.
