# `sync` called a whole region lost while its shard was merging

**Found by.** Independent testing of the core, in a recorded load.

**How it showed.** A region was loaded, one server stopped cleanly and another crashed, and the region was sealed. While both started again, `sync` gave `FF_DATA_LOST`, "load it again, or delete it". The region read right a moment later.

**Cause.** A server offers a segment from memory only if it has all of it. In a merge the blocks are spread over the bases and the backup, so each server said that it had none, and the search ended as lost.

**Fix.** A search for a segment to save proves nothing while its shard is merging, and is made again.
The first idea was to say so of every search. But a merge waits for the segments that a save left out to be found or given up, so it would never have ended.

**Test.** `DisksInAMerge.DoNotCallARegionLostThatWasSealedMeanwhile`, with a planted bug, and `spec/searches.pml`.

**Cost.** Such a `sync` waits for the merge.
