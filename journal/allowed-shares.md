# Shares and idle links in the main job

**Problem.** Beside a backlogged flooder the servers' links were 48 to 54% full, and its two tenants' shares were 22 to 76% off. The suspects were the pacer's depth, and a flooder short of cores.

## The trace

A throwaway build (c0dd59dc) charged each idle moment of a server's wire to what held the prefetches back, and printed each tenant's queue every 100 ms. With serving and the flooder on 20 cores:

| part of the time | why the wire was idle |
|---|---|
| 20 to 45% | A turn was due, and the thread came late. |
| 5 to 30% | Every tenant was resting, since its node's allowance was used up. |
| under 5% | The echoes' window, pauses, absences, and empty queues. |

Both tenants had hundreds of blocks waiting nearly all the time, and still got 1 to 1.3 where 1 to 2 was due. So **the flooder was not short of cores. The allowances ignored weights**, in two ways.

- A tenant had one queue for all its nodes, of which 64 blocks were searched. The requests of the node with the least allowance gathered at the front, and the tenant rested though its other nodes had room.
- A resting tenant waited until its node had room for several blocks. One that was not resting took that room block by block, as soon as there was any.

## The mend

A tenant has a queue for each node, and the oldest that may send goes next. A node that has used its allowance up rests for all tenants alike, so they meet again in the fair queue. A tenant that rested keeps its credit there.

| whole main job, 32 idle cores, one run each | worst share error | links full | flood, Gb/s | probe's p99, ms |
|---|---|---|---|---|
| 065af5cb, with [sleeping threads](one-polling-rule.md) | 10% | 54% | 2.3 | 2.19 |
| With the mend, and [Tarnwell's two rules](tarnwell-rules.md) | **2%** | 57% | 2.9 | 2.11 |
| And a late sender catches up on the path's noise, up to 64 KiB, for the wire and for each allowance | 3% | 60% | 3.6 | 2.28 |

The programs' times were the same in all three, to 6%. With polling threads and serving alone, on a busy machine, the mend took links from 60% to 84%, and the share error from 52% to 19%.
I never saw the 700 ms without prefetches, and did not look for it in the traces of the whole job.

**Catching up was not kept.** It made a third fewer sends, but the thread was as late as before, and `AHopIsFollowedDownAndUpWhateverItsBurst` failed on one path. Twice the depth gained nothing with the flooder alone: 77% against 80%.

## What stands in the way

In the second run the wire was idle for 27% of the time because the thread came late, and only 0.3% was in delays of over a millisecond. It took a turn every 97 µs, and sent 3.4 blocks of prefetches in each send.
A server's two cores are full, so links of 90% need less CPU for each byte, or a burst of well over 64 KiB ahead of reads.

Another 10% was lost to the pacer and the window. Servers still had a limit in 23% of the looks, against 45% without the mend, and some were as low as 1.1 Gb/s.
An echo is timed from its pick, so a thread that loses its core before the send delays every peer alike, as a slow hop does. That is a guess, which timing echoes from their send would test.
