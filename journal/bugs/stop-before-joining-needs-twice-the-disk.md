# A server that stopped before joining needed twice the disk

**Found by.** Independent testing of the operators' tools.

**How it showed.** With 32 MiB of blocks and 48 MiB of disk, a server loaded its file and was stopped before a controller ran. It could not save, and
never ended.

**Cause.** It wrote a second copy beside the first, though only the list of unjoined incarnations was new.

**Fix.** That list goes to `server-N.owner`, and the file stays as it is. The list is written only at a clean stop: a process that dies may have
joined and taken writes. The map now says whether an incarnation came empty, so one that was admitted as gone no longer passes for resumed at its next
start.

**Test.** `SavedFiles.AStopBeforeJoiningWritesNoSecondCopyAndIsRemembered`. It fails with the fix's lines reverted.

**Cost.** None.
