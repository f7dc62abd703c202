# A controller that missed the upgrade deleted private regions

**Found by.** Independent testing of the operators' tools.

**How it showed.** One controller of bdab308 ran on beside upgraded ones. At an agent's next restart it deleted live jobs' private regions, and
`status` was silent.

**Cause.** Only the wire had a version. Records only append members, and a reader skips those that it doesn't know, so the old release read etcd's
head and committed its own sweep.

**Fix.** The head is now `[head, format]` (fa4eb13). Both earlier releases unpack it before any other record and expect a number first, so they fail
and commit nothing more. The fence goes up with the first commit of a new controller, in the same transaction as the first new record. This release
refuses a format above its own.

**Test.** `Formats.EarlierControllersCannotReadTheHead` and `RecordsOfALaterOneAreRefusedAndLeftAlone`. It fails with the fix's lines reverted.
`SavedCluster.OpensWhole` opens a cluster that each format's release saved; the sample of format 2 was taken from c4b46dc before any change.

**Cost.** There is no way back to an earlier release. A missed controller says only that a message is malformed.

**Not chosen.** Appending a format number would have fenced nobody, since old releases skip it. A new key for the head would have let an old
controller start a history of its own.

**A second hole.** With c4b46dc as the release that was missed, a new agent registered at the old controller before the fence was up, and died on its
reply: admin calls had no version. A challenge now has one, and the catalog's callers pass over a controller with another. Other calls don't, so that
`cluster down` can still stop an earlier cluster. `AdminTest.AControllerOfAnEarlierReleaseGetsNoCallToTheCatalog` failed before that change.
