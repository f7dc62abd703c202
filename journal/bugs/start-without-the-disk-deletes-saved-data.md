# A start without the disk led to the deletion of sound saved data

**Found by.** Independent testing of the operators' tools.

**How it showed.** Two servers started once with empty folders, and their shards were reset. Started again with their disks, each loaded its file,
joined as gone, and deleted it.

**Cause.** The file was deleted whenever the map named the new incarnation, whether or not the map had taken the data.

**Fix.** The map says which it was, and a file that it did not take becomes `server-N.data.unused`, with a line in the log.

**Test.** `OldState.DataThatTheClusterWentOnWithoutIsKept` and `SavedFiles.OnlyDataThatWasTakenOverIsDeleted`. It fails with the fix's lines reverted.

**Cost.** Such a file takes disk until the operator deletes it.

**Still open.** The blocks still read as lost, which the first test holds as an expected failure. An unmounted disk looks just like a new one, on
which an id must be able to start empty. Taking the data back needs the map to remember which incarnations were a reset shard's last full copies, and
a fill that brings only blocks that are still lost. That was not tried.
