# A backup of another, longer history was believed, or harmed running servers

**Found by** independent testing of restores.

**How it showed.** A cluster had gone back to an early backup, and was then partly restored from a later one. If a stopped server was missed, the cluster served the backup's bytes. If the servers ran on, the controllers refused etcd, but by then the servers had taken its map, its mark and its deletions, and freed live regions. A controller that was paused through a restore did the same when it woke.

**Cause.** The controllers compared only counts, in all of which the other history was ahead. And a server took any newer map that disowned its own for the result of a restore.

**Fix.** Controllers refuse an etcd that disowns the first map that a server reports. A server that has joined takes no such map and none of its deletions, since no restore leaves a member running. It is sent no mark with them.

That alone did not stop the paused controller. It woke to heartbeats that had waited for it, from when the servers still had the backup's map, which both histories share. So a mark goes only to a process that the controller's map names. Deletions say which term of the server's they were judged by, and a server that has moved on waits for them to be sent again.

**Test.** `TwoHistories.AServersSaveDisprovesTheLonger` and `RunningServersTakeNothingOfTheLonger`, and `OldState.AControllerThatWasPausedThroughARestoreLeavesNoTrace`.

**Cost.** `Deletions` has one more member. Controllers that have heard the paused one still refuse etcd, until it is stopped and they are restarted.
