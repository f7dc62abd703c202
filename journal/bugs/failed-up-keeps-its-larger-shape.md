# A failed `up` kept its larger shape

**Found by.** Independent testing of the operators' tools.

**How it showed.** After `up --capacity 1000G` had failed, the old capacity was refused, since a cluster can only gain.

**Cause.** The new cluster file was written before the start, and never put back. Adding a server took no lock either, so two commands could each
write a file.

**Fix.** A failed start puts the last file back, unless an added server has saved data. Adding a server takes the folder's lock, and reads the file
again.

**Test.** `Folders.AFailedUpDoesNotRaiseTheLeastShape` and `TwoCommandsDoNotAddOneServerTwice`. It fails with the fix's lines reverted.

**Cost.** None.
