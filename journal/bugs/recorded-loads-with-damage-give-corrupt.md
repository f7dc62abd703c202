# Recorded loads with damage gave `FF_CORRUPT`

**Found by.** Independent testing of the core, in 7 of 21 recorded runs.

**How it showed.** In two runs with saved files that were cut short, calls gave `FF_CORRUPT` for 0.5 and 1.6 s. In five with bits flipped in one server's memory, one to three batches of blocks gave it for good.

**Cause.** In the two, another server was away at that very time: its links were being reset, or it was restarting. A fill to a third server ended, the map forgot it, and nothing waited for its sound copies.

The five also killed other servers. In each, bits were flipped and another server lost its memory before the first error. Nothing looks for damage in a block that nobody reads or moves, so that loss takes its only sound copy.
The records have neither the flips' addresses nor the shards' places, so they don't prove this block by block. But the same five seeds, with no such losses and at least as many bits in each flip, gave no `FF_CORRUPT` after the fixes below.

Reading showed one more way to lose a sound copy. `drain` said that a server held nothing once the map gave it no part, though its blocks might still be needed, or it was down with them in its file.

**Fix.** Calls wait for a server for ten times `suspect_ms` after it has gone down. Waiting without end would turn `FF_CORRUPT` into timeouts for as long as a server is dead.
`drain` waits until the server has freed its blocks, or if it is down, until no shard is degraded.

**Test.** `Mending.AReadWaitsForAServerThatIsAwayForAMoment`, `DrainCommand.WaitsUntilTheServerHasFreedItsBlocks` and `DrainCommand.WaitsWhileAServerThatIsDownMayHaveTheOnlySoundCopy` failed without them. The two runs passed once each.

**Cost.** In the 3 s after a server goes down, a call on a block with no sound copy waits, and may time out, where it failed at once.
