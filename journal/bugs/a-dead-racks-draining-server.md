# A draining server in a dead rack was given a second copy

**Found by** independent testing of the fixes to drains. No release had it.

**How it showed.** A rack died during a drain of one of its servers, just as the other rack's server was stopped cleanly. With all back, 171 of 256 shards were lost, though the save had them.

**Cause.** A draining server stands in if it is farther from the primary than the other choice. It was named without the [proof of life](a-dead-racks-pair.md), though another host of the primary's rack is farther too.

**Fix.** The partner is chosen first, and the proof is then asked of whichever was chosen.

**Test.** `ShardTest.ADrainingServerOfARackThatDiedUnnoticedIsGivenNoSecondCopy`.

**Cost.** Such a stand-in is named one map and heartbeat later. Not measured.
