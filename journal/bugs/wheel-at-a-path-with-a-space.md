# At a path with a space, the wheel's `run` changes a program's environment

**Found by** independent testing of the wheel's launcher.

**How it showed.** The program lost exported shell functions, variables such as `a.b`, and an ignored `SIGCHLD`. At a path without a space it kept them.

**Cause.** For such a path pip writes `fairfetch-python` as a script of `/bin/sh`, and dash drops those.

**Fix.** The compiled launcher, which runs before the shell, writes the caller's environment and all its ignored signals to an anonymous file, and Python restores both from there. So it no longer matters what runs in between.

**Test.** Two cases "by a shell" in `tests/python/test_entry_point.py` failed before the change. `tests/packaging/check.sh` installs at such a path.
