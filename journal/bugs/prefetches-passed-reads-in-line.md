# Prefetches passed reads that waited for their threads

**Found by.** Review of the code.

**How it showed.** With 200 reads in line and their thread late, bulk traffic took half of the wire's burst. The reads then went 8 at a time, where 16 had fitted.
So each late turn cost them eight blocks' time: 10 µs at 25 Gb/s, and 0.9 ms at 0.3.

**Cause.** [A rule for incasts](incast-stays-in-line-at-a-relay.md) let bulk traffic use a wire that had gone idle. But an idle wire is the burst that the reads are about to use.

**Fix** (5f62a36). The rule is gone. A bulk thread that finds the wire idle with reads in line sends those reads itself.

| simulated incast, work charged: p99 in µs with prefetching; without | 200 jobs | 300 jobs |
|---|---|---|
| Bulk traffic uses the idle wire | 452; 310 | 678; 404 |
| Nothing uses it | 940; 347 | 1,307; 409 |
| **Bulk threads send the reads** | 355; 267 | 600; 258 |

**Test.** `DemandFirst.NoPrefetchPassesWaitingReadsThoughTheWireIsIdle` replaces the test that asserted the old rule. `Simulation.JobsThatMakeAnIncastKeepTheirP99WithWorkCharged` fails without the bulk threads' help.

**Cost.** No read above got slower. But the baseline gained most, so the ratio with 300 jobs rose from 1.68 to 2.33.
