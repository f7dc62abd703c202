# `run` dropped some signals, and died of others

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** `SIGWINCH` never reached the program. `SIGXCPU` and `SIGABRT` killed the pager.

**Cause.** Only twelve signals, and the real-time ones, were passed on.

**Fix.** All are, but `SIGSEGV`, `SIGBUS` and the two that nobody can catch. After a signal that stops, `run` stops only once the program has, since
its handler may need pages.

**Test.** `test_each_signal_comes_once` and `test_the_job_stops_after_its_program`, in tests/python/test_run_signals.py. They failed with the programs
of c4b46dc.

**Cost.** None.
