# A test of hints judged the reader's speed

**Found by.** A run of CI under the thread sanitizer, beside other work. After a first repair, by CI itself, under a sanitizer.

**How it showed.** `ReadingsTest.HintsKeepAheadOfAReaderInAnotherProcess` had 7,945 misses, for a limit of 4,096.

**Cause.** Hinted rows wait 200 ms for their reader, and later hints then push them out. With a sleep of 40 ms after each batch, a release build had 5,763 misses, and 226 without.
So the verdict was one on the machine.

**What failed.** The first repair took the fewest misses of up to ten tries. That helps with a passing stall, and not with a machine that is slow all the time. It passed 12 runs of 12 here, and then failed in CI.
Wrong guess: that the slowness came in bursts.

**Fix.** The test is now two, and neither depends on speed.
- `HintsOfAnotherProcess.KeepAheadOfTheirReader` runs the same engine and workload on the simulator's clock, with a reader that takes 1 to 15 ms for a batch. It allows no miss, where the old one allowed a quarter.
  Two planted bugs are caught: hints that run ahead without limit, and hints that don't see their rows being read.
- `ReadingsTest.HintsOfAnotherProcessNeedNoFurtherCallAndServeTheReader` shows on real processes what the simulator stands in for: the thread goes on with no further call, and another member of the job hits its rows.

**Cost.** None.
