# Revoking a guest freed a version that its owner had open

**Found by** independent testing of open versions.

**How it showed.** The owner's node was cut off from the controller when a table was replaced. A guest's grant was then revoked, and after `reap_after_ms` the owner's reads gave `FF_NOT_FOUND`.

**Cause.** The reaper deleted a version whose stored holds were all of tenants with no right. It didn't ask whether a node had yet to store one, or had its hold doubted.

**Fix.** It spares both. A doubted one still gives way to a region that needs its room, so the guest can't keep that.

**Test.** `ClaimsTest.ARevocationFreesNoReplacedVersionThatASilentNodeHasOpen`.

**Cost.** None.
