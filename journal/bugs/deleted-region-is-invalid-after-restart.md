# A deleted region gave `FF_INVALID` after its agent restarted

**Found by.** Independent testing of the catalog.

**How it showed.** A snapshot or a sync of a table that had been deleted said that it was not open, where reads gave `FF_NOT_FOUND`.

**Cause.** The new agent never had the handle, and only some of the library's calls looked at why it could not be restored.

**Fix.** The one function through which all calls go looks at that, whenever the agent calls a request invalid.

**Test.** `NamesTest.ADeletedRegionIsNotFoundAfterItsAgentHasRestarted`.

**Cost.** None.
