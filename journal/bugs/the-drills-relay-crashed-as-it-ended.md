# The drills' relay crashed as it ended

**Found by.** Planting a bug to see a test of partitions fail.

**How it showed.** The test died of a segmentation fault, and its failure was not printed.

**Cause.** The relay emptied its list of connections without its lock, while a thread that had just met the partition went through that list.

**Fix.** It takes the list out under the lock.

**Test.** None of its own, since it takes a failing test. With the same planted bug `BrokenPath` crashed in 2 runs of 2, and now reports its failure in 2 of 2.

**Cost.** None.
