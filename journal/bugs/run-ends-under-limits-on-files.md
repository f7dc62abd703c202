# `run` ended with `SIGBUS` under limits on files

**Found by.** Independent testing of `fairfetch run`.

**How it showed.** With 400 processes under a hard `ulimit -n` of 1024, and with any program under `ulimit -f 100`.

**Cause.** The pager holds four descriptors for each process, and gave up on all when it had no more. And Linux counts the 2 MiB that it shares with each
process as a file.

**Fix.** A process for which there are no descriptors is turned away, and keeps its memory local like any that can't reach the pager. `run` says so once.
It raises its own soft limit on a file's size, and gives the program the old one. Under a hard limit that is too low, it starts nothing, and a
mapping is refused. System V memory has no such limit, but wouldn't reach a process in another IPC namespace.

**Test.** `test_processes_past_the_limit_on_descriptors_stay_local`, `test_soft_limits_are_the_programs_alone` and
`test_a_hard_limit_on_files_is_refused_first`, in tests/python/test_run.py. They failed before the fix.

**Cost.** An eighth of the descriptors is kept spare.
