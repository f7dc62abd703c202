# What a region grows by after a loss reads as lost

**Found by.** Independent testing of the core.

**How it showed.** Both servers were killed, and the program wrote its region again. It then grew the region, and reads and partial writes of the new bytes gave `FF_DATA_LOST`, 3 times of 3.

**Cause.** The map keeps a loss by shard and region id, with no size, so a server can't tell a block that was lost from one that came later.

**Fix.** Before a region first grows after a loss, the controllers list its size and the epoch in the map, and wait until every server that is up has that map. A missing block beyond that size is lost only if its shard has been reset since. Every part of a server asks `ClusterMap::is_lost`, so reads, partial writes, steps, snapshots and mending agree, as does `region list`.

**Test.** `test_what_a_region_grows_by_after_a_loss_is_not_lost`, across two losses.

**Cost.** One map for each region's first growth after a loss, and a new last member of the map. An entry goes with its region. The map must fit in a request to etcd, so once it lists 16,384, such a growth is refused with `FF_DATA_LOST`. A server that is silent for half of the call's time is not waited for, and gives the old error until it gets the map.

**What was weighed.** Writing the new blocks as zeros would race with appenders, and take memory that a sparse region does not. Listing every region at the reset would not fit in the map.

**The limit stays.** Three ways to end it were weighed, and none was built.

| way | why not |
|---|---|
| Each entry under a key of its own in etcd | The map would still carry all of them to every daemon, once for each growth, and a message ends at 16 MiB, which is fewer entries than there may be regions. |
| Servers get the entries beside the map, as they get deletions | It would work. They must then be saved, be complete before a map is taken, and be dropped at a restore, where an entry that is wrongly kept makes a lost block read as zeros. |
| Each request brings its region's sizes | Mending, seeding and snapshots ask with no request at hand. |
