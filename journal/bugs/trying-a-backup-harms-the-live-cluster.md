# Trying a backup beside the live cluster stopped the live one

**Found by.** Independent testing of the operators' tools.

**How it showed.** A restored copy ran with its own etcd, folders and addresses, and one server unstarted. The live cluster's reads and writes then
timed out for good.

**Cause.** The copy's map had that server's live address. The live server took the copy's higher map, which did not name it, and fell silent. A
cluster id would not help: a backup has the same.

**Fix.** A dialler names the incarnation that its map has at the address, and a server refuses any other (80ec9c5).

**Test.** `Incarnations.AServerHearsNobodyWhoWantsAnother`. It fails with the fix's lines reverted. The original sequence was rerun on the real
programs.

**Cost.** None.

## A backup of a running cluster

Such a backup names the live incarnations, so a program on the copy could write to the live servers if the secret was the same.

**Fix.** A hello lists the dialler's controllers, and a server refuses one that has none of its own. A copy with its own addresses has none.

**Test.** `TrialCopy.ReachesNoLiveServer`.

**Cost.** A hello is 64 bytes longer. If every controller moves at once, daemons with the old file and the new can't link until all are restarted.

**Not chosen.** Dialling only the addresses in the daemon's own cluster file: a server could then not be added or moved without restarting all others.

**Left.** With the same secret, a copy's server that has no saved data finds the live one at its id's old address, and waits for it to end. That harms nothing.

## The copy's etcd became the live one

**Found by.** Independent testing of deployment.

**How it showed.** The three members' folders were started at other addresses, with the live key. Live members crashed again and again. With the same secret, `region delete` in the copy
deleted the live region. With its own, the copy's servers took the live ids, and all 256 shards were reset.

**Cause.** A member's folder holds its peers' addresses, so the copies dialled the live members, and the manual didn't say how to give a copy its own etcd.
The copy's controllers took the live records for their own because their servers remembered the cluster's id, as any backup's do.

**Fix.** The manual has the steps: one member, `ETCD_FORCE_NEW_CLUSTER`, and a new key, without which nothing keeps etcd's members apart. And in src/runtime/control/provenance.cpp:

- Under another secret, a server's word counts only if it has the data of an incarnation that the records have up. After a change of secret or a restore it has. Once the live servers have started again, a backup's has not.
- A controller that has adopted the records follows no commit that was made under another secret.
- With the same secret, a controller whose servers all have other addresses and only older saves knocks at the records' servers, and commits nothing while one runs.

**Test.** `CopyOnTheLiveEtcd.*` and `TrialCopy.AControllerDoesNotFollowRecordsThatPassToAnotherSecret`.

**Cost.** If the secret changes together with every server's address or with the marks, one of the servers that were last up must have its save. Otherwise start once with the old secret.
A cluster that has moved, and whose first servers to speak have older saves, waits 2 s for the old hosts' silence.

**Not chosen.** Knocking under another secret: a refused proof looks like any other program on that port. Knocking whenever the addresses differ: that would refuse a copy that has its own etcd, made from a running cluster's.

**Left.** fairfetch can't keep members of etcd that share a key from joining. A copy that does reach the live etcd is still taken for the cluster itself, moved, if the live servers have not been started since the backup.
With the same secret that also holds while they are all stopped, or if the copy's servers are all empty.

Both were ended later, by [listing the controllers in the records](../whose-records.md) and restoring etcd under a new token.
