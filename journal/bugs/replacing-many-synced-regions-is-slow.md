# Replacing many synced regions takes three commits for each

**Found by.** Independent testing of the replacing of synced regions.

**How it showed.** On a busy machine, where a commit took 13 ms, one `publish_many` replaced 217 of 500 small synced regions in 20 s. Release 0.3.0 replaced and synced all in 2.2 s.

**Cause.** The seal, the end of the sync and the publication are each a commit for one region. Other publications share commits.

**Fix.** It is still open. Sealing a batch before waiting raised that to about 470. Also syncing all before publishing any gained nothing. The rest needs a sync of many regions in one call to the agent and the controller.

**Test.** None yet.

**Cost.** None.
