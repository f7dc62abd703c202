# A node whose disk hangs opens no sealed region (open)

**Found by.** Independent testing of disks.

**How it showed.** With the file system of an agent's `directory` frozen, opening a sealed region gave `FF_UNAVAILABLE`, and `status` showed no problem.

**Cause.** `HoldsFile::store` writes to that disk within each opening. It allows for a write that fails, but not for one that waits.

**Not tried.** The file could lie in shared memory, or another thread could write it.

**Test.** `test_a_node_whose_disk_hangs_opens_sealed_regions` is expected to fail. It delays the agent's calls on that file with strace, which unlike a frozen file system leaves nothing behind if the test is killed.
