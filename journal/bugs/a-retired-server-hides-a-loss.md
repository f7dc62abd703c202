# A retired server that is not forgotten hides a loss

**Found by.** Independent review of the fixes to the disks.

**How it showed.** A server was drained to the end and stopped. The others later lost a sealed region's files. Its reads timed out, `status` counted no lost region, and 101 shards stayed degraded. Release 0.3.0 reported the loss.

**Cause.** `Finder::verdict` waits for every server that is down, and the map doesn't say that a drain has ended.

**Fix.** None yet. It needs a new member of the map, set when a draining server reports no files.

**Test.** `test_a_server_that_was_drained_and_stopped_hides_no_loss`, which is expected to fail.

**Cost.** The loss shows only once that server is forgotten.
