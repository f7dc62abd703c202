# A region named `..` made `get /` fail

**Found by.** Independent testing of the operators' tools.

**How it showed.** `get /` ended with "Is a directory", and left out the rest of that batch.

**Cause.** Earlier releases took the names `.` and `..`, and `get` joined them to its folder as any other.

**Fix.** It adds `_` until the name is free, and says so. Leaving the region out would give an incomplete backup.

**Test.** `Folders.ARegionWhoseNameNoFileCanHaveGetsAFreeOne`. The failure and the fix were also seen on a cluster whose controller was built to take those names.

**Cost.** `put` brings it back under the new name.
