# An incast's readers stayed in line at one relay

**Found by.** The simulator, once it charged for the daemons' work.

**How it showed.** 200 jobs on 16 servers cross a barrier and scan 256 sealed blocks. Their p99 was 829 µs with prefetching and 345 without. 1,768 reads took over 500 µs, against 170.

**Cause.** There were three, and each alone kept p99 broken.

1. A relay's demand threads send a block in 4 µs, and its link takes 1.3. So reads stood in line while the wire was 60% idle, and the [rule that no prefetch passes a line](prefetches-starve-waiting-reads.md) held back
   the very blocks that these readers would want next. Each reader then needed eight slow reads to leave a stripe.
2. All 200 first reads went to the primary's two threads, which took 800 µs. A refusal costs them as much as an answer. With prefetching a job misses about 60 times, so that read is its p99.
3. A hash placed each stripe's tree, so over 32 stripes the servers sent 3,300 to 4,260 blocks. Readers that wait for each block all end up at the fullest.

**Fix.** Bulk traffic may use a wire that has gone idle though reads are in line, and leaves them the room for their next send. A server with one thread runs both lanes at one time, demand first, so there it never does.
Nodes with odd numbers begin sealed reads at backups. Each stripe's tree begins a golden-ratio step from the last.

Simulated, one run each. Times are p99 in µs with prefetching and without. The variants were switches of a few lines.

| | work charged | a job's stall, ms | free work | ratios with work charged, over 8 sizes from 100 to 300 jobs |
|---|---|---|---|---|
| Before | 828; 344 | 11.3 | 145; 100 | 2.00 to 3.12 |
| The idle wire | 718; 305 | 5.2 | 139; 99 | |
| Backups alone (59bfad7) | 778; 385 | 10.0 | 164; 98 | |
| Both | 456; 335 | 5.2 | 162; 98 | 1.14 to 1.64 |
| The idle wire and golden steps | 747; 243 | 5.1 | | 1.63 to 3.07 |
| Both, and steps of one server | 323; 385 | 5.1 | 65; 98 | 0.84 to 1.73 |
| **Both, and golden steps** | 444; 314 | 5.0 | 64; 100 | 1.36 to 1.83 |

Steps of one server had the better ratios partly by slowing the baseline. And on 120 servers they use a third of the links at a time: a job stalled for 4.0 ms, against 2.5.

**A fourth showed then.** With the trees moved, `Relays.ALoneReaderWaitsOnlyOnceForASilentRelay` had two slow reads. Its reader met a second server that had been quiet for 20 ms, and waited 4.7 ms for the next check.
A read that finds its prefetch at such a server now has it checked after ten misses' time. Leaving at once would also leave a server that is only busy, and answers the promotion.

**Tests.** `Simulation.JobsThatMakeAnIncastKeepTheirP99WithWorkCharged` has 452 µs against 310, with a p99.9 of 739 and a longest read of 879, for 911 and 1,435.
`RelayTree.AnyRunOfStripesLoadsTheServersEvenly` tests the steps. The use of the idle wire [has since been replaced](prefetches-passed-reads-in-line.md), which changed these figures.

**Cost.** Without prefetching the incast takes 7% longer, since more readers stay with the two copies. Daemons of 0.2.0 place the trees differently, so a mixed cluster shares less.

**Left.** The first reads still need 2.3 µs each of the two copies. From about 250 jobs that miss under 100 times in all, that is over 1.5 times the baseline, in which the same reads are as slow but under 1%.
`Simulation.ThreeHundredJobsThatMakeAnIncastKeepTheirP99WithWorkCharged` is an expected failure: 678 µs against 404, with a p99.9 of 891 and a longest read of 1,416. Only more copies would help, and no server knows of the crowd before those reads.

**Since then** [programs fetch their own missed blocks](../block-misses.md), and `Simulation.ThreeHundredJobsThatMakeAnIncastKeepTheirP99WithWorkCharged` passes.
