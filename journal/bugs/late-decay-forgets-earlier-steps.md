# Adagrad's decay ignored the steps before it was set

**Found by.** Independent testing of the Python package.

**How it showed.** With `lr_decay` set after a warm-up, the rate fell as from step 1.

**Cause.** Steps were counted only while the decay was not 0, which saves each a round trip.

**Fix.** Every rule with a state counts each step in that state, as Adam did. Only a rule that needs the number reads it.
The first fix kept the uncounted steps in the optimizer, so one that took over, or a snapshot, lacked them.

**Test.** `test_a_decay_that_is_set_later_goes_by_all_the_steps` and `test_the_decay_of_an_optimizer_that_takes_over_counts_earlier_steps`.

**Cost.** One more small write after the rows'. On a busy machine the best of 200 steps of `RowWiseAdagrad` took 0.63 ms for 0.31 with 10 rows, and 10.3 for 9.4 with 5,000.
