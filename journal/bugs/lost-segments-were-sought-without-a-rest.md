# Servers looked for a lost segment without a rest

**Found by.** Independent review of the fixes to the disks.

**How it showed.** One block was damaged in every file that had it. Three idle servers then read 429 MB a second and took a whole core, for good. Missing files cost 0.8 cores. The machine was busy.

**Cause.** A segment that turns up ends the rest before the next try. A search in vain went through the same code, and so ended it too.

**Fix.** Such a search only updates the segment's entry. The same servers now read 3 MB a second, and take 0.05 cores.

**Test.** `Backlogs.RestAfterASearchInVain`.

**Cost.** None.
