# Under `run`, a program that made its own process group lost the terminal (open after `fg` of a running job)

**Found by.** Independent testing of `fairfetch run`.

**How it showed.** At a prompt, `fairfetch run -- timeout 5 head -1` never read its line. `suspend` in a shell under `run` hung the terminal.

**Cause.** In a plain run the program leads the job's group, so `setpgid(0, 0)` changes nothing. Under `run` it makes a new group, in the background.

**Fix.** If `run` leads its group and doesn't write to a pipe, the program's new group stands for the job. The preloaded `setpgid` takes the terminal
along. `run` stops when that group does, gives it the terminal again at `SIGCONT`, sends it the job's signals, and takes the terminal back at the end.

**Test.** `test_a_program_that_leads_a_group_keeps_the_terminal`, which failed before the fix, and the two after it, in tests/python/test_run_signals.py.

**Cost.** One more variable in the program's environment.

**In a pipeline.** The other commands are in `run`'s group and need the terminal too. So at a terminal the call changes nothing, as in a plain run, and
[the program's id stands for the group](script-cannot-signal-its-group.md), which shells need. The same test's second case failed before that.

**Left.** A shell's `fg` of a job that is still running sends no signal, so a program with a new group gets the terminal only after Ctrl-Z and another `fg`:
`test_it_has_the_terminal_when_its_running_job_is_brought_forward`. Ignoring the call there too would mend that, but then every shell and `timeout` at a prompt would depend on the stand-in
number, which static descendants and raw `ioctl`s don't know. A program that makes the call by an instruction of its own loses the terminal too.

**Not chosen.** This was reasoned, and not built. Giving the program `run`'s
own process would mend every case, but the command would then end before the descendants do, and couldn't write its counts first.
