# A name with over 46 open versions could not be renamed or unlinked

**Found by** independent testing of the catalog.

**How it showed.** `ff_rename` and `ff_unlink` gave `FF_LIMIT`.

**Cause.** Each version's record has the name, and all were rewritten in one commit.

**Fix.** Those that don't fit are left to an intent.

**Test.** `RepeatsTest.AnyNumberOfOpenVersionsFollowARenamingAndOutlastAnUnlink`, which failed before, and the catalog's random histories.

**Cost.** The record of an intent has one more member.
