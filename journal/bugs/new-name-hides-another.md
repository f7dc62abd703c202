# A new name hid other regions

**Found by.** Independent testing of tables and of the mount.

**How it showed.** A grantee of `team/*` stored `team/prices`. That made a folder of its own, so the owner never saw the table, and the grantee lost sight of all the others.
`put` of `t/part` over a file `t`, and `put d/ FILE`, ended with 0, but neither the mount nor `get` showed the bytes.

**Cause.** The catalog checked only that the very same name was free.

**Fix.** Creation, publication and renaming share one check. It refuses a folder over a region, a region over a folder, a folder over a grant or a tenant, bytes in a folder's own name, and the names `.` and `..`.
The other order is refused too: a grant behind a folder, and a tenant over a folder. Stored names stay, and can be replaced. `put` and `get` of a folder now resolve its name as they do a file's.

A folder with its own tenant's name stays allowed. It takes a leading `/` to make one, and every region still has a name that reaches it.

**Test.** `CatalogTest.NoNewNameIsBothARegionAndAFolder`, `CatalogTest.NoFolderComesToHideAGrantInEitherOrder` and `test_operators_names.py`.

**Cost.** Two lookups for each part of a new name.
