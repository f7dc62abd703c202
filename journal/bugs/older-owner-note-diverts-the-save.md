# An older owner's note diverts a server's save (open)

**Found by.** Independent testing of the fixes to deployments, before they were released.

**How it showed.** Older `server-N.owner` files were copied into a running cluster's folder. `down` reported a failure, and each server saved to
`server-N.data.stray`. The next `up` started empty, so reads gave `FF_DATA_LOST`. `down --erase` left those files behind.

**Cause.** A server takes any other owner for its successor, even its own predecessor.

**Fix.** Only of `--erase`, which now deletes them. The rest was not tried: give the note a counter that rises at each start. The fix that caused it stays,
since a stray server's overwriting of saved data was worse: here the bytes are kept, and `down` says that something is wrong.

**Test.** The expected failure `test_older_notes_of_owners_divert_no_save`.
