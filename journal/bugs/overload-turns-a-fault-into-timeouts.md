# On overloaded hosts, one server's fault makes calls time out

**Open.** No answer is wrong.

**Found by** the independent check, with a load of 99 on 20 cores.

**How it shows.** A server stops, and calls on other shards than usual wait for longer than their timeout.

**Cause.** A server that waits for a core for longer than `suspect_ms` is suspected, and its shards begin to move. That does not count as degraded. A shard that
then loses its primary must be merged, which puts it out of use for as long as it takes to copy, and overloaded servers copy slowly.

**Not tried.** A merge could fetch the blocks that calls wait for first, from every base, and serve them before it ends. That is a new state of a shard, for the
models and the simulator to check. Or the first base, which has nearly everything, could be the one that merges, and pull only the blocks of later epochs from the others. That takes time for the
writes since the move began, not for the shard, but needs a new transition and a new kind of pull. A longer `suspect_ms` avoids the moves.

**Test.** `Overload.NorDoesItAfterAnotherWasSuspected` is an expected failure in the simulator: 15 of 128 reads time out. Without the suspicion, none does.
