# A `put` that spanned a restore succeeded with a part of its file

**Found by.** Independent testing of the operators' tools, as an untried lead.

**How it showed.** It was paused while the cluster was restored, and then ended with 0. The region had 7 MB of the file and 18 MB of the backup. With `--seal` it failed, as it should.

**Cause.** A named region goes back under its handles, so a `put` in place went on from where it was. Its lock was gone, but it never looked.

**Fix.** After its last write it opens its lock again, and fails if that is gone. That also covers a lock that an operator has deleted.

**Test.** `test_a_put_that_a_restore_has_partly_undone_fails`.

**Cost.** One read of the catalog. If no controller answers just then, the `put` waits for that call and succeeds unchecked: failing would make every outage fail a sound one.
