# Replacing many synced regions takes three commits for each

**Found by.** Independent testing of the replacing of synced regions.

**How it showed.** On a busy machine, where a commit took 13 ms, one `publish_many` replaced 217 of 500 small synced regions in 20 s. Release 0.3.0 replaced and synced all in 2.2 s.

**Cause.** The seal, the end of the sync and the publication are each a commit for one region. Other publications share commits.

**Fix.** The library asks about up to 128 regions in one call, which the agent passes on as one, and then publishes them in one. So each of the three steps shares its commits. Earlier tries had sealed a batch before waiting, which doubled the rate, and synced all before publishing any, which gained nothing.

**Test.** `DisksTest.ManyReplacementsOfSyncedRegionsShareTheirCommits` counts etcd's commits.

**Cost.** None.
