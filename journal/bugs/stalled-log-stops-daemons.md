# A log whose reader had stopped held up failovers and saves

**Found by.** Independent testing of the operator's tools.

**How it showed.** With a full pipe as its log, a controller did not replace a dead server, and a server did not save on SIGTERM.

**Cause.** Each line was a blocking write under one mutex.

**Fix.** `DaemonLog` queues up to 1 MiB of lines for a thread of its own, drops the rest, and says how many once the log moves. It writes to the
descriptor, not through stdio, so a lost log doesn't change the exit status. At the end it waits a second. spdlog's asynchronous logger would wait
without limit there. A daemon that fails skips its last message if standard error is stalled too.

**Test.** tests/python/test_troubled_daemons.py, which fails with the programs of c4b46dc, and tests/control/daemon_log_test.cpp.

**Cost.** A daemon that is killed may lose its last lines. A log on a terminal has no colours.
