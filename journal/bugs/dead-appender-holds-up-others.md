# A paused or killed appender held up others for 2 s, or for minutes (partly open)

**Found by.** Independent testing of appends.

**How it showed.** Later appends to the table waited out the dead one's term. That was 2 s, and 16 or 128 s if an outage had met its write.

**Cause.** The term was long enough for any append, and grew eightfold whenever it ran out, whatever the reason.

**Fix.** Each call begins with 0.1 s, for a piece of 4 MiB, and doubles that only when it has been too short. After a miss it first adds zeros to its rows, with no fence, and so waits out an outage with a claim that anybody may oust.
An append that only waits in line renews nothing, and is not ousted. All dead claims go in one swap.

**Test.** `test_an_append_that_dies_at_once_has_asked_for_a_tenth_of_a_second` and the two after it. `AppendFence.KeepsALateWriteFromItsSuccessorsRowUnderRandomFaults` has the fence in the simulator, with a planted bug.

**Cost.** An append that stalls for over 0.1 s while another waits writes its rows again.
So does [one whose link is too slow for its first term](slow-appends-were-sent-four-times.md).

**Why a wait stays.** Ids have no gaps, so a later append must either wait for the earlier one or take its rows. Nobody can tell a paused append from a slow one, so if it took them at once, two appends could oust each other for ever.
A fencing token at the servers would make ousting safe at any time, but would need the same patience for progress. Only finishing another's append ends the wait, and [that](../appends.md#who-waits) writes every row twice. `test_a_killed_append_makes_no_other_wait` is expected to fail.
