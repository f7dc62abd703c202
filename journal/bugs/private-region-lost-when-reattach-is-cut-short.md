# A return that was cut short deleted the program's private region

**Found by.** Independent testing of the client library.

**How it showed.** After an agent's restart, a job had reopened its private region when the controller stopped for 8 s. A later reopening failed, and
the region was deleted under the living job.

**Cause.** The library dropped the half-made connection, and the agent took any end of a connection for the owner's close. Five other bugs had the
same root: something that was no evidence of a process's end was taken for it, and the verdict was about a whole job.

**Fix.** 626f8f8. A process holds a lock on the roll for each hidden region that it owns, and keeps its old descriptor until it has come back. A
return ends with a call of its own. Only after that, and only if the process is the one to hang up, does the end of a connection delete anything.
Otherwise the agent watches the region, and deletes it when its lock is gone. Such a verdict can't become untrue, so it may be carried out however
late. `end_job` is gone.

**Test.** `AReturnThatIsCutShortDeletesNothing`, in tests/client/job_lives_test.cpp. It fails on the commit before 626f8f8. Three runs of 70 s had
twelve processes check their private regions through 79 kills, stops and pauses of agent, controller and workers, ten of them with the roll deleted.
No region was lost, and none was left over.

**Cost.** One more call for a return, and one more descriptor in the agent for each process. A region's record grows by about 90 bytes. For
`reap_after_ms` after a restart, the agent asks a controller for the node's hidden regions once a second.

| design | outcome |
|---|---|
| List the node's regions, then ask whether each one's job lives | Not built. It ends the races, but a dead worker's region stays as long as its job. |
| A lock for each region, and go by nothing else | Not built. A killed process's socket may close before its lock ends, so each close would wait for the next sweep. |
| One roll for all tenants | Built first (626f8f8). A process can lock any byte of it, and so keep other tenants' regions and room alive. 81e87c9 gives each tenant a file: `ATenantsLocksKeepNothingOfAnothersAlive`, which can't run on the old layout. |
| Tell a roll by device and inode | Written first, and dropped on reading. After two deletions, a new file may get the first one's inode. Its time of making counts too. |
