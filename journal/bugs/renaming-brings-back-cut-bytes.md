# A renaming on the mount put bytes that had been cut away in the place of a whole file

**Found by.** Independent testing of the fixes to the mount.

**How it showed.** A program truncated a leftover `x.tmp`, wrote it, and ran `mv x.tmp x` before its close. Until then `x` had the leftover's bytes, and after an unmounting it kept them.

**Cause.** [A bystander's renaming](bystanders-publish-a-part-of-a-file.md) had stopped publishing a rewrite, and `mv` is a bystander even if the writer runs it.

**Fix.** Such a renaming gives `EBUSY`. Neither the version before nor half of the next is what its caller means. A new file that is moved to a free name goes along unpublished, since readers on its mount follow the writer.

**Tests.** `test_a_bystander_cannot_rename_a_file_that_is_being_rewritten`, `test_a_stranger_to_the_writer_cannot_move_half_a_file_over_a_backup` and `test_a_bystanders_renaming_publishes_no_part_of_a_new_file`.

**Cost.** A writer that has `mv` move its file must first close or sync it.

| tried before | why it went |
|---|---|
| Publish for any caller | A stranger's `mv model model.bak` ended both whole versions. |
| Publish if one of the caller's ancestors is a writer, and else move the version before | That was a guess, and the new name could still have bytes that had been cut away. |

**Appends** are published by any renaming, though they may be half a gzip member. A local disk shows the same: `test_a_bystanders_renaming_shows_what_is_appended_as_on_a_local_disk`. If they went along unpublished, `mv log old && gzip old` would pack the version before and unlink the lines written since: `test_a_log_that_is_rotated_and_packed_keeps_its_lines`.
