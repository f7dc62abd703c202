# A controller that had been paused called a degraded cluster safe

**Found by** independent testing of rolling restarts.

**How it showed.** One of three controllers woke while `status` was asking it, and showed no degraded shard, though 231 were. The operator restarted the next server, and lost a table.

**Cause.** It answered from its last map, whatever its age.

**Fix.** It first reads etcd, and waits for that for half of the call's time, so that `status` still answers while etcd hangs. If its last reading is then older than a call's time, it reports that as a problem, so the command asks the next controller.

**Test.** `LaggingController.ReadsEtcdBeforeItGivesAStatus`.

**Cost.** One read of etcd for each `status`.
