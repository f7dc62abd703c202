# The agent believed a program's claims, and old rights

**Found by.** Independent testing of the isolation of tenants, and then a reading of every verb of the job protocol.

**How it showed.** A grantee claimed to have made the owner's table, and copied its own onto it after a revocation. A reader listed one copy 10,000 times, and got rows that were written after its revocation.
A tenant that attached under another's job name deleted that job's private region. A sync succeeded after a revocation.

**Cause.** `Restoration::is_owner` was taken as a fact. A snapshot's targets were judged by their handles' flags from the opening, and no cut ended with its rights. A job's name has no tenant in it. A sync named a region and no tenant.

**Fix.** The catalog says who made a region, and a false claim is lowered, since an honest program makes one after a publication in doubt. An agent discards only regions that the catalog lists as the tenant's and the job's.
A cut begins in the same hold of the lock that checks its rights. It copies only what it has marked or what is sealed, and fills each target once. It ends when one of its regions is closed, suspended or cut off. The catalog checks a sync's grant.

The reading found four more. A node confirmed a revocation while the writes of a handle that had just been closed, or a restore under an old credential, could still land. A restore's term could outlast its node's permit.
A region could be sealed while a copy was filling it, or by the sync of a handle that knew nothing of its pending writes.

**Test.** `JobRights`, `JobVerbs` (random calls of every verb), `Rights.ASnapshotEndsWithItsRight`, `Rights.ANodeConfirmsOnlyOnceTheWritesOfAClosedRegionCanNoLongerLand` and `RestoredBlock.IsNotWrittenOnceANewCredentialIsInForce`. The last three have planted bugs.

**Cost.** A revocation waits up to 0.5 s, or one lease, longer for a node that has just given up a write or a restore. A grantee's snapshot starts again when its tenant loses any grant.
