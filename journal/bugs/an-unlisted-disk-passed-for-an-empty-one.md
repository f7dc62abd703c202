# A disk that could not be listed passed for an empty one

**Found by.** Independent testing of the disks.

**How it showed.** A file system went read-only after an error. Its server served none of its files, and `drain` said that it held nothing. Once it was stopped, 39 of 128 sampled blocks were lost.

**Cause.** A folder was listed only after it had been synced, and a server that had listed nothing reported 0 bytes.

**Fix.** Listing needs no sync. Files that it finds are served at once, and count as kept once the folder has been synced. A report says whether the disk is listed. If it isn't, or the server is down, `drain` waits until the other disks have every sealed region. The folder is listed again from time to time, so files that are copied back are found.

**Test.** `DiskFaults.ADiskThatCanOnlyBeReadGivesItsFilesButKeepsNone`, `DiskFaults.AFileThatIsCopiedBackUnderARunningServerIsFound` and `DrainCommand.WaitsForTheOtherDisksIfItsOwnCannotBeListed`.

**Cost.** Heartbeats have one more field. An idle server lists up to 500 files a second.
