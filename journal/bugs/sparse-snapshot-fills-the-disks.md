# A snapshot of a sparse table filled the disks

**Found by.** Independent testing of the operator's tools.

**How it showed.** A table of 256 GiB with one written row took 24 KB of a server's memory, and its snapshot filled a disk of 100 MiB. Another tenant's `sync` then failed.

**Cause.** A segment with no block needs a record too, or it could not be told from a lost one. That was a file with only a head, which took 4 KB and an inode.

**Fix.** The record is now a name that ends in `.blank`. Such files have no bytes, and are hard links to each other. Files with only a head are still read.

**Test.** `test_what_was_never_written_takes_no_room_and_comes_back_as_zeros`.

**Cost.** Such a segment still takes a name on each of its disks, and an entry in each keeper's memory. An earlier release would not see these files.

**What was weighed.** Empty files without the links would not help on ext4, which runs out of inodes first.
