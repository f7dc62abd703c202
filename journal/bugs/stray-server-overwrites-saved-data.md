# A stray server saved over another cluster's data

**Found by.** Independent testing of the operators' tools.

**How it showed.** A running local cluster's folder was removed, and a new cluster there was loaded and saved. The first one's servers then got
SIGTERM, and replaced the new files.

**Cause.** A save renamed over whatever had the path. Joining deleted whatever had it. An agent's stop likewise unlinked whichever socket had its
name.

**Fix.** `SavedFile` leaves a note, `server-N.owner`, at each start. A server that finds another's note, or no note and a file that it doesn't know,
saves to `server-N.data.stray`. A file that appears under the owner is set aside. An agent unlinks only its own socket.

**Test.** `Folders.TheDaemonsOfADeletedClusterHarmNoLaterOne`, and tests/saved_data/saved_file_test.cpp. It fails with the fix's lines reverted.

**Cost.** One small synced file at each start.

**Not chosen.** A descriptor of the folder, opened at the start, misses a folder that was emptied and not removed. It would also keep a server from
saving to a disk that is mounted in place of a failed one.
