# Keeping the map and the catalog in etcd

## The problem

Up to three controllers change the map, tenants and regions, and none may do harm by acting on a stale view. Two kinds
of change depend on each other. A shard that loses every copy records the next region id, so that older regions read as
lost and newer ones as zeros: a stale id would turn lost blocks into zeros. And the map lists live regions: a stale list
would free a live one.

## One key guards everything

Every commit rewrites one `head` key on condition that it is unchanged, and each controller mirrors the whole state.
Comparing only the keys that an operation touches would allow more at once, but quotas, capacity and the two cases above
each read nearly everything. Nobody is elected: controller r waits r × 100 ms before it proposes, which is only to
avoid wasted proposals.

The cost is that commits are serial. The first guess was that a few milliseconds each would do. It did not:

| design | 900 jobs attach and create a region, 120 servers and 400 agents, 1 and 3 controllers |
|---|---|
| One read and one commit for each call, 8 threads (`6490e59`) | 10.7 and 11.2 s; 297 and 338 jobs failed |
| Waiting calls share one read and one commit, 32 threads (`f5438e2`) | 3.8 and 3.4 s; none failed |

Real processes on 20 cores, one run of `control_load` each. In a batch each decision sees the edits before it, and even
a refusal waits for the commit. What is left is not etcd: the same rush takes 0.9 s with 3 servers and 400 agents, and
1.1 s with 120 and 8. It is slow only with both, when the agents open their 48,000 links on the same cores.

## Retries need no table of request ids

A client that times out tries another controller, and the first may wake and act much later. A table of recent requests
only moves that problem to the table's horizon, and it misses one case: the second controller refuses, the client moves
on, and then the first succeeds. So every call is made harmless to repeat at any time:

- Deleting resolves the name, then deletes the id. Ids are never reused.
- Creating makes a hidden region, then names it by id. A late copy of the first step can leave a hidden region until
  the agent restarts, but can't bring a name back.
- An agent asks for one exact incarnation. A late copy can't raise it, which would delete a live agent's private regions.

Operators' grants and settings are the exception: a late copy could undo a newer change. The signed challenge in each
request expires after 10 s, which bounds how late it can be taken in.

## Not believing etcd

A controller writes the head that it last saw to a file, and takes the servers' map epochs as evidence too. Either is
enough to refuse a wiped or rolled-back etcd, and the tests remove the file to show it. The price is that an older
backup is useless. Rebuilding the catalog from the servers is not possible: they know no names. That evidence
proved too little: see [whose-etcd.md](whose-etcd.md).

A local cluster's etcd listens on Unix sockets in a private folder. On loopback ports any user of the machine could have
rewritten the tenants, and three members could not have kept their addresses across `down` and `up`.

## Dead agents

Private regions should go with a dead agent and stay with a paused one, and silence can't tell the two apart. A timeout
alone would lose acknowledged writes. So a controller wants evidence of death: see [held-regions.md](held-regions.md).

The first version took a refused connection to the agent's admin port as evidence. A firewall that rejects packets gives
the same answer, and so does the controller's own loopback when the agent listens on its, so a partition could have
deleted a live job's data.
