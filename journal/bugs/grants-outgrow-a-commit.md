# Grants made a renaming or a revocation too large for etcd

**Found by.** Independent testing of the operator's tools.

**How it showed.** With 48 tenants that each granted the others a region with a long name, a renaming gave "request is too large". So did `region revoke` between two tenants with about 1,000 such grants each, and the grantee read on.
A name with over 48 grantees couldn't be renamed or unlinked at all.

**Cause.** A tenant's record held the names of all its grants, and also its count of lost rights. So taking a right away rewrote each grantee's whole record.

**Fix.** The counts of all tenants are one small record. A granted name of over 48 bytes has a key of its own, which is swept once no grant has it. So a tenant's record stays under 256 KB.
A key for each whole grant was rejected: revoking `*` or deleting a region must end thousands of grants in one commit, which has 128 keys.

**Test.** `CatalogTest.ANameThatManyTenantsMayReadIsUnlinkedInOneSmallEdit` and `CatalogTest.GrantsOnLongNamesKeepTheirOwnersRecordSmall`.

**Cost.** etcd's records are format 5, which earlier controllers refuse. An earlier record is read as it is, and sheds 48 long names with each grant or revocation.
