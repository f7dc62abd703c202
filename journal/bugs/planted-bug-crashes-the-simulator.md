# A planted bug crashed the simulator, and passed for one that was not caught

**Found by** CI, in two runs. Nobody traced the first.

**How it showed.** `patch acknowledged before an earlier one: NOT CAUGHT`, and the stage failed. By hand, the checker named seed 17 in all of 40 runs, and the process then crashed in 27.

**Cause.** The planted line lets a later commit end first. The earlier one then followed its link to that freed commit. `plant_bugs.py` rightly takes no crash for a catch.

**Fix.** The planting also stops the earlier commit from following the link, which has no use once no commit waits for another. The wrong order of acknowledgements is the same, and so is what counts as a catch.

**What failed.** Running the seeds on one thread: 2 of 20 runs still crashed. Accepting a crash would have weakened the check for every planted bug.

**Test.** `tests/sim/plant_bugs.py` itself. **Cost.** None.
