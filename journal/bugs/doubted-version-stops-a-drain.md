# A doubted version stops a drain

**Found by** independent testing of [the fix for a lost folder](lost-file-of-holds-frees-a-version.md), which widened it.

**How it showed.** An agent was killed, and started with a new folder. A large sealed region was then replaced by a small one. `drain` gave `FF_FULL` for the old version's room, though nobody had it open.

**Cause.** Doubted versions count as reserved.

**Fix.** None is safe. Every daemon sees the same as in `ClaimsTest.AnIdleReaderKeepsItsVersionWhenTheFilesOfHoldsAndOfTheRollAreLost`, where an idle program has the version open, so a drain that gave it up would take it from that reader.
Only the operator can find out. The refusal names the node, and [the command](absent-agents-version-is-freed.md) that frees them, as that of a creation does.

**Test.** `DoubtedRoom.ADrainThatLacksItSaysHowToFreeIt` runs that command, and then drains.

**Cost.** None.
