# At a path with a space, the wheel's `run` changes a program's environment

**Found by** independent testing of the wheel's launcher.

**How it showed.** The program lost exported shell functions, variables such as `a.b`, and an ignored `SIGCHLD`. At a path without a space it kept them.

**Cause.** For such a path pip writes `fairfetch-python` as a script of `/bin/sh`, and dash drops those.

**Open.** No fix has been tried, and it has no test.
