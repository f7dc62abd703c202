# A restore through the node stopped at an agent's crash

**Found by.** Independent testing of keyed tables.

**How it showed.** The restore gave WRITE_UNKNOWN, though the agent was back within a second.

**Cause.** Only the servers' part was tried again.

**Fix.** Every stage can be repeated, and is for as long as the job's timeout after the last progress.

**Test.** `test_a_restore_through_the_node_outlasts_its_agent`.

**Cost.** None that was measured.
