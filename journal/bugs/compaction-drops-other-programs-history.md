# Controllers dropped other programs' history in etcd

**Found by.** The developers. The manual admitted it.

**How it showed.** A program that shared etcd lost all but the last 1,000 revisions of its keys.

**Cause.** etcd compacts all keys or none, and controllers compacted unasked.

**Fix.** `Compactor` first counts the keys that are no cluster's, and leaves etcd alone if there is one. A program's keys may all be deleted just
then, so with one cluster it also watches for revisions that are not its commits, and waits an hour after the last. Never compacting again would let
one stray `etcdctl put` fill etcd.

**Test.** `HistoryIsDroppedOnlyWhileNoOtherProgramUsesEtcd`, in tests/control/etcd_neighbour_test.cpp. It fails in a build with the fix's lines taken
out.

**Cost.** A shared etcd needs its own automatic compaction, or it fills.

**What remains.** The history of keys that are all deleted goes after that hour, after a controller's restart, or beside a second cluster.

**Large records.** Independent testing also saw, by reading, that each grant rewrites its owner's record, of up to 850 KB, and 1,000 revisions were
kept. After 4 MiB of writes a controller now compacts to the present. `LargeRecordsLeaveNoLongHistory` fails without that.
