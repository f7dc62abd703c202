# Keeping to a server's capacity

**Problem.** Capacity bound only a primary's new writes. Fills and backups' writes could use twice as much and 256 MiB more. With six
servers of 256 MiB losing one after another, a survivor held 2.25 times its capacity: on a real host, a second loss. With eight losing
six, fills hit even that ceiling and retried for ever. 113 shards stayed degraded after the servers were back, because a fill kept its
backup however hopeless, and one degraded shard stopped all balancing.

| | before | after 618b37e |
|---|---|---|
| The fullest of six servers, over its capacity | 2.25 | 1.00 |
| Degraded shards after six of eight return | 113 | 0, and every block can be rewritten |

## The limit is the easy part

One comparison in `BlockStore` covers fills, merges, replication and loading. The design is about what happens at the limit. I
reasoned through these, and built only the last.

| option | why not |
|---|---|
| The limit alone | Many fills share a server, so each gets part of the way and none ends. A write to such a shard is refused by its backup, stays doubtful, and makes a block that could be read unreadable. |
| The backup reserves a shard's size before it pulls | It takes writes from the moment that it is named, and the controller still has to learn where else to go. |
| Give up a stalled fill, and delete what it has | With bases, the filling backup holds writes that only it and the primary have. Deleting them breaks the promise for one loss. |
| Plan from the catalog's reservations | Regions are sparse, and pinned ones uneven. It would leave shards with one copy while memory is free. |
| **Plan from reported sizes, and let the server have the last word** | |

Heartbeats carry each shard's block count. A copy counts at its whole size once it is named, so fills don't compete. Reports are old
and shards grow, so a server also says for which shard it fell *short*. That is the only correction, and it uses the rows that
suspicion already had. A shard with no backup is in a better state than one with a full backup that refuses: agents don't send its
writes, so they fail cleanly and every block stays readable.

The flag lasts until the server frees a block. Cleared with each epoch, it would let a base that seems to have everything be named,
fall short and be named again without end.

## A merge with no room

A merging backup could never be replaced. If it and the bases are full, the one server with room may be the gone primary's empty
successor, and a primary can't be its own backup. So the old backup joins the bases and takes the gone primary's place, which is only a
name by then. The Spin model has the step. It holds over 16.1 million states (three servers, four changes), and fails after
15.0 million if the old backup is not kept. With three changes it held either way, so the short runs don't check that rule. The
simulator took the step 17 times in 3,000 seeds.

## A full backup

The primary stores a new block before the backup sees it. Undoing that is unsafe: an earlier try may still arrive over a closed link,
and the next write would reuse its version. So the backup warns its primaries while it has a little room left, and says when that is
over. Having them ask would give the first write after a deletion a false `FF_FULL`. A write that outruns the warning stays doubtful
until the controller finds another backup. An exact scheme needs a credit for each new block, which I did not think worth a place on the write path.

## The trial had to change

One trial in eight gives servers 8 blocks, and then demands that all copies be restored. That passed only because capacity was ignored.
Those trials now get large servers once their faults end, and all else is demanded as before. My first try added one. Ten of 1,361
seeds then hung: a growing shard needs room for both copies. With two, 0 of 3,000.

## Degraded, or only moving

`degraded_shards` fell to 0 after a server returned, rose when balancing began 0.6 s later, and fell and rose with each round. Counting the
moves that are due would still rise from 0 at the return. But a moving shard is not at risk: its backup and its base stand in for the
primary. So it counts as moving while all of them are up. The docs allow a second loss when nothing is degraded, so the trial now
allows one during moves too.

## Data that was saved over capacity

It is refused and left alone, and opens with a larger capacity. Loading it anyway would be the out-of-memory kill that this is about.
I checked it with 40 MiB that the release before had saved on servers of 32 MiB.
