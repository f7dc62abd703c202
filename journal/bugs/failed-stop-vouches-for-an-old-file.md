# A failed stop before joining made a server's old file pass for current

**Found by.** Independent testing of the operator's tools, with disk faults.

**How it showed.** A server was stopped before it had joined, and its disk failed at the folder's sync. It went on, joined, took writes and crashed. Its next start resumed from the old file, and 704 of 2,048 blocks read as they had been before an acknowledged `put`.

**Cause.** Such a stop only writes a note that this incarnation never joined. The note was in place though its write had failed, and only a data file's failure at that step kept the server from going on.

**Fix.** If the note lists the server after a failed save, the outcome counts as unknown. The server keeps its blocks, and serves nothing until it is stopped again. Taking the note back at the joining would need the disk that has just failed.

**Test.** `Saving.SoDoesOneThatHasNotJoinedAndWhoseNoteMayBe`.

**Cost.** Such a server doesn't join, so `cluster up` fails after a minute. Stop it again once the disk is mended.
