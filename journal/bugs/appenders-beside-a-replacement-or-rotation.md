# Appenders on the mount, while another node replaces or renames the file

**Found by.** Independent testing of the clients, with two mounts.

| how it showed | cause | fix |
|---|---|---|
| Beside unpublished appends, an `r+` open read a replaced version, and its close erased another node's synced append. | Anyone could join a draft that had changes. | A draft with only appends first moves them behind the latest version. If one of its users can read it, it stays as it is, and the opener gets another. |
| After a renaming elsewhere, `cat *` gave the old bytes twice. | Readers followed the draft, with its old base. | Such a draft makes no file until it is published. |
| During rotations, `write` gave `ESTALE`, and so did 5 to 9 closes of 1,150 whose line was stored. | An opener that found the name missing ended the draft, also after another's close had published it. | The loss of its name doesn't end a draft of appenders. A close with nothing left to publish succeeds. |
| During rotations, `open` gave `ESTALE`. | The kernel repeats an open once. If the repeat's first lookup failed, its second could get a version again. | That lookup gets a twin of the version's inode, which can become the draft's. |
| An append got `ENOSPC` only from `close`. | It took room for the version that it had opened. | It takes room for the latest version. |

**Tests.** The last four of tests/python/test_mount_appends.py, and `test_an_append_takes_room_for_another_nodes_larger_version`. All failed without the fix. The one with rotations is a race that can miss the bug.
spec/file_appends.pml is unchanged: a doubt is settled before appends move to a later version, which is its step `load`.

**Cost.** An append looks its name up in the cache, and takes 12 to 15 µs in all. An open for writing may copy the latest version to `$TMPDIR`.

**Tried and dropped.** A lookup at every append to a file that has no version yet. Missing names aren't cached, so each took 1.8 ms on a loaded machine. Only the first append to such a file looks.

**Appends that can't be published** [are kept in `$TMPDIR`](../conflicts-on-the-mount.md), and `close` fails. That happens if another node then makes the file too large to copy. Room for that can't be taken ahead: versions would have to share their blocks. `test_a_written_append_outlasts_the_files_growth`

**What it broke.** Independent testing found that an appender whose file had been renamed could truncate the next file with its name. That gives `ESTALE` again: `test_an_appender_cannot_cut_the_file_that_has_taken_its_name`. Two handles of one mount could also publish their appends [out of order](one-mounts-appends-change-order.md).
