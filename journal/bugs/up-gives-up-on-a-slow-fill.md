# `cluster up` gave up while a shard was being copied

**Found by.** Independent testing of the operators' tools, as an untried lead.

**How it showed.** With one shard of 12 MiB on a link of 1 Mb/s, it said that the cluster was not healthy. With 100 MiB in 256 shards, or 9 MiB in one, it did not.

**Cause.** Only a new map or a change in the degraded shards counted as progress, and it waits about a minute for that.

**Fix.** A new high in the bytes that the servers hold counts too. Programs that free and write blocks can't keep that going for ever.

**Test.** `test_up_waits_for_a_shard_that_takes_minutes_to_copy`.

**Cost.** The test idles for two minutes.
