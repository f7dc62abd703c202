# A renaming on the mount put bytes that had been cut away in the place of a whole file

**Found by.** Independent testing of the fixes to the mount.

**How it showed.** A program truncated a leftover `x.tmp`, wrote it, and ran `mv x.tmp x` before its close. Until then `x` had the leftover's bytes, and after an unmounting it kept them.

**Cause.** [A bystander's renaming](bystanders-publish-a-part-of-a-file.md) had stopped publishing a rewrite, and `mv` is a bystander even if the writer runs it.

**Fix.** A renaming that replaces a file publishes the draft if one of its caller's ancestors is a writer. One that replaces nothing destroys nothing, and still takes the version before along.
A first form published for any caller, so that a stranger's `mv model model.bak` ended both whole versions.

**Tests.** `test_but_bytes_that_were_cut_away_replace_no_file` and `test_a_stranger_to_the_writer_replaces_a_backup_with_the_whole_version`.

**Cost.** A writer that runs such a `mv` half way publishes that half, as its own `rename` does. With no `x` in the way, or a `mv` that the writer didn't start, `x` has the version before of `x.tmp` until the close.

**Still open.** Any renaming publishes the appends so far, which may be half a gzip member: `test_a_bystanders_renaming_publishes_no_part_of_an_append`. If they went along unpublished, `mv log old && gzip old` would pack the version before and unlink the lines written since: `test_a_log_that_is_rotated_and_packed_keeps_its_lines`. The mount gets the same calls in both cases, and only the second loses bytes.
