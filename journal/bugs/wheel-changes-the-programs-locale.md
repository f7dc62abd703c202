# The wheel's `fairfetch run` changed the program's locale

**Found by.** Independent testing of `fairfetch run`.

**How it showed.** With no `LANG`, as under cron, `grep` on a Latin-1 file gave one of its three lines, with status 0.

**Cause.** The wheel's command starts in Python, which in the C locale sets `LC_CTYPE=C.UTF-8` in its own environment. The real command inherited that.

**Fix.** It gets the environment that the process started with, from /proc. An interpreter with a file capability may not read that, and passes its own on.

**Test.** `test_the_program_has_the_callers_locale`, in tests/python/test_entry_point.py. Three of its four cases fail without the fix.

**Cost.** None.
