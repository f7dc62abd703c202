# Under `run`, `kill -- -$$` found no group

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** A script's helpers lived on, so `run` didn't return.

**Cause.** At a prompt `run` leads the job's group, so none has the program's id.

**Fix.** While no group has that id, `kill`, `killpg`, `setpgid` and `tcsetpgrp` take it for the job's, in every descendant.

**Test.** `test_a_script_may_signal_its_group_by_its_own_id`, in tests/python/test_run_signals.py. It failed before the fix.

**Cost.** None. `getpgrp` and `ps` still give the real number, and `setsid` succeeds where a leader's would fail.
