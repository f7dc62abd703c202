# A node's even allowances capped a heavy tenant's share

**Found by.** The simulator: `fairfetch sim scenarios/tarnwell.toml --promises --size 0.25 --length 0.5 --crowd 1.5`, run again for its p99.

**How it showed.** The lightest of six rivals was 9.0% over its share, and 15.8% after other changes. The release before last had 0.6%. In its worst 50 ms the heaviest got two fifths of its due.

**Cause.** [Allowances](released-prefetches-bury-a-node.md) gave each server that holds a node's requests what it lately sent, and an equal part of the spare. In a busy cluster 25 servers hold a few.
So the one with the heavy tenant's queue could send 0.09 bytes a nanosecond beyond its average, while the node had 2.3 to spare. That server's link was free only in moments, and the tenant rested through most of each.
I first thought that its requests ran out. Logging showed that they never did.

**Fix.** A quarter of the spare goes by how much each server holds: its answers' bytes times their waits. The rates still add up to the node's link.

| the spare goes | share error | columnar jobs' mean stall, s | embedding jobs' mean time, s |
|---|---|---|---|
| Evenly | 15.8% | 0.54 | 1.92 |
| Three quarters by bytes sent | 0.2% | not run | not run |
| Three quarters by bytes times waits (295339f) | 0.3% | 0.70 | 2.03 |
| Half | 0.2% | 0.60 | 1.98 |
| **A quarter** | 0.2% | 0.56 | 1.93 |

One run each, the last two without probes. I chose three quarters from the shares alone, and only a whole run showed the cost: other servers' prefetches for a flooder's node came late.
By bytes alone, a server that has come free after sending little would be slow to speed up.

**Test.** `Allowances.FavourTheServerThatHoldsTheMostAndLeaveTheOthersRoom` wants a quarter of the link for that server, which had a tenth. Its bound on the others fails at three quarters.

**Cost.** About 3% more stall for the columnar jobs above.
