# Why the promises still broke with one controller

[one-controller.md](one-controller.md) held in all 64 simulated cases and broke on real processes. So I stamped seven stages of each
probe's read, from when it was due to when the program saw it, and logged every sample of both controllers. The stamps were not committed.
"Before" is 231fb60.

## What the traces showed

| failure | cause | mend |
|---|---|---|
| Emulated slow path, p99 1.6 to 2.1 | One event. Reads waited 25 to 34 ms on the wire for 60 to 80 ms, which is 1% of the run. Each answer opened the window again, and the pause was cut to a sample's early lag. | A full window stays shut while lag grows, and it counts bytes, so no burst passes it (95db759). |
| The same, "slow from the start" | The slow start never ran. A real server's first echoes come while it is loaded, before any hop is slow. On loopback a cold first answer set it off for nothing. | It is gone. |
| 90% of a capped path | Four samples gave 0.091 for 0.098, and each try ended in 5 ms of refilling that a noisy path has no use for. | Each later sample of the queue replaces the verdict. The refill is whole only where a block shows above the noise. |
| A capped path between machines, p99 1.35 to 1.62 | No event: the median rose. Bursts as deep as the tolerance stood in the hop, and passed for noise, which deepened them. | A third of the depth (70b87fb). |
| One-node incast, 1.5 to 2 | 294 of the p99's 402 µs were on the way back. Four servers answered together after a stall, and a pace of 98.5% drains that in 30 ms. | A node that takes in all that its link can carry, and sees lag in every answer for a round trip, pays half of it back. |
| One-server incast, reads of 0.3 to 11 s | With over eight reads out, the bystander's became a batch, and lay in the server's bulk socket behind 100 to 600 KB of prefetch requests. Their promotions had overtaken them, and each request then scanned a list of all those, under the lock. | In part: a hash set (1620657), and bulk threads keep the lock for 3 µs. The longest read is now 17 to 64 ms. I found the scan by reading, and did not time it. |
| Nodes cut to a quarter on healthy paths, and paused for 80 ms | Lag that a server's queue excused was recorded as 0, so the tolerance stayed at 6 µs. And a backlog was a stall only if it cleared faster than the *limit*, which a node at a fifth of its link never does. | All lag teaches the noise. A stall clears faster than it filled. |
| A scan at 67% of its link, or 45% | A late prefetch older than one miss got a second copy, and a scan has too few misses to learn their time: 40% of blocks came twice. Those, and turns of 32 blocks, queued at the node, so each server took its quarter of the traffic for its rate. | Two misses, and a copy that comes too late lengthens the estimate. A turn is half a burst, or 50 µs. |
| A 15% tenant came back from a rest at 1.4 times its share | Its last uses were reported with its next request, after its record had faded to 16 blocks. | A report fades the record only up to the one before. |
| A light tenant 13% short in its first second | It began 10 ms before the others, took a whole burst as its turn, and then paid for that at its share. | A heavier newcomer shortens others' leads. |
| The kill case never settles | The server's threads, and no limit: its controller stayed at the ceiling while demand, rebuild and prefetch came to 76 to 80% of 25 Gb/s. | None. |

## Each by itself

| change | measure | without | with |
|---|---|---|---|
| The window stays shut | Reads over 1.5 × p99 after a drop, `LongAndNoisy`, mean of 12 seeds | 0.66% | 0.46% |
| The node pays lag back | p99 ratio, four servers to a node: `ShortAndNoisy`, `RackAndNoisy`, `Narrow` | 2.07, 1.84, 2.06 | 1.13, 1.17, 1.13 |
| | Its link, `ShortAndNoisy` | 98% | 93% |
| Single blocks on a capped path | p99 ratio, separate machines | 1.62, 1.35 | 1.46 |
| And a third of the depth | The same, at 90 to 95% of the path either way | | 1.09, 1.18 |
| Fewer second copies | A simulated scan of 60,000 blocks at 0.3 Gb/s and 2.6 ms, for which the link needs 6.6 s | 13.9 s | 6.79 s |
| And short turns | Its p99 | 1.8 ms | 0.9 ms |
| A job's window stops growing on a slow path | Seeds of 12 in which a slow node's p99 broke | 3 | 0 |
| Longer holds on a path with no stalls | Breaks in `AHiddenTokenBucketIsFollowedDownAndUp` with even jitter, 12 seeds | 4 | 1 |

## Tried and dropped

These were switches of a few lines, and were not committed.

| option | result |
|---|---|
| The window stays shut on short paths too | It holds three batches there, too few to show a rate, so it shut again and again: p99 up to 6.9 on `Narrow`. |
| It stays shut only once the demand lane agrees | No better than never. |
| A window with no room for the last batch | Fewer late reads after a drop (0.31% for 0.39), but 94% of a healthy cable, and 1.9 on a narrow one. |
| The node drains in proportion to its lag, every 250 µs | 1.8 to 1.95 on `ShortAndNoisy`. A stall's queue needs an answer within a round trip. |
| A queue must slow both halves of its samples | It ended the worst false rates, and made 0.50% of reads late after a real drop, for 0.38. |
| A try can't lower the rate below the hold | A real drop during a try was then missed: 1.86. |
| Shallower bursts on a healthy path | 0.98 and 0.97 against 1.06 and 1.04 on separate machines, within the noise. |

## Wrong guesses

- That a thread at nice -20 starved the bulk thread. 350 ms is just what the weights would give. No thread had waited 70 ms for a core.
- That a token bucket's burst would soften a drop. Its prompt answers open the window, so the queue is three windows less a round trip, whatever the burst.
  It can't be under two round trips, and is now about four.
- That shares were 168% off. The machines' clocks had drifted 137 ms apart, so one rival began alone.
- That I had made the full-rate path drill fifty times worse. The old code gave 18 to 185 in three runs of four on the same machine. In the one trace, the slow reads
  were in the first 0.65 s, so I suspect the first touch of the caches. But on a quiet machine the old code gave 1.49 and 1.55, which left it open. Three alternating pairs on a quiet machine then
  gave 853, 1.80 and 1.66 for 231fb60, and 1.54, 1.76 and 1.57 for 0c029bc. So it is no regression, and the stall is still untraced.
- The rig gave job 0 the link that means "none", so a dead peer was never asked. With that mended, the dead peer's test failed.

## Left open

- Shares broke in 7 of 10 runs on separate machines. The lightest tenant is 12 to 15% off on a slow path, against its nominal accuracy. Once it stayed at the
  accuracy floor for 0.6 s, and twice the heaviest got 60 to 80% for up to a second, as if its node had cut itself. Those runs had no trace.
- One unlucky try on a noisy path can bring a hold of 3 s, and a recovery is then found that late.
- A try on a narrow path makes 0.4% of reads late and the first queue 0.2%, beside 0.25% that are late anyway. So short runs break now and then.
- A late witness may be a late thread. A thread that knows it was held up could decline to answer. That was not built.
- Requests that wait at a server can't be called back when a *node's* hop slows, so up to 30 ms of them queue there.
- A probe with over eight reads out is a batch, and a stall of 1 ms at 25 Gb/s moves it to the slower lane.
- `Tunnel`'s restored bounds hold at the tests' seed. In half of twelve others, use beside dead peers was 96.9 to 97.4%, for 97.5.
- Asking for a witness at the first late sample cut p99.9 after a drop from 127 to 22 times, and moved two tests over their bounds.
