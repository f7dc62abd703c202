# A `cluster down` that had waited for another command left servers running and unsaved

**Found by.** Independent testing of the operator's tools.

**How it showed.** While one `down` saved, `up --servers 6` and a second `down` were started. All three succeeded, four servers ran on, and a reboot then lost the region. A queued `up` once hung at the old ports.

**Cause.** Each command read the cluster file, and then waited for the folder's lock. Only adding a server read it again.

**Fix.** Taking the lock now reads the file, for every command. `down` also fails if any daemon of the folder still runs at its end, which covers a file that was edited to leave one out.

**Test.** `Folders.ACommandActsOnTheClusterAsItIsOnceItHasItsTurn` and `Folders.DownFailsIfTheClusterFileLeavesOutARunningServer`.

**Cost.** None.
