# Small files took a disk's last inode

**Found by** independent testing on a small ext4 disk.

**How it showed.** After 12,000 sealed files of 100 bytes, the cluster could not start again, though 78 of 512 MiB were free.

**Cause.** Servers left a twentieth of the bytes free, but no inodes.

**Fix.** They leave a twentieth of the inodes too, and 65,536 at most.

**Test.** `SpareRoom.IsKeptInBytesAndInInodes`.

**Cost.** `sync` fails a little sooner on such a disk.
