# An operator's command acted on another tenant's region

**Found by.** Independent testing of the catalog.

**How it showed.** The tenant `default` kept a copy as `sales/q1`. `region delete sales/q1` then deleted that copy, and not the region of the tenant `sales`.
`region revoke sales/q1 bob` ended with 0, and bob read on.

**Cause.** The controller resolved an operator's names as the tenant `default` would, and a tenant's own folder wins over another tenant.

**Fix.** An operator's `OWNER/NAME` is what `region list` prints. If no tenant has that name, the command fails. Falling back to `default` there was rejected, since it would delete the copy once `sales` is removed.
A grant or a revocation that changes no right says so, and revoking the owner's own right is an error.

**Test.** `CatalogTest.AFullNameMeansOneRegionWhoeverHasWhichFolders` and `test_operators_names.py`.

**Cost.** A region in a folder of `default` must be spelled `default/FOLDER/NAME` or `/FOLDER/NAME`.
