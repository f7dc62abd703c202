# A doubted version stops a drain

**Found by** independent testing of [the fix for a lost folder](lost-file-of-holds-frees-a-version.md), which widened it.

**How it showed.** An agent was killed, and started with a new folder. A large sealed region was then replaced by a small one. `drain` gave `FF_FULL` for the old version's room, though nobody had it open.

**Cause.** Doubted versions count as reserved, and give way only to creations and growths.

**Fix.** None yet. Nothing shows whether such a version is open, so a drain that gave it up could take it from a reader. The operator can remove it with `region delete --id`.

**Test.** `DoubtedRoom.AVersionThatNobodyHasOpenStopsNoDrain` is expected to fail.

**Cost.** None.
