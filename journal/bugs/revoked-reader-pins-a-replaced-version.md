# A reader whose grant was revoked kept the owner's replaced version

**Found by.** Review of the code.

**How it showed.** A grantee kept its handle after a revocation. It could read nothing, but the version that it had open took the owner's quota for as long as it ran.

**Cause.** Holds named a node, and no tenant.

**Fix.** They name tenants now. The reaper deletes a replaced version that none of its holders has been allowed to read for `reap_after_ms`.

**Passed over.** Deleting it at once would give the reader `FF_NOT_FOUND`, where the manual says `FF_DENIED`. Having the warden let go would miss processes that are away.

**Test.** `ClaimsTest.ARevokedReaderKeepsNoReplacedVersion`.

**Cost.** Each controller walks the holds once a lease, as it did already.
