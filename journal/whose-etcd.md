# Whose records are these, and are they current?

## The problem

A second cluster with its own secret, folder and ports was given the first one's etcd. Its controller had no mark, so it took the
stored map as its own. Its empty servers adopted that map, joined as ids 0 to 2 with no data, and every shard was reset within
100 ms. The controller had only ever asked whether etcd had gone *backwards*. Reading for other places where it trusts etcd found three more.

| what etcd holds | what the controller did |
|---|---|
| A backup at the servers' epoch. Creating a region changes no map, so that is any backup from before the last creation. | With no mark, it gave the same region id out again, and the new region read the old one's blocks. |
| An older backup, while the saved servers are still loading | One empty server's join and the others' suspicion are two new maps. Past the saved servers' epoch, nothing contradicts the backup. |
| All but one record | A missing region is a deleted one, so the next map freed its blocks. A missing tenant freed all of its regions. |

## What names a cluster

| option | why not alone |
|---|---|
| The secret, as a key prefix or a fingerprint | Changing the secret is routine work. Two clusters may also be given the same one. |
| The servers' addresses | A local cluster gets new ports at each start, and two hosts' clusters can both use loopback. |
| The controller's mark | A new controller has none, and a copied folder has one. |
| A required id in the cluster file | Existing files have none, and a copied file has the same one. |
| The servers' word | After a power loss they remember nothing. |

So the records are its own if a server remembers their cluster id, or if two of the first three match. Old heads have no fingerprint,
which counts as a match until the first commit. The order matters: the machine is not given the map until this has passed, since
an empty server adopts any map, and would then vouch for it. These options were weighed by their counterexamples, and only the chosen one was built.

This vote was later replaced by [a list of controllers](whose-records.md).

Sharing is by an optional `name`, which picks the prefix. Choosing a prefix automatically would let a mistyped secret found a new cluster silently.

## Current and whole

- Heartbeats carry the highest region that the server has blocks of. The alternative, a new map after each creation, costs a map
  for every process, and still leaves the time before it spreads.
- A controller that has just started commits nothing until it hears one server that kept its data, or all that hold a shard. Waiting
  only when the mark is missing was the first idea. But the usual restore is a snapshot of a host, whose mark is as old as its etcd.
- The head has a sum of the other records' hashes, which costs one hash for each changed record.
- An agent keeps its last incarnation on its own disk, and registers above it. Write ids start with the incarnation, so a repeated one
  would pass for a retry, and be acknowledged without being applied.

What remains, if every controller's mark is lost too: a backup that differs only in tenants, grants, sealing, the last 25 ms of deletions or regions never
written is believed. So is one whose missing regions lie only on servers that report after a new region has been made.

## Errors that read as silence

Every error of etcd's said "does not answer". The code to quote etcd's message was there and looked right. etcd's gateway sends errors
chunked, with a trailer, and cpp-httplib 0.11 fails at a trailer and discards the response. The lower-level `send` leaves the body with the caller.

Two more layers hid the cause. A status showed only the keeper's last exchange, which is a read and succeeds on a full etcd: a failed commit now
stands until an empty one gets through. And a client's 1.5 s ran out before the controller's wait for a hung etcd did: while reads fail, calls
are now refused at once with the cause.

## Keeping etcd small

Each job that ends with a private region rewrote the whole map, and etcd compacts by revision only every five minutes, if it is told to at all.

8,000 jobs, four at a time, each attach, create a private region and detach, beside 4,000 other regions on 3 servers. That is about 2,150 maps in 65 s.
One run each, side by side on a shared AMD EPYC VM. etcd's folder also has 122 MiB of preallocated log, and it starts with 28 MiB of memory.

| | database, MiB | etcd's memory, MiB |
|---|---|---|
| Before (`bdab308`) | 45.0 | 150 |
| Compaction by the controllers alone, to 1,000 revisions at every 256th commit | 7.0 | 129 |
| Storing the map as a difference alone | 6.8 | 65 |
| Both (`61ef70e`) | 1.4 | 55 |

For the two middle rows, one line of `61ef70e` was changed: `kRevisionsKept`, or the first test in `StoredMap::put`.

Compaction bounds the database, but not the log that etcd keeps in memory and on disk until its next snapshot, 100,000 entries later. The
difference shrinks each entry. Both are kept.
