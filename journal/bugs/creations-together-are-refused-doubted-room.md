# Creations that came together were refused the room of doubted versions

**Found by** independent testing of [the fix for refused creations](refused-creation-frees-a-version.md), which had caused it.

**How it showed.** Doubted versions took half of a tenant's quota. Of 200 small creations by 16 jobs, 121 gave `FF_FULL`. Beside 10,000 such versions, one creation took 0.19 s on a busy machine.

**Cause.** One call freed a version. The next then fitted, so it freed nothing, and took that to mean that nothing would help. Each call also made a trial for every doubted version, while all others waited.

**Fix.** A call that fits by now is tried again. The oldest versions are taken as free until it fits, with a trial at each doubling, and only those are put back in turn.

**Test.** `ClaimsTest.CreationsThatComeTogetherAllGetTheRoomOfDoubtedVersions` and `CatalogTest.ALittleRoomTakesFewTrialsHoweverManyVersionsAreDoubted`, which both failed before.

**Cost.** None.

**Since then.** Doubted versions [no longer give way](absent-agents-version-is-freed.md), so this code and its tests are gone.
