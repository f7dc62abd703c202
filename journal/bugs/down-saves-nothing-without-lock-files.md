# `cluster down` did nothing once the lock files were deleted

**Found by.** Independent testing of the operators' tools.

**How it showed.** After a cleaner had emptied `run/`, `down` exited with 0, stopped no daemon and saved nothing.

**Cause.** A missing lock file counted as a stopped process.

**Fix.** In a local cluster's folder, a daemon whose lock file is missing is looked for in `/proc`: it still has the deleted file open. Every command
finds daemons this way.

**Test.** `Folders.DaemonsAreFoundWithoutTheirLockFiles`. It fails with the fix's lines reverted.

**Cost.** A scan of `/proc` for each daemon that has no lock file, as at a first `up`.

**Not chosen.** Asking the admin ports finds neither etcd nor a paused daemon.
