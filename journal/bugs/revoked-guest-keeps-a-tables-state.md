# A guest whose table was revoked kept its optimizer's state

**Found by** independent testing of grants.

**How it showed.** With a grant on `*` and a revocation of one table, a guest read later gradients from Adam's moments, and overwrote its count of steps.

**Cause.** Rights went by a region's own name alone.

**Fix.** A grant on `*` gives no more of a state than the guest has of its table. A grant that names the state still decides.

**Test.** `CatalogTest.AGrantOnAllGivesNoMoreOfAStateThanOfItsTable`.

**Cost.** None.
