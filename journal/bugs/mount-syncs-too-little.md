# Three ways to sync a file on the mount synced nothing

**Found by.** Independent testing of the mount.

**How it showed.** A power cut lost a file after `dd oflag=sync`, and after an `fsync` once another node had renamed the file. A folder's `fsync` did nothing.

**Cause.** `O_SYNC` was ignored, and `fsync` looked its version up by the old name.

**Fix.** Such a write includes an `fsync`. A draft holds the version that it has published, and syncs that and its name's latest. A folder's `fsync` is `ff_sync`. The kernel doesn't pass `syncfs` on to such a mount.

**Test.** `test_a_synchronous_write_needs_no_close`, in tests/python/test_mount_writers.py. `test_syncs_fail_while_a_renamed_file_cannot_reach_the_disks`, in tests/python/test_mount_faults.py.

**Cost.** Each write under `O_SYNC` publishes the whole file. An open writer keeps its last version's room.
