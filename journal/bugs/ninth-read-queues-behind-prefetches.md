# A tenant's ninth read queued behind others' prefetches

**Found by.** Independent testing of the link.

**How it showed.** While 150 jobs on its node hinted together, a tenant with 16 reads at once had 1.8 to 2.2 times its p99.

**Cause.** Reads beyond eight take the bulk lane, where they follow prefetches through the sockets at both ends.

**Fix** (7eba282). For 200 ms after another tenant has asked the agent for a prefetch, the threshold is 64 for reads of whole blocks. I did not build a third connection for batches:
its answers would still wait for the thread that takes in prefetches.

**Test.** `ManyReadsAtOnce.WaitBehindNoOtherTenantsPrefetches` stalls the bulk lane. Before the fix 8 of 64 reads were answered. Real processes on idle cores gave 1.32, 1.18, 1.48, 1.26 and 1.29.

**What failed.** At first rows and writes had the higher threshold too. That took simulated Tarnwell from 1.57, with 3 tenants over, to 2.05 with 75. At 15% and 50% of its size it hardly showed, so no test guards it.

| `sim scenarios/tarnwell.toml --promises --length 0.15` | worst p99 ratio | median | over 1.5 | the worst one's p99.9 and longest read |
|---|---|---|---|---|
| c4b46dc | 1.68 | 1.13 | 16 of 142 | 351, 929 µs |
| Blocks, rows and writes | 1.87 | 1.31 | 31 of 129 | 450, 942 µs |
| Blocks alone: kept | 1.74 | 1.18 | 16 of 142 | 415, 905 µs |

**Cost.** The demand threads have more to do. The last row has all of the link's fixes. The full run and the drills were not repeated after it, and [one drill broke](flood-of-reads-took-the-demand-lane.md).

**Left.** Rows, writes, long batches, and reads beside their own tenant's prefetches, still share the bulk lane with them.
