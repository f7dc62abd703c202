# Saved data that was set aside stayed in memory, and was served

**Found by.** Independent testing of deployments.

**How it showed.** After a restore, a server started with a file from the lost history, and was admitted as empty. A never-written region of another tenant then read that file's bytes.

**Cause.** The server kept what it had loaded until each primary released it, and could become a filling backup first. A fill only adds higher versions, and a restore gives out
versions and region ids again.

**Fix.** A server that is admitted as empty drops all that it loaded.

**Test.** `SavedData.IsDroppedByAServerThatIsAdmittedAsEmpty`.

**Cost.** Such data no longer mends another copy's damage. The file is still kept.
