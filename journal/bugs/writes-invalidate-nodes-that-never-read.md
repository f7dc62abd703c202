# Writes invalidated at nodes that had never read the region

**Found by.** The simulator, at Tarnwell's size.

**How it showed.** In `sim scenarios/tarnwell.toml --promises --length 0.15`, 16 of 142 tenants had over 1.5 times their p99, and the worst 1.74. At a fifth of the size those tenants had 1.0.

**Cause.** Beyond three sharers, a block keeps a bit for each session modulo 63. A server there has over 500 sessions, relays' included, so a row that 20 nodes cached was invalidated at up to 140.
Their confirmations came together, and held the server's demand threads for 50 to 110 µs. Of the slow reads, 82% were plain misses that had not waited in the scheduler, and they ended when the trainers did.

**Wrong guess.** [The earlier trace](../simulated-threads.md#tarnwell) blamed the 19 true sharers, and proposed invalidations on the bulk lane. Listing the messages of each long round showed 50 to 135 confirmations, and invalidations that arrived at servers.

**Fix** (a2c243e). A session remembers the regions in which it has been a sharer, until they are deleted. A session that the word names is told only of those.

| worst p99 ratio | median | over 1.5 | the worst one's p99.9 and longest read |
|---|---|---|---|
| 1.74 before | 1.18 | 16 of 142 | 415, 905 µs |
| 1.26 after | 0.95 | 0 | 621, 1,982 µs, for another class |

At full length the worst ratio is 1.39, and none of 380 is over, for 1.57 and three at c4b46dc. Jobs use 39.5 million blocks a second, for 37.8.

**Test.** `Invalidations.GoToNoNodeThatNeverReadTheRegion` has 20 sharers among 200 nodes. Without the fix 71 are told.

**Cost.** A comparison for each leased block that is read, a hash look-up when the region changes, and one for each session that a write names.

**Left.** Among the nodes that use one region, the word still names too many.
