# A server that had stood in never loaded what its own save left out

**Found by.** Reading the code.

**How it showed.** Only in the simulator, from a map that was set by hand. A shard's second base stood in for it while the primary and the merging backup were down. When that backup returned, the merge never ended. Five hundred random histories of pauses did not come to that state.

**Cause.** A stand-in loads only what is read, so it took the shard's omitted segments off its list. It looked again only when the shard or its keepers changed, and a server's return need change neither. A base gives no blocks while it has omissions.

**Fix.** It also reviews a shard when it begins or ceases to stand in for it.

**Test.** `StandIn.LoadsWhatItsSaveLeftOutOnceAMergeNeedsThat`, with a planted bug.

**Cost.** None.
