# A move that was cut short left an old cluster, which returned after `--erase`

**Found by.** Independent testing of deployments.

**How it showed.** `up` was killed between moving a cluster out of /tmp and erasing the old folder. After a later `down --erase`, the old tenants and regions were back.

**Cause.** Nothing remembered the old folder, which is found again once the new one has no cluster.

**Fix.** Until the move ends, the new folder names the old one and keeps its cluster file's text. An erase takes the old one too, unless it has been started since.

**Test.** `Folders.AnEraseFinishesAMoveThatWasCutShort`.

**Cost.** None.
