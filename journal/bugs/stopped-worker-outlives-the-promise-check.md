# A stopped worker of the promise check held CI's output open

**Found by.** CI, on a fresh machine.

**How it showed.** `promise_check_planted` passed in 19 s and then timed out.

**Cause.** By reading: the check could stop a child before that had asked for a signal at its parent's death. The parent was then killed, and the
child stayed.

**Fix.** `fork_tied` returns in the parent only once the child has asked. The fuzzers also start from a seed now, though how far they get in their
time still varies. `./dev test` no longer skips the frameworks without micromamba, which Debian 12 doesn't package: it runs that stage last, and
fails.

**Test.** None of its own: the race is a few microseconds wide, in a test tool, and was not reproduced.

**Cost.** None.
