# Revoking a folder succeeded, and left its files readable

**Found by.** Independent testing of the operators' tools, as a lead.

**How it showed.** With a grant on `OWNER/*`, `region revoke OWNER/folder/` exited with 0 if the folder had a marker, as one made on the mount has. Every file in it could still be read.

**Cause.** A right is to one region or to all. The name meant the folder's empty marker, which is a region.

**Fix.** Revoking a folder is refused while the tenant has a grant on `*` or on a file below it. Rights to folders would be a new feature.
Refusing every grant on a marker was dropped, since a script that grants each listed name does no harm.

**Test.** `CatalogTest.AFolderIsNotRevokedWhileItsFilesWouldStayReadable`.

**Cost.** A script that revokes each listed name gets that error for a marker, unless the files come first and nothing is granted on `*`.

**The other half.** Independent testing of the fix found that narrowing a folder from writing to reading still succeeded and left its files writable. The same rule now covers any narrowing (`AFolderIsNotNarrowedWhileItsFilesWouldStayWritable`).
A grant that takes nothing from the marker is not refused, since it may only be meant to let the folder be listed.
