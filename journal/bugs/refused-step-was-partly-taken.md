# A step that was refused for one table had moved another

**Found by.** Reading the code.

**How it showed.** One of an optimizer's two tables was revoked. `step()` raised `DENIED`, which says that no row has taken the step, but the other table's rows had. `FULL`, `DATA_LOST` and `CORRUPT` said the same, though they concern single blocks.

**Cause.** Only timeouts were turned into `WRITE_UNKNOWN` after a partial success. For other writes that is right, since their errors promise nothing.

**Fix.** The agent and the library report a step's `DENIED`, `READ_ONLY` or `NOT_FOUND` only if none of it took effect. Python reports the other three as `WRITE_UNKNOWN`, with the reason in the message.

**Test.** `test_a_revoked_table_leaves_a_partly_made_step_in_doubt`, and the test before it.

**Cost.** A trainer that looks for `FULL` finds it in the error's `__cause__`.
