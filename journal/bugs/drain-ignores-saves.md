# `drain` called a server empty whose save had the last copy of lost shards

**Found by.** Reading the code.

**How it showed.** A server had started without its disk and got it back, so its save was `server-N.data.unused`. While the blocks could not be given back, `drain` printed that it "holds nothing".

**Cause.** `drain` looked only at shards, memory and sealed files.

**Fix.** Each heartbeat says whether a save in the folder has blocks of live regions that it has yet to give back, or can't be read while shards are lost. `drain` waits for that, and prints the reason at once. If the server is down or its disk can't be read while shards are lost, it says to keep the folder.

**Test.** `MissingDisks.AServerIsNotDrainedWhileItsSaveHasBlocksToGiveBack`, `DrainCommand.WaitsUntilTheMapSaysSoAndNoSaveIsNeeded` and `DoesNotCallAServerEmptyThatIsDownWhileShardsAreLost`.

**Cost.** Such a drain ends only when the blocks are back, or their regions are deleted.
