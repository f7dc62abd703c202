# An agent's restart ended the optimizer of a table that had grown

**Found by** independent testing of the check for growths that a restore has undone.

**How it showed.** In a cluster of two groups, one program trained a table with Adam, and another appended rows and trained those. After the first one's agent
had restarted, its steps gave `FF_NOT_FOUND`, "the region was deleted". Nothing had been restored.

**Cause.** A returning process shows a digest of the stretches that place the bytes which it knows. The digest compared the stretches' ends, which count the table's
blocks, with the state's own blocks. Adam's state has twice as many, so the agent's digest took in a stretch that had been added since. A smaller state's left some out.

**Fix.** `kept_placement` goes by the region's last extent, as routing does.

**Test.** `test_a_state_that_is_larger_than_its_table_is_not_taken_for_restored`.

**Cost.** None.
