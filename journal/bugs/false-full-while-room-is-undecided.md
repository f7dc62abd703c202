# A creation gave `FF_FULL` for room that was about to be free

**Found by.** Independent testing of the core.

**How it showed.** With a quota for two versions and no reader, 58 of 200 replacements failed while another tenant made regions on the same node. Of 20 ranks that opened one optimizer's state together, 9 failed.

**Cause.** A replaced version counts until every node has said that it doesn't hold it, and a node says so only once its older openings have ended. A plain creation takes its room one commit before its name, so its rivals were refused the room, and not the name.

**Fix.** While either is under way, the controller asks again before it refuses, for half of the call's time at most.

**Test.** `RepeatsTest.ARivalCreationIsRefusedTheNameAndNotTheRoom`.

**Cost.** A true refusal comes that much later while a node is silent about a version.
