# Bugs of the mount, fsspec and `get` for which no fix has been tried

**Found by.** Independent testing of the clients, and of the fixes to them. The causes are those that it reported.

| how it shows | cause |
|---|---|
| On the mount, `sync FILE`, or `fsync` of a descriptor that only reads, doesn't save a writer's unpublished bytes. `test_a_readers_fsync_saves_a_writers_bytes` | It syncs only the reader's version. |
| On the mount, an unlinked file still has one link, so a lock file's check of that lets two programs in. `test_an_unlinked_file_has_no_links` | The count is a constant. |
| SIGTERM to the mount silently drops what was written to files that are still open. | It waits only for releases. |
| DuckDB's compressed `COPY` through fsspec publishes its rows so far if it fails late. | Its destructor ends the stream, which passes for success. |
| `get` refuses a folder that has both a trained table and a region in the place of its file in `.fairfetch-states`. | Both need one local file. |
| Python misses a new module on the mount. | A folder's time never changes. |
