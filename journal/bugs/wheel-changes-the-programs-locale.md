# The wheel's `fairfetch run` changed the program's locale (open for ignored signals)

**Found by.** Independent testing of `fairfetch run`.

**How it showed.** With no `LANG`, as under cron, `grep` on a Latin-1 file gave one of its three lines, with status 0.

**Cause.** The wheel's command starts in Python, which in the C locale sets `LC_CTYPE=C.UTF-8` in its own environment. The real command inherited that.

**Fix.** It gets the environment that the process started with, from /proc. An interpreter with a file capability may not read that, and passes its own on.

**Test.** `test_the_program_has_the_callers_locale`, in tests/python/test_entry_point.py. Three of its four cases fail without the fix.

**Cost.** None.

**Left.** Python ignores `SIGPIPE` and `SIGXFSZ` before any of the package runs, and keeps no record of what they were. They are set to the default, which is wrong if the caller ignored them:
`test_it_ignores_sigpipe_if_the_caller_did` is the expected failure. These were weighed, and not built:

| option | why not |
|---|---|
| Copy the parent's actions | A parent in Python, like systemd, gives its children others than its own. |
| A shell script as the command | dash drops variables such as bash's exported functions, and an installer tells only a Python script where the package is. |
| A compiled launcher | It too would have to ask a second, Python command where the package is. It would work, though not for `python -m fairfetch`. |
