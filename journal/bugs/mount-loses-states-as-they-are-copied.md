# Copying a file of states onto the mount could lose the states

**Found by.** Independent testing of the mount, and a review of the design.

**How it showed.** A power cut just after a synced file of states had been copied again lost both versions. A stale file that was renamed over a writable table's states destroyed them. And `cp -a` kept the time of neither file, so `rsync -a` copied both each time.

**Cause.** The mount deletes the states, makes new ones from the file and unlinks that. None of these is a replacement to the catalog, so nothing waited for the disks, or looked at what the old states were. The padded copy of the table had no time.

**Fix.** A file is on disk before it replaces states, and the new states and their table are on disk before they appear. The states of a writable table can't be replaced, as they already couldn't be written. The copy takes the table's time, and the first state takes the file's. If the table can't get its states, as for lack of room, the close or the renaming now fails, where only the mount's output said so.

**Test.** The last four in tests/python/test_torch_mount_states.py.

**Cost.** Copying in a trained table now waits for the disks once, or twice if it had states, even if nothing was synced: a job can't ask whether a name has been.

**Left.** When a table is copied over itself with the same bytes, its states pass to the new version in a second step. If the mount dies between the two, they are gone, as after a copy with other bytes.
