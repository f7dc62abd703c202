# A program under `run` lost signals that its caller had ignored (open for `python -m fairfetch`)

**Found by.** Review of the code.

**How it showed.** With `SIGCHLD` ignored, a program that leaves its children to Linux gathered zombies. Under the wheel's command, `SIGPIPE` ended a service though systemd ignores it, and so did `SIGXFSZ`.

**Cause.** `run` needs the default for `SIGCHLD`, and passed that on. The wheel's command began in Python, which ignores the other two before any of the package runs, and keeps no record of what they were.

**Fix.** The program gets `SIGCHLD` as it was, like the mask and the limits. The wheel's `fairfetch` is a small compiled program, which notes the other two and runs the Python script beside it, `fairfetch-python`.

| option | why not |
|---|---|
| Copy the parent's actions | A parent in Python, like systemd, gives its children others than its own. |
| A shell script as the command | dash drops variables such as bash's exported functions. |
| The real command in the script's place | An installer tells only a Python script where the package is. |

**Test.** `test_the_program_has_the_callers_signals_and_limits` in tests/python/test_run.py, and `test_the_program_ignores_the_signals_that_the_caller_did` in test_entry_point.py. tests/packaging/check.sh tries the real wheel.

**Cost.** One more `exec` for each of the wheel's commands.

**Left.** Under `python -m fairfetch` nothing runs before Python, so those two get their defaults: `test_it_ignores_sigpipe_if_the_caller_did`.
