# The grantees of a tenant whose name begins with a slash lose its regions (open)

**Found by.** Independent testing of upgrades.

**How it showed.** Under releases 0.1 and 0.2, a guest opened `/research/data` by a grant of the tenant `/research`. After the upgrade that gave `FF_NOT_FOUND`. The owner's `data` still opens.

**Cause.** A leading slash now means the asker's own top folder, and no such tenant can be added any more.

**Not fixed.** The name could fall back to that tenant where the guest has nothing there. But the mount and fsspec spell all own names with a slash, so they would show another tenant's file as the guest's, which is worse than an error. The changelog says what to do.

**Test.** `CatalogTest.AnOldTenantWhoseNameBeginsWithASlashKeepsItsGrantees` is expected to fail.
