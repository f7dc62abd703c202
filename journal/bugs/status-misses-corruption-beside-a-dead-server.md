# `status` counted no corrupt shard beside a dead server

**Found by** independent testing of the operator's tools.

**How it showed.** Some shards' reads gave `FF_CORRUPT`, and `status` counted them. Once another server had died, and also after it was forgotten, the count was 0 and no problem was named.

**Cause.** A server reported damage as beyond repair only once every server that is down had answered, even one that was forgotten. The controller knew that none of them could, and so didn't count the shard as degraded either.

**Fix.** A server no longer waits for one that is forgotten. It reports damage that no disk and no server that is up can repair, and the controller counts that if all the others have crashed.

**Test.** `DamageStatus.ShowsACorruptBlockBesideAServerThatHasCrashedOrIsForgotten`.

**Cost.** None.
