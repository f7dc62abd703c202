# Under `run`, a drop that took a fault's place gave a forked child zeros

**Found by.** Review of the [stamps](../fence.md#a-change-that-overtakes-a-fork). No test had produced it.

**How it showed.** A test stops the real pager with `ptrace` just before it reads a fault. A signal withdraws that fault, one thread forks, and another then drops far pages by a direct call.
The child, whose memory was copied before the drop, read zeros in 3 runs of 3.

**Cause.** The pager had seen that something waited while no fork was under way. It took whatever it read next for that thing, and so for older than the fork.

**Fix.** The pager counts on a change's order only if the userfaultfd was changing, had no unread fault, and was still readable. If it reads a change that it did not expect, and a fork is under way by then,
it makes a stamp at once. A child that has the stamp came later. For one that lacks it, and would lose far pages, no right answer is known: the fork may have come before the drop, or after the drop had returned.
The pager then says so, and the job ends with `SIGBUS` before the child runs.

**Test.** `test_a_drop_that_takes_a_faults_place_spares_the_child`. The form that allows a refusal failed before the fix. The form that demands the bytes is an expected failure.

**Cost.** Where forks are reported, each reported change takes one read of `/proc/self/fdinfo`. A fault takes the same calls as before. Neither was timed.

**Missed at first.** [A second withdrawn fault still passed for a change](fault-passes-for-a-drop.md).
