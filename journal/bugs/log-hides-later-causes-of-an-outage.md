# A daemon logged only the first cause of an outage

**Found by.** CI, where `LocalTest.ServersAndAgentsLogAFailureAndItsRepair` failed once under a sanitizer.

**How it showed.** A paused server was killed. An agent that was dialling at that moment logged "Connection reset by peer", and never the "Connection refused" of all its later tries.
An operator would read the same: a passing cause in place of the lasting one.

**Cause.** `EventLog::on_unreachable` remembered addresses, and wrote one line for each until it was linked again.

**Fix.** It remembers each address's causes, and writes each once. Remembering only the last cause would let two that alternate fill the log.

**Test.** `EventLogTest.EachCauseOfAnOutageIsLoggedOnce`.

**Cost.** A few more lines for each outage.
