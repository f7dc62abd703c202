# A disk that was mounted late diverted its server's save

**Found by.** Independent testing of deployments.

**How it showed.** A server started before its disk was mounted, and was rebuilt. At its next clean stop it saved to `server-N.data.stray`, and then started from the old file, as empty.
One crash of the other copy meanwhile lost every block.

**Cause.** The disk's note named an owner that this process had never seen, which it took for a successor.

**Fix.** A note records the map under which its owner joined. If that is an ancestor of the map under which this server joined, the place is this server's, and the old file
is set aside. Where the note has no map, the file's own is used.

**Test.** `MissingDisks.AServerSavesToADiskThatWasMountedLate`.

**Cost.** One more small synced write at each start.
