# A deletion beside a renaming cut nobody off

**Found by.** Independent testing of the core.

**How it showed.** A region was renamed and deleted at about the same time. The deletion returned at once, and a node with a paused agent read on: 7 of 19 regions.

**Cause.** Both edits shared a commit, and nodes are told only what a whole commit changed. So the deletion was logged under the old name, and its caller waited for the new one. A growth could vanish in the same way.

**Fix.** A commit changes each region once at most. A second change waits for the next.

**Test.** `MapKeeperTest.ACommitChangesARegionOnceAtMost`.

**Cost.** Changes of one region no longer share commits.
