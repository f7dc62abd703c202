# A forgotten base gave nothing back

**Found by** a test of `forget` that failed 12 times in 64, and again by independent testing.

**How it showed.** Both servers of some shards failed within a moment, and were forgotten. The one that was suspected first woke with all its blocks and was restarted, yet 89 of 512 sampled blocks stayed lost.

**Cause.** It had become a base of a shard whose new primary was dead already, and only full copies counted as an era's last holders.

**Fix.** Every write since a base left is on the backup. So if the merging backup reports no block of the shard, the base counts too, and a forgotten base is expelled only after that report.
Counting every base was rejected: one that has missed a write would give old bytes back.

**Test.** `Forgetting.ABaseIsALastCopyIfTheMergingBackupHasNoBlock`, and `Forget/WakingServer.*` with the faults in both orders.

**Cost.** `forget` may take effect one heartbeat later.
