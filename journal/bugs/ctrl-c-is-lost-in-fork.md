# Ctrl-C during a fork was lost

**Found by.** Independent testing of the Python package, before the hooks were released.

**How it showed.** A program with a job that forked in a loop ran on after 14 of 20 interrupts.

**Cause.** The parent's fork hooks were Python code, where a signal's handler runs, and Python drops what a hook raises. The package also imported
`logging`, through `concurrent.futures`, whose own hooks do the same.

**Fix.** The parent's hooks are in C (python/forks.cpp), and the core package imports `concurrent.futures` only once it reads ahead.

**Test.** `test_ctrl_c_during_a_fork_is_raised`, in tests/python/test_fork_order.py, which failed before the fix.

**Cost.** None. A program that has imported `logging` still has that module's window.
