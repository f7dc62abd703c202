# Under `run`, a program that made its own process group lost the terminal

What the fix below left open was ended later, and that fix replaced: see [detached-pager](../detached-pager.md).

**Found by.** Independent testing of `fairfetch run`.

**How it showed.** At a prompt, `fairfetch run -- timeout 5 head -1` never read its line. `suspend` in a shell under `run` hung the terminal.

**Cause.** In a plain run the program leads the job's group, so `setpgid(0, 0)` changes nothing. Under `run` it makes a new group, in the background.

**Fix.** If `run` leads its group and doesn't write to a pipe, the program's new group stands for the job. The preloaded `setpgid` takes the terminal
along. `run` stops when that group does, gives it the terminal again at `SIGCONT`, sends it the job's signals, and takes the terminal back at the end.

**Test.** `test_a_program_that_leads_a_group_keeps_the_terminal`, which failed before the fix, and the two after it, in tests/python/test_run_signals.py.

**Cost.** One more variable in the program's environment.

**Left.** At the head of a pipeline the other commands are in `run`'s group and need the terminal too, so it stays there: an expected failure of the same test. So it does for a program that makes
the call by an instruction of its own. A shell's `fg` of a job that is still running sends no signal, so a program with a new group gets the terminal only after Ctrl-Z and another `fg`:
`test_it_has_the_terminal_when_its_running_job_is_brought_forward`.

**Tried.** In a pipeline I made the call change nothing, with [the program's id standing for the group](script-cannot-signal-its-group.md) (37c4847). `timeout` then read its line. But independent testing found
that `bash -i | tee log` lost its job control, since `tcgetpgrp` gave another number, and that `pgrep -g $$` found nothing, which no library can mend. That is worse, so it was undone:
`test_a_program_at_the_head_of_a_pipeline_gets_the_group_that_it_asks_for`.

**Not chosen.** These were reasoned, and not built. After such an `fg`, `run` could pass the terminal on when the program stops for it. But `timeout` ignores that signal, and its child's stop is not reported to `run`. Polling would race with the read.
Giving the program `run`'s
own process would mend every case, but the command would then end before the descendants do, and couldn't write its counts first.
