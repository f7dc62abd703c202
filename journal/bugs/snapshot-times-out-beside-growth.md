# A snapshot timed out beside a growing region and long steps

**Found by.** Independent testing of the fix for [a later size](snapshot-has-a-later-size.md), which caused it.

**How it showed.** One program grew a region every 5 ms, and another took steps of 0.5 s. Snapshots of both gave `FF_TIMEOUT`, where they had taken 0.5 s.

**Cause.** The first sizes were read before the wait for the step, so they had always changed by its end. The try was then dropped, which let the next step begin.

**Fix.** Writers stay held back until the program has compared the sizes. If those differ, the same marks get another turn, whose start is the new moment. So the sizes that were just read are from before it.

**Test.** `test_a_region_may_grow_all_the_while_that_it_waits_for_a_step`. With a single snapshot it passed without the fix, after 19 and 34 s, so it takes ten.

**Cost.** One more call to the agent. Writers also wait while the sizes are read, though never beyond their round.
