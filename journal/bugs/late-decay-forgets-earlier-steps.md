# Adagrad's decay ignored the steps before it was set (partly open)

**Found by.** Independent testing of the Python package.

**How it showed.** With `lr_decay` set after a warm-up, the rate fell as from step 1.

**Cause.** Steps were counted only while the decay was not 0, which saves each a round trip.

**Fix.** An optimizer keeps the number of its uncounted steps. It adds them to the shared count with its first counted step, and to any state that it saves.

**Test.** `test_a_decay_that_is_set_later_goes_by_all_the_steps`.

**Cost.** None.

**What stays.** The steps of a trainer that never has a decay stay out of the shared count, and so out of snapshots. An optimizer that takes over without its `state_dict` begins the decay at step 1.
To count each step would take a second round trip, where one is promised. That has not been tried. `test_so_it_does_for_an_optimizer_that_takes_over` is expected to fail.
