# What a mapping had written was read as zeros after its program had ended

**Found by.** Independent testing of the mount.

**How it showed.** After `torch.from_file(shared=True)` had filled 64 MiB and ended, the same mount read zeros.

**Cause.** It closes the descriptor first, so only the release publishes, and the kernel doesn't wait for that.

**Fix.** Releases are noted as they are read from the kernel, and a lookup waits for those of its file (src/mount/releases.h).

**Test.** `test_a_mapping_that_outlives_its_descriptor_is_read_once_it_ends`, in tests/python/test_mount_writers.py.

**Cost.** Each request takes a shared lock. Other nodes still get the version before until the publication ends, unless the writer calls `msync`.
