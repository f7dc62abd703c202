# A node whose disk hangs opens no sealed region

**Found by.** Independent testing of disks.

**How it showed.** With the file system of an agent's `directory` frozen, opening a sealed region gave `FF_UNAVAILABLE`, and `status` showed no problem.

**Cause.** `HoldsFile::store` writes to that disk within each opening. It allows for a write that fails, but not for one that waits.

**Fix.** A thread writes the file, and each reply waits for it for up to half a second. If it is late, the agent makes an empty file in `/dev/shm`, and no reply waits until the thread has caught up. While that flag is there, readers take the file for missing, as they do after a write that has failed.

**Test.** `test_a_node_whose_disk_hangs_opens_sealed_regions`, which delays the agent's calls on that file with strace, and `HoldsFile.*`.

**Cost.** One hand-over between threads for each call that opens or closes sealed regions, however many. It has not been timed.

**What was weighed.** With the whole file in shared memory, a container that restarts would lose it, and a controller with another `/dev/shm` would never see it. Writing behind without waiting would leave a file that looks complete after a crash, and is not.
