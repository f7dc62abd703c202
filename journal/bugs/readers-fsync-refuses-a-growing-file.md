# `sync FILE` worked only once for a new file that grew

**Found by.** Independent testing of the fixes to the mount.

**How it showed.** With `program > log`, the second `sync log` and all later ones gave `EBUSY`.

**Cause.** [The guard for bystanders](bystanders-publish-a-part-of-a-file.md) took every write without `O_APPEND` for a rewrite, once the file had a version.

**Fix.** A draft notes whether a write or a truncation has reached below its version's size, and only that is a rewrite.

**Test.** `test_a_bystanders_fsync_saves_all_that_is_added_at_the_end`.

**Cost.** None.
