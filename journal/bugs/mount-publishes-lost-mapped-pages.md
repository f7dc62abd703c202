# Mapped pages that found no room in $TMPDIR were published as zeros

**Found by.** Independent testing of the mount.

**How it showed.** `open_memmap`'s writer ended with 0, half of the array read as zeros, and the mount printed nothing.

**Cause.** The draft was sparse, and the kernel tells no program that a write-back has failed.

**Fix.** Holes are allocated when they are made. A page that is read for a writable mapping first copies the version and takes its room. A write-back that fails all the same ends the draft. Errors of `$TMPDIR` are printed.

**Test.** `test_a_hole_takes_its_room_in_tmpdir` and `test_a_file_that_has_lost_a_mapped_page_is_not_published`, in tests/python/test_mount_faults.py.

**Cost.** Holes take room in `$TMPDIR`. Mapping a file that is open for writing copies it, even if nothing is then written.

**Since then.** [Writable mappings are refused](../mappings-on-the-mount.md), so the code and the tests for them have gone.
