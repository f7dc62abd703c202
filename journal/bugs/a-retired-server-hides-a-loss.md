# A retired server that is not forgotten hides a loss

**Found by.** Independent review of the fixes to the disks.

**How it showed.** A server was drained to the end and stopped. The others later lost a sealed region's files. Its reads timed out, `status` counted no lost region, and 101 shards stayed degraded. Release 0.3.0 reported the loss.

**Cause.** `Finder::verdict` waits for every server that is down, and the map doesn't say that a drain has ended.

**Fix.** A draining server with no shard, block, file or needed save says so, and the controllers put that into the map if it was said under the current one. `drain` waits for it. The very map that ends the drain, or gives the server a shard, takes it back. For any other server that is down, `status` now names the region that waits and the servers that it waits for.

**Test.** `Disks.AServerThatWasDrainedToTheEndHidesNoLoss`, `Disks.OneThatHasTakenFilesSinceIsWaitedFor` and `test_a_server_that_was_drained_and_stopped_hides_no_loss`.

**Cost.** One more map for each drain, and a new last member in each server's entry. A server that an earlier release drained must still be forgotten, since nothing shows that its drain ended.
