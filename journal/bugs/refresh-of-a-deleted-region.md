# `ff_refresh` of a deleted region succeeded

**Found by.** Independent testing of the core.

**How it showed.** It gave the last size that the node knew, so a program that polled for growth never learned of the deletion.

**Cause.** The agent answered from memory without looking at whether the job had been cut off.

**Fix.** It asks the catalog about a region that is refused or suspended.

**Test.** `NamesTest.ADeletedRegionHasNoSizeToRefresh`.

**Cost.** None.
