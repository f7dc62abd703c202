# Wrong bytes, times and answers around a file that is being written on the mount

**Found by.** Independent testing of the mount, and of its contracts with the kernel.

| how it showed | cause | fix | test |
|---|---|---|---|
| One asynchronous append of 16 MiB had its megabytes shuffled. | The kernel sent the parts at once, and appends have no offset. | The mount no longer asks for asynchronous direct I/O. | `test_an_asynchronous_append_keeps_its_order` |
| A write with `RWF_NOAPPEND` was appended. | The request has the descriptor's `O_APPEND` all the same. | The mount keeps the sizes that the kernel may have for the inode, and gives `EOPNOTSUPP` for any other offset. Writing there was rejected, since a wrong record would then overwrite data. | `test_a_write_that_asks_not_to_be_appended_is_refused` |
| A child's write was lost to a conflict, and its parent's `close` succeeded. | Only the process that had written got the error, as it exited. | Every close of a handle that has lost changes fails. | `test_a_parents_close_reports_the_loss_of_what_its_child_has_written` |
| The reader of a new file got half of its next version. | Any later writer joined the draft that the reader held. | Nobody joins a published draft that has had followers and has no writer. | `test_the_reader_of_a_new_file_keeps_what_its_writer_has_left` |
| `rsync -a` kept old bytes for good. | A time that was set by name during a rewrite went to the old version too. | It goes only to the changes. | `test_a_time_that_is_meant_for_new_bytes_is_not_given_to_the_old` |
| `open` gave `EIO` on a busy mount. | Giving all writers one inode left a dead address in a table. | That code went with [writable mappings](../mappings-on-the-mount.md). | None, since it took a minute of load to show. |

**Missed at first.** The record of sizes lost track once another opening had emptied the file and not yet written, and refused plain appends. A random trial found that: `test_appends_go_on_while_another_opening_has_emptied_the_file`.

**Cost.** An asynchronous read or write returns only when it is done. Not measured.

**Left.** If another writer has just changed the file's size, a write with `RWF_NOAPPEND` at exactly its former end is still appended.
