# One appended row stopped training near the quota

**Found by.** Independent testing of the core.

**How it showed.** With 24 MiB of table and state under a quota of 26, every step after an append gave `FF_WRITE_UNKNOWN`, though it had sent nothing.

**Cause.** Each step made the state cover all of the table's spare room, and `FF_FULL` from a step counts as a part of it.

**Fix.** A state grows only if the step's rows need that, and settles for what they need. Python makes that room before the step, so a refusal is `FF_FULL`.

**Test.** `test_a_tables_spare_room_needs_no_state_at_the_quota`.

**Cost.** At the quota, each step on new rows asks the controllers.

**Left.** A new state is still made for all of the spare room, or refused with `FF_FULL`.
