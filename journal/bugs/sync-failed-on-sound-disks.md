# `sync` failed while a disk was getting on

**Found by.** Independent testing of the disks.

**How it showed.** After a crash, each `sync` gave `FF_TIMEOUT` until the server had checked all its files. One file that could not be removed failed every tenant's `sync`. A small server's disk got four times its memory in files, and filled.

**Cause.** Checking was no progress. Removals came before writes, and were tried again without end. Third keepers were chosen whatever their size.

**Fix.** Checked bytes count as progress. A failed removal is tried again by itself, and holds up nothing. A server's hash is divided by its capacity, which changes nothing among equal servers.

**Test.** `DiskFaults.CheckingOldFilesCountsAsProgressOfASync`, `DiskFaults.AFileThatCannotBeRemovedHoldsUpNoOther` and `Keepers.GiveASmallServerFewOfTheThirdCopies`.

**Cost.** Among unequal servers, some third copies move once after an upgrade.
