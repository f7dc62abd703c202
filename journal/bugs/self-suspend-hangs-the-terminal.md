# A program that suspended itself under `run` hung its terminal

**Found by.** Independent testing of `fairfetch run`.

**How it showed.** After Ctrl-Z at Node's prompt, the shell never came back.

**Cause.** Node sends `SIGTSTP` to itself alone, and `run` stopped only if it had got such a signal too.

**Fix.** `run` also stops when the program has stopped by one of the terminal's signals while their group has the terminal. Elsewhere, and after
`SIGSTOP`, it goes on: whoever stopped the program alone will continue it alone, and it then needs its pager.

**Test.** `test_the_job_stops_when_its_program_stops_itself_at_a_terminal`, in tests/python/test_run_signals.py.

**Cost.** None.
