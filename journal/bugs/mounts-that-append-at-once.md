# Two nodes that append at once lose lines

**Found by.** Independent testing of the fixes to the mount and to fsspec.

**How it showed.** 53 of 80 lines were left.

**Cause.** A close reads the latest version and replaces it in two steps.

**Fix.** None yet. It needs a seal that the catalog refuses unless the name has a given version.

**Test.** The expected failure `test_two_nodes_that_append_at_once_keep_each_others_bytes`, in tests/python/test_mount_faults.py.

**Cost.** None.
