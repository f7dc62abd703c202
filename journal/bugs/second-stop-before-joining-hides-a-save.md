# A save never gave its blocks back after two stops before joining

**Found by.** Independent testing of the memory servers.

**How it showed.** A server was stopped while it was being admitted, started without its file, and later stopped before joining again. When the file returned, its blocks stayed `FF_DATA_LOST`.

**Cause.** The map named the incarnation that never joined, and only `server-N.owner` tied that to the file. It had room for one tie, and the second stop replaced it.

**Fix.** The note keeps the last 100 ties, in a member that older notes lack.

**Test.** `SavedFiles.SoItIsAfterSuchAStopWithOtherData` failed without it.

**Cost.** A few bytes in that note.
