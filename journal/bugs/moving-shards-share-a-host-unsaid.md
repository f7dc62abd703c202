# After a short pause, shards depended on one host while `status` said that none did

**Found by.** Independent testing of the core.

**How it showed.** Two servers were on one host, and a third on another. The third was paused for 0.7 s. `status` then showed 16 moving shards and no degraded one. When the first host lost power, every block was lost.

**Cause.** Each shard got a filling backup beside its primary, and the paused server became a base. The second copy is those two together, since new writes go only to the backup. The count of shards on one host looked at the base alone.

**Fix.** A shard counts if its primary shares a host with the backup or with any base.

**Test.** `ShardTest.ThatCountsAsSafeOutlastsTheLossOfAnyHost` tries every layout and every three pauses, and takes each host away.

**Cost.** `status` shows such shards as degraded until they have moved back, which takes two fills. The controller does not abandon the first when the other host returns.
