# Late threads that passed for a slow path

**Problem.** `drill share --case 900` was 26% off on an idle 32-core VM, and up to 80% on 16 busy cores. `shrink --case throttle` left the link too idle.
I printed the worst tenants' blocks in each tenth of their worst second, the reason for each idle moment of the wire, and every echo. Those prints were not committed.

## What they showed

| symptom | cause | mend | by itself |
|---|---|---|---|
| A light tenant whose accuracy had fallen got a sixth too much, for a whole second. | Each report faded the record only up to the one before, and such a tenant reports six times a second. | It fades up to the latest, unless that has more uses than arrivals. | Share error 17.2% to 9.5%, at 8.3 Gb/s on 16 cores. |
| Hundreds of tenants got two thirds of their due. | Nodes had found limits that no path had. A node took its own prefetches' lag as the witness for a queue. | They count only if they waited longer on the path than at the server. | 11.9% to 6.8% at 25 Gb/s on 32 cores, and no node was limited. |
| On busy cores, nodes still limited themselves: 75% off. | A round trip includes the waits for three threads. | Each frame has its sender's time. The receiver takes off all the time since it last found the socket empty (`SocketLag`). | Nothing on idle cores. One run on busy ones gave 9.6%. |
| After a throttle the link stayed slow for up to half a second. | A hold lasts in proportion to the noise, and the threads' lateness made that 76 to 117 µs. | An echo's answer is dated in the same way. The noise fell to 8 µs, and holds to 40 ms. | Link 84% to 93% on 32 cores. |
| A slow hop was overfilled again after each pause, a dozen times. | The reads of the other scheduler were dropped from a bucket deeper than the wire's burst. | They count. | Too little to see in p99, below. |

A real token bucket that dips to a third for 0.4 s in every 1.2 gave p99 ratios of 2.61 and 2.12 while late echoes were only excused. With dated echoes it gave 1.10, 1.11 and 1.12.
The old code had passed once, at 1.16, with the link 53% full after a dip. It is now 59 to 83%.

## Smaller changes, over many seeds

Several tests on simulated paths pass at their seed and fail at others, so I judged these by how many seeds break.

| change | measure | before | after |
|---|---|---|---|
| A peer that has not been prompt for 100 ms is not asked in doubt. | Link under 97.5% beside a dead peer | 9 of 16 | 2 |
| On a narrow path a hold lasts 1.1 s. | p99 after a drop; on a hop that was always slow | 13 of 192; 11 of 96 | 7; 4 |
| There two late samples end a try. | The same | 7; 4 | 4; 4 |
| The way out is never further from idle than the round trip, which follows the clocks' drift. | Link under 80% after dips on a noisy path | 12 of 12 | 9 |
| On a long path, one late echo makes the server ask another peer. | Echoes under a false limit while shards move, one seed | 22% | 10% |

The second to fourth rows were measured with the early witness below, which is gone.

## Tried and dropped

| option | result |
|---|---|
| Asking for a witness at the first long lag | No gain alone (7 of 48 seeds for 5). While shards moved, prefetches fell to a fifth. |
| Shorter holds on noisy paths, in several forms | The link after dips rose to 81% at best, and a narrow path broke p99. |
| Forgetting the guess at a new peer's idle path once any echo is prompt | Shares were 12% off on a long, fast path, and the real drill still broke. |
| Asking another peer at the first late echo on short paths too | A recovery was followed too slowly. |
| A fourth bulk thread in the server | With 900 tenants at 25 Gb/s the link is 91 to 94% full, for 84 to 89%. But in the one run with it, `shrink --case kill` and `flood --case demand` broke at 12.5 Gb/s. I could not tell that from the host, which withheld up to a quarter of a core. |
| Letting a late sender catch up on 16 µs of the wire, for 6 | 91% in one run. I did not measure what it costs reads. |

## The drills

    tools/repeat_drills.py --slowdown 1 [--cases path:slow] [--take-cores]

All runs of the last two builds that were timed, on an idle 32-core EPYC VM. **Their servers had four bulk threads**, where three are the default. The earlier had the early witness
and lacked the mend of the bucket, and both lacked the rule for long paths. Times are the worst reader's p99.9 and longest read, in ms.

| case | 25 Gb/s: p99 ratio | share error | link | times | with a core taken for 3 ms in 15 | 8 cores, 1.25 Gb/s |
|---|---|---|---|---|---|---|
| `flood plain` | 1.12 | | 95% | 0.17, 0.32 | **2.28** (control 2.75) | 1.09 |
| `flood split`; `reconnect` | 1.13; 1.20 | | 95; 93% | 0.16, 0.26; 0.18, 0.83 | | |
| `flood demand`, at 12.5 Gb/s | **13.2** | | 93% | 5.5, 9.3 | | |
| `share 2`; `30` | | 0.5; 1.6% | 95% | | | 1.8% with 30 |
| `share 900` | | 6.7, 7.3% | 91% | | 6.4% | 6.5% |
| `shrink throttle` | 1.34, 1.21 | 0% | 93, 92% | 0.33, 1.2 | 1.46 (1.31) | 1.09 |
| `shrink kill`, at 12.5 Gb/s | 1.48 | 0.2% | **76%** | 43, 48 | | |
| `path healthy` | 1.26 | 1.1% | 91% | 0.32, 1.3 | | 1.05 |
| `path slow` | **2.45, 2.48** | 3.7% | 97% | 3.7, 6.3 | | 1.18 |
| `path drops` | 1.29, 1.37 | 1.2% | 97% | 3.5, 6.3 | | |
| `incast one-server` | 0.69 | | 81% | 1.7, 5.7 | | 1.02 |
| `incast one-node` | 1.01 | | 69% | 0.41, 0.54 | **1.59** (0.52) | 1.05 |

## What is still wrong

- **`path slow`.** Runs of a third of the length gave 1.8 to 15, and 3.4 to 4.7 with undated echoes. In the traced runs most late reads were in the first 200 ms, when the noise of loading the data
  was still remembered. I expected the mend of the bucket to end that. It didn't, and I have no trace from after it. With dated echoes a try also overshot now and then, for about 10 ms.
- **Single reads can't fill 25 Gb/s.** With three bulk threads `flood demand` gave 13.5 with the link 65% full, and `shrink kill` 1.67 with 60%. The bystanders' median rose fourfold, so they seem to queue for the
  server's threads, where no scheduler orders them. A third thread for them did not help.
- **With cores taken**, a read's three threads are away 1.9% of the time, so p99 lies among those stalls with or without prefetching. The controls show that such short runs decide nothing.
- **A hundred scanning jobs** take in 19 Gb/s, of which 2 are prefetched. The agent's two threads each spin for its lock for a third of the time, while the other caches missed blocks. Only dividing that lock would mend it.
