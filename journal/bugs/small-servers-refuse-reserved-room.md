# One small server filled up while the others had room

**Found by.** Independent testing of the core.

**How it showed.** Twelve servers of 16 MiB. The seventh region of `room_bytes` gave `FF_FULL`, also 3 s later, while `status` was balanced.

**Cause.** A server's share of so few hashed extents varies by more than the tenth that is kept back, and the balancer evened out only the numbers of
shards.

**Fix.** A server that is over 75% full sheds backups to emptier ones, and primaries too once it is over 90%: below that, regions may be pinned to it.
Moves by number go only to servers that stay within 75%, so they don't undo this. A load outruns those moves, so an agent sends a block that was
refused as full again, for up to four leases or half of the write's remaining time. Keeping back more of small servers would have broken the promise
of 90%.

**Test.** `ACrowdedServerSheds` in tests/controller/promised_room_test.cpp failed with the shedding disabled. tests/sim/uneven_hashing_test.cpp failed
at its eighth region with the shedding but without the agent's patience.

**Cost.** In a cluster of three or more servers that really is full, the first `FF_FULL` under each map comes up to 2 s later. Clusters that are over
75% full move more shards.

**What failed.** The first version counted a leaving copy against its server until the move ended, so a server shed too much in one round and got
shards back in the next. The simulator's `FullCluster` tests showed a map that never rested. Then every refused write waited for itself, so a full
cluster took 2 s for each: 10 of 1,231 simulated trials ran out of time. An agent now waits only once under each map.

**Few shards.** Reading showed the same mistake where each server has few shards: room was counted as if a shard could be split. It is now also bounded by the whole
shards that fit. `FitsWhereEachServerHasFewShards` failed without that.

**Left open.** If the moves take longer than the agent waits, a write still gets `FF_FULL`, and succeeds when it is tried again
(`SoDoesEveryOneWhileShardsAreSlowToMove`). Longer patience can't pass that test, where one commit takes the write's whole timeout. Two ideas were not built: balancing
by what regions have reserved before a create returns, and dealing each run of extents out evenly, which changes the layout and does nothing for many small regions. The bound on whole shards takes no account of hosts, and `drain` doesn't use it: it then waits for a server.

Two ways were then counted on that test's map, for 1,000 regions of 643 extents. A server refuses at about 126 of its 130 blocks. Neither was built into the product.

| placement | regions that take a server past 126 | most on one | why not |
|---|---|---|---|
| Hashed, as now | 256 | 143 | |
| Extents dealt out in turn, from a hashed start | 0 | 111 | Saved blocks are found by the hash. A mark on new regions changes the wire and etcd's format, and daemons of 0.2.1 could no longer run beside new ones. |
| The catalog takes the most even of four ids | 4 | 128 | It doesn't end the bug, and costs a pass over the region's extents for each id. |
