# `run` refused a script without `#!`

**Found by.** Independent testing of `fairfetch run`.

**How it showed.** "Exec format error", for a file that a shell, `env` or `timeout` runs.

**Cause.** `posix_spawnp` doesn't hand such a file to `sh`.

**Fix.** `run` forks and calls `execvp`, which does.

**Test.** `test_a_script_needs_no_first_line`, in tests/python/test_run.py. It failed before the fix.

**Cost.** None.
