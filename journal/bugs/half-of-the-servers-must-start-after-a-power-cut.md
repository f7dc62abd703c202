# After a power cut, half of the servers must start (open)

**Found by.** Testing of the disks.

**How it showed.** Both servers lose power, and only one starts. It has every synced file, but serves nothing until the other starts or is forgotten. `status` says so.

**Cause.** The controllers change nothing until enough servers have shown that etcd is no old backup.

**Why no rule can do better.** Take two histories. In one, the power fails everywhere. In the other, server A crashes, the rest go on to delete regions and revoke rights, and etcd is then restored from a backup of A's last day. If only A starts, it and etcd are the same in both, byte for byte. Serving is right in the first, and gives out deleted data in the second. Only another server, or an operator's `forget`, tells them apart.

**Test.** `Disks.AreServedAfterAPowerCutByTheOneServerOfTwoThatStarts` is expected to fail.
