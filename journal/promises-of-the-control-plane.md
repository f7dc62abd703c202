# Which narrowed promises of the control plane can be restored

Each of these promises was narrowed to end a loss or a wrong answer. This entry says for each whether the wider one could hold as well. Most arguments compare two histories in which a daemon sees the same, and so must act alike.

| the wider promise | can it hold? |
|---|---|
| With no controller, open regions work on any node. | No. A node that hears no controller and a minority of the servers can't tell an outage from a partition, beyond which a revocation has returned. Either it stops, or no revocation returns while any node is silent. Any two sets of servers that can each decide must overlap, hence the majority. |
| The same, for a node that is listed as absent. | Only if every deletion took 5 s for as long as any host is switched off. The listing is what lets commands stop waiting, and they may have relied on it since the node last heard. |
| Deletions and revocations return at once. | No. A cached block is read with no message. So a silent node serves until its permit ends, and the command must outlast that. |
| They succeed while most servers are out of reach too. | No. Those servers may be renewing that node's permit, and nothing can reach either. The change is committed, and the error says so. |
| After a full stop, the cluster recovers without every holder. | No. The missing server may be the only one that was not restored, and all else has the same bytes as if it had died during a plain stop. Where the folders show a loss of power, which no backup does, half are enough. |
| Every restore is noticed. | No. If every witness is restored, emptied or forgotten, the cluster has exactly the bytes that it had at the backup. Two kinds of witness were being ignored, and now count: [servers that lost power](bugs/old-etcd-is-believed-after-a-power-cut.md), and a controller's folder that was put back. |
| A forgotten server may live on. | Yes, and it does: its shards go on only once every node has heard, or has no permit. |
| Two agents may run with one node id. | Yes: [the second ousts the first](bugs/two-agents-spoke-for-one-node.md), unless it has an exact image of its folder, or most servers were replaced with it. |
| Private regions outlive a restore. | No. Their latest bytes were only in the servers' memory, which the restore has replaced. They stay where the agent's record shows that nothing was undone. |
| They outlive a full stop without `/dev/shm`. | Yes, if [the folder has stayed](bugs/restore-with-no-folder-undoes-a-workers-write.md). Without both, no. |
| An open version outlives any absence of its node, or the loss of its files. | It does until its room is needed. Beyond that, no: a host that is gone for good looks the same, and would keep room that every tenant may need. |
| Region ids never run out. | Not without a new format for every disk, map and cache key, which all take a missing low id for a deleted region. [No tenants can take the others' share.](bugs/one-tenant-takes-all-region-ids.md) |
| A burst of changes succeeds. | [Yes](bugs/busy-controller-fails-changes-early.md), within the callers' deadlines. |
| A change that has failed never lands. | [No.](bugs/hung-controller-undoes-a-revocation.md) |

Opening a region commits nothing at the node's lessor. At another controller it first erases the lessor's token, which is one commit for each change of controller. Without that, the old lessor, which may only be paused, would free a version that the node has open.
