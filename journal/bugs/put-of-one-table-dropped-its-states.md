# `put` of one table left the states beside it behind

**Found by.** Independent testing of restores.

**How it showed.** Adagrad started afresh, and its next step was ten times too long.

**Cause.** `put` looked for `.fairfetch-states` only in a folder.

**Fix.** It takes the same way for one file.

**Test.** `test_a_table_that_is_put_by_itself_gets_the_states_beside_it`.

**Cost.** One `stat`.
