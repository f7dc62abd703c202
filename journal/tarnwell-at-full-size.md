# Tarnwell at full size

**Problem.** The rules of [tarnwell-rules.md](tarnwell-rules.md) had been judged only at a quarter of the size and a tenth of the length.

## What a run costs

| run, with `--promises` | machine | with prefetching | with its baseline |
|---|---|---|---|
| `--crowd 1.25 --length 0.6` | 32 idle cores | 142 s | 329 s, 144 minutes of CPU |
| A rack's loss, `--length 0.25` | The same | 60 s | 122 s |
| `--crowd 1.25` | Four threads of an overloaded machine | Stopped at 68%, after 79 minutes of CPU, with 18 GiB | |

[A whole run](#at-full-length) takes 753 s of 32 cores. The profile is flat, with no function over 3%: each of 520 hosts runs for 14 µs in turn, from cold caches.
I found nothing that would halve that. The two timed runs had `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`.

## Results

Simulated, at 258c2a11, one seed. No read was wrong or refused, and no write was lost.

| run | blocks used, millions a second | readers that break p99 | worst and median ratio | worst share |
|---|---|---|---|---|
| `--crowd 1.25 --length 0.6` | 49.9 | **14 of 381** | **2.19**, 1.10 | 0.35% |
| A rack's loss, `--length 0.25` | 37.4 | **1 of 245** | **1.61**, 0.99 | 0.59% |

| who broke | worst ratio | slow reads without prefetching | with it |
|---|---|---|---|
| 11 scans | 2.19 | 3,888 | 1,978 |
| One `select` | 1.93 | 239 | 180 |
| The smaller columnar tenants, pooled | 1.62 | 102,448 | 15,117 |
| One `search` | 1.51 | 200 | 118 |
| After the rack's loss: batches of 256 rows, pooled | 1.61 | 207 | **2,539** |

In the first run every broken reader has fewer slow reads with prefetching, and far fewer reads in all. The last row is a real loss. Trainers and the flooder's neighbours, which broke before, now hold.

A quarter of the size (`--length 0.2 --crowd 1.25 --seed 1`), at df345972, held all five promises: 12.2 million blocks a second, and a worst ratio of 1.41 among 78 readers. That was a probe, with 13 slow reads against 68, which waited at its node's link.
The median was 1.14. Graph jobs' slow reads there spent 25 to 40 µs before they were sent, probably waiting for a late prefetch.

## At full length

Simulated, `--crowd 1.25` at 12863cf5, one seed, with the same tunable. It used 48.8 million blocks a second while every job ran, and 70 million in its best 100 ms. None of 684 million reads was wrong or refused, no write was lost, and the worst share was 0.35% off.
**Ten of 465 readers broke p99**, and the median ratio was 1.24.

| who broke | ratios | p99 without and with prefetching, µs | slow reads without prefetching | with it |
|---|---|---|---|---|
| 4 scans | 1.54 to 1.61 | 87, 135 to 141 | 830 | 552 |
| 6 searches | 1.54 to 1.58 | 88, 136 to 140 | 640 | **1,064** |

Their slow reads spent 38 to 66 µs in a server's queue, and 24 to 41 before they were sent. The scans are numbers 1, 211, 226 and 241, which are again equal modulo 15.
Both the length and the code differ from the runs above, so why the worst ratio fell and the median rose is not known. The next section is about those earlier runs.

## Where they wait

The worst readers' slow reads spend 210 to 250 µs in a server's queue for demand, and under 10 at any other thread or link.

**I first blamed the incast,** since 375 nodes need 245 µs of two links for one block. But the scans and joins alone, at full size, have only 9 slow reads each, and the broken scans have about 180.
Seven of the eleven have the same number modulo 15, which is the count of groups. So the likely cause is a hot group.

Eight servers at 2.4 times Tarnwell's mean load show the same waits, in two minutes of one core: the scenario with 54 servers, no rivals and a quarter of the haystack, at `--size 0.15 --length 0.15 --crowd 1.1`.
I suspected that nodes which all leave a busy copy at once overload its partner.

| choice of copy | worst ratio | its slow reads, without and with prefetching |
|---|---|---|
| **All nodes leave the fuller copy, as they do** | 1.31 | 3,389, 1,822 |
| Half of them go to each, once either is full | 2.59 | 3,786, 14,764 |
| Half of them go to each, always | 2.53 | 3,974, 13,874 |

So leaving is what keeps such a group within the promise, and it stays. A run in which a quarter of the nodes leave did not finish.

**The queue is for threads.** With four threads for single reads in place of two, that reader's p99 fell from 154 µs to 112, and its p99.9 from 294 to 144. The baseline fell as much, so the ratio stayed at 1.33, but waits of 250 µs were gone.
I did not make that the default. A third thread [did not help a real server](late-threads.md), and a gain in the model alone would prove nothing. The next step is to measure real threads for single reads on 8 cores, and to charge the simulator what they cost.

## Known issues that I looked at and left

- **A newcomer's first blocks.** Charging it afterwards for what it got on trust would starve it for a third of a second, and so break a later window. Starting it at the floor wrongs an accurate one instead. On paper.
- **A long stall.** Keeping a heavy tenant's share for longer than 100 ms means an idle link for as long after each node's death.
- **`flood eight`** gave 1.66 on 32 idle cores. The medians rise by 30 to 45 µs too, on a node without the flooder as well, so its reads probably queue for the server's two threads. Not traced.
