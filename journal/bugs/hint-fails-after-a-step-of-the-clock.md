# A step of the wall clock made `ff_hint` fail early

**Found by.** Review of [the fix for the first hint](first-hint-after-a-long-absence.md).

**How it showed.** If the clock was set ahead while a node had no agent, a hint gave `FF_UNAVAILABLE` at once, and not after its timeout.

**Cause.** The absence was the age of the agent's pulse file, by the wall clock.

**Fix.** The file now holds the wall clock's time of the host's boot. A step moves that by as much, so the program subtracts it. Each side takes off its time namespace's offset.
The boot clock's time alone would not do: on a full disk the bytes may stay old, while the file's time can still be set.

**Test.** `TimeoutsTest.AHintDoesNotTakeAStepOfTheWallClockForALongAbsence`. It sets the file back, since a test can't set its machine's clock.

**Cost.** The agent writes 8 bytes at its start and after each step. With an agent of 0.2.1, whose file is empty, or after a backward step, the first hint can give `FF_OK` for one more timeout.
