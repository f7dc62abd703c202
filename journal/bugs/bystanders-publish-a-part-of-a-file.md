# Bystanders published a part of a file on the mount

**Found by.** Independent testing of the fixes to the mount.

| how it showed | fix |
|---|---|
| `sync FILE` published half of another program's rewrite. Near the quota the rest was then refused, so neither version was whole. | It saves the version before, and gives `EBUSY`. |
| `mv` of the file or its folder published that half too. | The folder's takes the draft along unpublished. The file's [is refused](renaming-brings-back-cut-bytes.md). |
| SIGTERM to the mount published half of an append, which spoiled a gzip file. | Every unfinished file gets a name in `$TMPDIR` instead. The mount prints that, and exits with 1. |

**Cause.** Only a writer knows when its changes are complete, and these published whatever had been written.

**Fix.** A renaming or a reader's `fsync` changes the bytes of a version only if the caller's process has the draft open to write. Both still publish appends, which their writers go on to complete.

**Tests.** `test_a_bystanders_fsync_publishes_no_part_of_a_rewrite`, `test_it_publishes_no_part_of_a_rewrite`, `test_unmounting_keeps_an_unfinished_file_apart_and_fails` and `test_it_keeps_every_open_files_bytes_when_it_unmounts_in_an_outage`.

**Cost.** The lines of a log that is open at the unmounting must be fetched from `$TMPDIR`. A caller outside the mount's PID namespace can't be told from the writer: its `fsync` is refused, and so is its renaming.

| option | why not |
|---|---|
| Let such an `fsync` succeed | It would [save nothing in silence](readers-fsync-saves-no-writers-bytes.md) again. |
| Publish an append that ends with a newline | A gzip stream can too. |
| Keep unfinished files in the cluster | That fails in an outage and at the quota, and patterns would match them. |
