# A power cut after a replacement lost both versions

**Found by.** Independent testing of the documented limits against the promise of syncs.

**How it showed.** A synced region was replaced, every server was killed, and the name gave `FF_DATA_LOST`.

**Cause.** The old version was freed as the name changed, before the new one was on disk.

**Fix.** The catalog records each sync as it begins: a count of seals for a tenant or an operator, or a mark on one region. Where a name changes hands, it refuses to replace a region that a sync covers with one whose own sync has not ended. The library then seals the new one while it is still hidden, syncs it, and asks again. Seals, snapshots and renamings all pass through there. Waiting for the disks at every replacement would need no record, but one bad disk would then stop programs that never sync. Keeping the old version in reserve would mean moving the name back, which is a stale read.

**Test.** `tests/python/test_replacing_synced.py`.

**Cost.** Replacing a synced region waits for the disks and takes three more commits, and fails while a disk is bad. A sync takes one or two commits. Regions of earlier releases all count as synced.
