# Under `run`, a program that stopped itself with `SIGSTOP` hung the terminal

What the fix below left open was ended later, and that fix replaced: see [detached-pager](../detached-pager.md).

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** The shell never gave its prompt back.

**Cause.** `run` followed only the terminal's own stops. Whoever sends `SIGSTOP` may continue the program alone, which would then wait for a stopped pager.

**Fix.** In the foreground `run` follows that stop too, if the program has no descendants. I first followed it always, and independent testing found that this froze a helper
that was to continue the program: `test_a_descendant_runs_on_while_the_program_is_stopped`. Meanwhile its witness looks at the program, and continues `run` once that is no longer stopped. That mends the same hang after `SIGTSTP`.

**Test.** `test_the_job_stops_when_its_program_stops_itself_at_a_terminal` and the next, in tests/python/test_run_signals.py. Both hung before the fix.

**Cost.** Ten looks a second while the job is stopped.

**Left.** With descendants, the prompt comes back only after Ctrl-Z. A shell notices nothing but a stop of `run`, which is their pager: `test_the_shell_sees_the_stop_of_a_program_with_a_descendant`.
