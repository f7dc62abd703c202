# One tenant's lock on its roll held up the deletion of others' private regions

**Found by.** CI: `JobLivesTest.ATenantsLocksKeepNothingOfAnothersAlive` failed once under TSan, when an ended worker's region outlasted the test's patience.

**How it showed.** A program locked the whole of its tenant's roll, and the agent was restarted. An ended process's private region then went only after several seconds, or after over 30 under TSan.

**Cause.** An agent that finds no holds [reads them from the locks](lost-file-of-holds-frees-a-version.md). It took that one lock for holds on the first 262,144 regions, wrote 32 MiB of them to its file, and opened the rolls again for each in every sweep, ahead of the deletions. So the region was late, and never leaked.
The first guesses were the batched deletions and the ousting of agents. Neither had a part in it.

**Fix.** A process has 4,096 handles at most, so a longer lock was not taken for handles, and is passed over.

**Test.** `Roll.ALockOnAWholeFileIsNoHoldOfEveryRegion`. The test that failed is unchanged.

**Cost.** If the file of holds is lost, such a lock can hide the holds of its own tenant's processes.
