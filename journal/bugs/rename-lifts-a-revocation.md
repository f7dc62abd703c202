# A renaming lifted a revocation

**Found by** a reading of the catalog.

**How it showed.** A tenant had a grant on `*` and a revocation of `secret`. Once the owner had renamed that, as an editor does for its backup, the tenant could read it.

**Cause.** Entries belong to names, and the new name had none.

**Fix.** An entry that gives less than `*` does is copied to the new name, and counts as a lost right if versions of that name may be open. An entry that the new name already has for that tenant wins, since an operator has named it.

Sparing a name that exists was considered, for drafts that are hidden and then renamed over a public name. The catalog can't tell that from a mistake, and only one of the two errors can be taken back.

**Test.** `CatalogTest.ARenamingLiftsNoRevocationUnlessTheNewNameIsGranted`, which failed before.

**Cost.** Each such renaming takes one of the owner's 4,096 entries [while the region lasts](renamings-use-up-revocations.md), and gives `FF_LIMIT` if none is left. To publish a revoked draft by renaming it, grant the final name.
