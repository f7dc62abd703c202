# `sync` vouched for files that had been removed

**Found by** independent testing of the public promises.

**How it showed.** A running server's sealed files were deleted. `sync` succeeded and wrote nothing, and the region was lost with the other server's disk.

**Cause.** Listings of the folder only added files. A missing one was found by the check that rests for an hour.

**Fix.** A listing also drops the files that it lacks, and has one whose size has changed checked again. The disk's thread notes the folder's time of change around each of its own changes, and looks at it at every heartbeat.
If another program has changed it, the server vouches for no file, to a `sync` or to a server that would delete its own, until it has listed the folder again.
It first waits for a lease: at once, its new files made `rm -r` of the folder fail.

A listing for each `sync` would cost as much as the server has files. inotify has 128 instances for a user, which a large local cluster would use up.

**What remains.** A file that goes in the last two heartbeats before `sync` returns is as one that goes just afterwards. A removal in the same tick of the file system's clock as the server's own change is found by the next periodic listing.

**Tests.** `Disks.SyncCountsNoFileThatWasRemovedUnderItsServer`, with a planted bug.

**Cost.** An idle server asks for its folder's times ten times a second, where it did so once. Each change of a name takes two more `stat` calls. Not measured.
