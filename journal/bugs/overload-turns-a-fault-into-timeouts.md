# On overloaded hosts, one server's fault makes calls time out

**Found by** the independent check, with a load of 99 on 20 cores.

**How it shows.** A server stops, and calls on other shards than usual wait for longer than their timeout.

**Cause.** A server that waits for a core for longer than `suspect_ms` is suspected, and its shards begin to move. That does not count as degraded. A shard that
then loses its primary must be merged, which puts it out of use for as long as it takes to copy, and overloaded servers copy slowly.

**Fix.** If the first base has more of the shard than the filling backup, the base merges, and the backup joins the bases. That is the step by which a merge already left a backup with no room, so the model covers it, and no message changes.

**Not tried.** A merge could fetch the blocks that calls wait for first, and serve them before it ends, which is a new state of a shard. Or the base could pull only the blocks of later epochs, which is a new kind of pull.

**Test.** In `Overload.AServersDeathFailsNoReadAfterAnotherWasSuspected`, 15 of 128 reads timed out, and now none does. The overload has not been run again on real processes.

**It came back** with the couriers: 2 of 128 reads timed out. A trace of the parcels showed batches waiting up to 1.15 s for one server's bulk thread, which also takes
a merge's pulls, and up to 512 blocks of fills from each source. A server that has a part in a merge now keeps one pull of fills under way for each source, instead of eight.
The longest such wait is then about 0.55 s, and the last read ends about 1.5 s into its 2 s. Fills don't stop altogether, since a merge can be held up for long.

**Cost.** The old copy becomes the primary, so a move that was for a drain starts again.

**Left open.** Late in a move, a merge pulled much of the shard. No read timed out if the server died up to 3 s into that test's moves, 7 did at 4 s, and 21 at 6 s.
Since [short absences](../short-absences.md), that pause moves nothing, and a merge pulls only what its backup lacks, so no read fails at that size even after a pause of a minute.
With twice the data, 41 of 256 reads fail if the server dies 10 s into the moves: `Overload.ADeathHalfWayThroughLargeMovesFailsNoRead` is an expected failure.
