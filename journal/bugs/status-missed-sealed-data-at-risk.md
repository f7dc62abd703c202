# `status` showed nothing while data was at risk or gone

**Found by.** Independent testing of the operator's tools.

**How it showed.** After a power cut, `degraded_shards` was 0 while much of a region was on one disk, and the next loss destroyed it. A region that no disk had taken was in no count. Nor was a block whose two copies were both damaged. Against an earlier release, `status` printed losses that did not exist.

**Cause.** A copy counted as full once the map said so, whatever it had yet to load. Only the search before a write reported a loss. A server reported damage only while it hoped to mend it. The command read members that the controller had not sent.

**Fix.** Each server reports the shards with a segment that is in neither its memory nor a checked file. The controller counts those as degraded, and so it does where a report is missing or behind. Loads report losses too. `corrupt_shards` counts damage that no server and no disk can mend. The command checks the controller's version.

**Test.** `DisksTest.ShardsAreDegradedUntilTheirSealedBlocksHaveBeenFound`, `DiskFaults.ALossIsReportedThoughNoDiskTakesWrites`, `DamageStatus.ShowsABlockWhoseTwoCopiesAreDamaged` and `StatusCommand.PrintsNothingOfAControllerOfAnotherVersion`.

**Cost.** Heartbeats have two more fields. `cluster up` waits for as long as the servers get on with loading.
