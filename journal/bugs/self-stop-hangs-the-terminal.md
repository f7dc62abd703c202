# Under `run`, a program that stopped itself with `SIGSTOP` hung the terminal

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** The shell never gave its prompt back.

**Cause.** `run` followed only the terminal's own stops. Whoever sends `SIGSTOP` may continue the program alone, which would then wait for a stopped pager.

**Fix.** In the foreground `run` follows any stop. Meanwhile its witness looks at the program, and continues `run` once that is no longer stopped. That mends the same hang after `SIGTSTP`.

**Test.** `test_the_job_stops_when_its_program_stops_itself_at_a_terminal` and the next, in tests/python/test_run_signals.py. Both hung before the fix.

**Cost.** Ten looks a second while the job is stopped.
