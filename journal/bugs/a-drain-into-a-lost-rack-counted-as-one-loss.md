# The simulator took a drain into a lost rack for one loss

**Found by.** Seed 500001992 of the final run, the only failure of 4,000 with racks. It fails in 0.7.0 too.

**How it showed.** "shard 0 was reset after one loss". No answer was wrong: the blocks read as lost.

**Cause.** The trial had drained servers 1 and 2, and server 4 was down, so only the rack of servers 0 and 3 could take copies. That rack crashed while every shard still had a copy outside it.
Fourteen milliseconds later the controller, which had not yet noticed, moved shards from server 2 to those two. Both came back without their data. Server 2 still had its copy, but nobody could show that the two had acknowledged nothing since.

The trial sets its drains in the map directly. `fairfetch drain` refuses one that leaves a single rack, unless `--together` accepts that this rack's loss loses data.

**Fix.** Only the verdict changes, and the faults stay as they were. A trial counts two losses once a map takes a shard from a draining server and gives it to two crashed servers of one rack, with no other rack to be had. The seed then passes all its other checks.

Refusing such rack crashes would also have ended the alarm, but would have changed the faults of other seeds.

**What is left.** The command judges a drain only when it is asked for. If the other racks' last servers go down afterwards, a drain that is still under way can end in one rack, and `status` shows that only from the next map on.
A short script with three servers, in which the rack died just before the drain, lost nothing.
