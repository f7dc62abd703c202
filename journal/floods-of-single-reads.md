# Floods of single reads on the couriers' path

**Problem.** Once single reads and batches had threads of their own, `drill flood --case demand` gave p99 ratios of 5.6 and more, where it had held with 1.2. `shrink --case kill` broke too.

A throwaway build noted the time at seven points of each probe's read, and sampled how long each thread waited for a core. Figures are from idle 32-core EPYC VMs, one run each unless more are given.

## Two causes

Nearly all the extra time lay between the courier's send and the server's taking of the request: 147 µs at the median, against 25 with no flood.

1. **The flooder never left the threads for single reads.** A courier sent on as a batch what came beyond eight blocks, but counted only its own. Each that ended made room for another.
   It now also counts those that it has passed on, by looking at their parcels, so the couriers still share no state.
2. **The server's five threads for batches waited for a core a quarter of the time**, since they were woken onto polling threads. They share a lock with single reads, whose slowest waited 1 to 3 ms at that point.
   I infer that a holder had lost its core, and did not trace the lock itself.

| `flood --case demand --slowdown 1 --length 0.3` | median beside the flooder, µs | p99 ratio | link |
|---|---|---|---|
| before | 237 | 11.0 | 66% |
| reads that were passed on count | 89 | 10.4 | 56% |
| that, and only one batch thread wakes for due work | 90 | 7.6 | 54% |
| that, and five batch threads claim cores | 161, 89 | 5.8, 1.9 | 76, 66% |
| that, and three claim cores | 82 | 1.46 | 59% |
| with the two changes below: three keep off claimed cores | 76 | 2.1 | 44% |
| five do, and so do the couriers of batches, which poll | 81 | 5.4 | 56% |
| three do, those couriers sleep, and single reads have a third thread | 69 | 1.38 | 48% |

Claims ran out: in one run a server's thread for single reads got none, and in `kill` at half the rate they gave 11.5. So the server's batch threads claim nothing and keep off claimed cores,
and a courier of batches claims only while a quarter of the cores stay free. A third thread for single reads gave 11.8 in `kill`, whose two servers then leave four cores free, and was not kept.

## Two changes that gained little

I took the idle link for the cost of one send a block, and made a tenant's turn gather its reads for one node. The link stayed at 57%. A profile then showed nearly 4 µs for each one-block message, with no function above a tenth.
**So such reads still can't fill 25 Gb/s**, and the drill slows itself three times. There the ratio is 1.23, and 1.30 without the gathering.
A reader with over sixteen parcels under way now posts to the courier of batches itself. That frees a core on each node that only floods, and without it the ratio was 1.28. Both differences are within the noise.

## A slow hop

In `path --case slow --slowdown 1`, 1,200 late reads break the promise. Finding the hop makes about 280. Most others come from holds a little too fast, in which a queue of 100 µs stands for 10 to 45 ms, and from tries that overshoot.

| | p99 ratio | link | simulated paths |
|---|---|---|---|
| before | 1.38; earlier 2.45, 2.48 | 97% | |
| holding at 93% of the hop, for 96.5 | 1.44 | 94% | 11 tests fail |
| that, and a try's progress is timed by arrivals | 1.21 | 94% | with that timing alone, a recovery is 73% full |
| **a try's progress leaves out the hop's queue** | **1.63**, 1.34, 1.34 | 96 to 98% | the worst recovery of six seeds is 84% full, for 94 |

In the traced run no overshoot then exceeded 1.1 ms, where one had reached 4. So few runs show no gain in the ratio, and **the standing queues remain**.

## Packet headers

Set to a real token bucket's rate of 1 Gb/s, servers overfilled it by their packets' headers and then treated it as a slow hop. They now count 90 bytes a packet.
In two runs each on a busy machine no server then found a limit, and the worst share error was 13 and 10%, against 48 and 27%. Nodes don't count headers.

## The drills afterwards

| case | Gb/s | p99 ratio | link | p99.9, longest read, ms |
|---|---|---|---|---|
| `flood demand`, default | 8.3 | 1.26, 1.28 | 97% | 0.63, 1.3 |
| `flood plain` | 25 | 1.12 | 92% | 0.17, 0.62 |
| `shrink kill`, default; traced | 12.5 | 1.43 (control 1.67); **1.76** | 97; 95% | 0.49, 1.0 in the first |
| `shrink kill` | 8.3 | 1.07 | 97% | |
| `share 900`; before these changes | 25 | shares within 7.1; 6.9% | **84**; 92% | |

At 25 Gb/s `kill` has over 35 busy threads, and no variant filled more than 54% of the link. The runs of `incast`, and those with `--take-cores`, showed nothing, since the host withheld 1.4 to 13 cores.
