# A child died when its parent ended at once

**Found by.** Independent testing of `fairfetch run`.

**How it showed.** A process forked and ended, as one that becomes a daemon does. Its child got `SIGBUS`, after "can't watch for page faults: Device or resource busy". With one core and a slow link, 3 children of 4 died.

**Cause.** Linux hands the pager a userfaultfd for each child, which the pager must close before the child makes its own. It did that through the parent's space, which it no longer looked for once
the parent had hung up. A space with a read under way lingers, and kept the descriptor.

**Fix.** The end of a fork, and the child's welcome, also look at a space whose process has gone.

**Test.** `test_a_child_outlives_a_parent_that_ends_during_a_slow_read`. Without the fix it depends on a race: with a third of its rounds, it failed in one run of three.

**Cost.** None.
