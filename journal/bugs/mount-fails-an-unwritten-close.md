# Closing an unwritten `O_EXCL` file gave `ESTALE`

**Found by.** Independent testing of the mount.

**How it showed.** Another node removed a lock file, and a second program on the first node made it again. The first holder's `close` then failed.

**Cause.** A draft that had lost its name still counted its creation as a change to be published.

**Fix.** A mere creation replaces nothing, so it is done once the name has another file. Writes to it still give `ESTALE`.

**Test.** `test_an_unwritten_exclusive_file_closes_though_its_name_was_taken_again`, which failed before the fix.

**Cost.** None.
