# A folder on the mount was renamed file by file

**Found by.** Independent testing of [the fix](moved-folder-was-copied.md) that brought it.

**How it showed.** Others saw a folder half moved, and a killed mount left it so. Two nodes that moved one folder each got a part. A file that was saved in it meanwhile stayed under the old name. An empty folder in the way gave `EEXIST`.

**Cause.** The catalog could rename only one region at a time. And the kernel lets programs work in a folder while it is renamed, so their requests used its old path.

**Fix.** The catalog checks every new name, and commits [an intent](../many-names-at-one-moment.md) whose steps rename the regions. A receipt answers its repeats. If an outage leaves the call in doubt, the mount [looks where the regions are](folder-renamed-twice-after-an-outage.md) before it repeats it.
The mount's requests within the folder and its renaming wait for each other, and drafts go along unpublished.

**Tests.** tests/python/test_mount_moved_folders.py, `CatalogFoldersTest`, `PublishAllTest.AFolderIsRenamedWholeThoughItsControllerIsKilledHalfWay`, and `Histories.AFolderIsRenamedWholeWhateverHasBeenStoredOfIt` with two planted bugs. spec/intents.pml and spec/receipts.pml are unchanged: they don't depend on what a step does.

**Cost.** One more call in the job protocol, and one more field in an intent. The cluster's other changes, its lookups and new maps wait while the records follow. A folder of 4,096 files took 0.6 s on a loaded machine, where it had taken about 10 ms a file.

**Left, and [fixed later](../renaming-a-folder-in-one-commit.md).** One intent takes 4,096 names, as many as a snapshot may publish, and fewer for a tenant with many grants, since each step goes through them. A larger folder takes several intents, of which the first checks that the new folder is empty.
An intent without a bound would let one tenant's `mv` of 262,144 regions hold up every failover for minutes. Whole folders would move in one commit only if names were stored as a tree.

| option | why not |
|---|---|
| Refuse a large folder | `mv` has always moved it, and `shutil.move` copies after any error. |
| Claim the new folder, and move a large one file by file | Another node's renaming would take the claim for an empty folder. |
| One lock for all of the mount's paths | Every lookup would wait for the renaming. |
