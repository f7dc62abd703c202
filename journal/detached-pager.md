# `run` becomes its program

**Problem.** `run` was the pager and the program's parent, so it stood between the shell and the program. It forwarded signals, kept an idle process to tell a group's signal from its own, passed the terminal along,
and the preloaded library translated process groups. Three expected failures remained: a program that stopped itself by `SIGSTOP` and had descendants hung the prompt, and one that led a group lost the terminal in two ways.

**Rule.** `run` starts the pager in a session of its own, and then becomes the program by `exec`. Nothing about signals or terminals is left to imitate.

## The pager must not be the program's child

A program that waits until it has no children would wait for ever. Forking twice is enough, unless the program is a container's first process or a subreaper, which gets the orphan back. So the process in between is made
with no signal for its end, which hides it from `wait`, and in those two cases it stays as the pager's parent.

## When the pager ends

It is no longer an ancestor, so `wait` can't tell it.

| option | verdict |
|---|---|
| The program has ended, and no process has a link | A descendant has none during an exec, or while it is a static program. It would go on with all its memory local. |
| A descriptor that all inherit | Programs see it, and daemons close it. |
| The seccomp filter's listener, which Linux hangs up after its last user | Exact, but a process can have only one listener, and programs may want their own. |
| Wait a second more | A guess, and it holds the job's room and the caller's stderr meanwhile. |
| **The first, and then look in `/proc` for a filtered process that has the pager's name in its environment** | Chosen. Only such a process could still connect. If the look misses one, that stays local, and its result is the same. |

Only the last was built. With 620 processes on the host, `run -- true` closed its stderr after 34 ms, where it had taken 20. The program's status doesn't wait for that.
`--json` is now written after the command has ended, so the pager holds a lock on the file until then.

## Tests

The three expected failures in tests/python/test_run_signals.py still fail against the release before, and are now plain tests. So does the test that the program is the caller's child.
A daemon used to get the signals that were sent to `run`. Now `run` has ended by then, as the program would have, so the test signals the daemon itself, and checks that it still saves its far memory.
It also sends the signals of a logout to the pager.

## What testing found

Fifteen ways to end were tried, such as a killed group, a killed or paused pager, a paused agent and a lost server. The status was the program's each time, or `SIGBUS` with the cause. Stops, `fg`, interrupts and a hang-up at an interactive shell were as in a plain run.

- **The pager could outlive its program for good.** A cluster with one server takes no write, and the pager waited for the writes of a process that had been killed. It kept its regions, the lock on `--json` and the caller's stderr, so a pipeline never ended.
  It now ends when no process is alive, after the one wait that it is in. `test_the_pager_does_not_wait_for_a_server_once_its_program_has_gone` failed before.
- **`unshare --pid` without `--fork`** made `run` exit with 1 and no word: the process in between was the namespace's first, and took the pager with it. That is now refused with the cause.

With the agent paused, the pager of a killed program waits out its calls: 21 s in one trial, and over 25 s in another.
