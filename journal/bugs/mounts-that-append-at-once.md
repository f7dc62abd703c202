# Two nodes that appended at once lost lines

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** 53 of 80 lines were left.

**Cause.** A close read the latest version and replaced it in two steps.

**Fix.** A seal can name the only version that it may replace, and the catalog decides that in the seal's own commit. An appender that is refused goes again on the newer version. After an interrupted seal it first repeats that seal, which succeeds if the first try did, so no bytes are added twice. It gives `ESTALE` if the name has gone to a writable region, or if its node was away for so long that nobody knows what the first try did.

A lock on the name was rejected, since a paused mount would hold up the others.

**Test.** tests/python/test_mount_appends.py, `CatalogTest.ASealThatNamesItsPredecessorReplacesNoOther` and spec/file_appends.pml.

**Cost.** A close that loses a race copies the file again. The calls of a job and of its agent have one more field.
