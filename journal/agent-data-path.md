# What a prefetched block costs the agent

**Problem.** Once the predictors worked, every well-predicted job ran at the same speed as the oracle, and the oracle
was slow: 160,000 to 280,000 blocks a second on a link that carries 763,000. The path, not the guess, set job time.

All figures are real processes on the 32-core EPYC VM, with 4 servers and 10 µs each way. The machine was busy, and
runs of one build differ by 10 to 15%, so smaller gains are not claimed.

## What the hardware charges

| | same core complex | another |
|---|---|---|
| a cache line there and back | 70 to 100 ns | 330 to 400 ns |
| handing over a 4 KB block | 0.2 to 0.6 µs | 2.1 to 2.6 µs |

A miss in L2 cost 130 to 250 ns, even with a working set of 2 MB when neighbours were busy, and huge pages barely changed
that. The 4 KB streams flush L2 all the time. The guest can't see or choose its core complexes.

## First design: one thread receives, stores and plans (to 5d51435)

In microseconds an access. `seq` reads 65,536 blocks round and round with 0.3 µs of work, under `auto`. `perm` reads a
fixed shuffle with 1 µs of work, under `oracle`.

| option | result | kept |
|---|---|---|
| Demand, bulk and planner threads behind one lock | seq 3.8 to 4.5, perm 3.9 to 5.2 | |
| Planner on the bulk thread; or one thread for everything | seq 3.9 to 4.4; 4.1 to 4.5. All within the noise | the latter, when cores are short |
| Non-temporal stores into the cache and the reader's buffer | the copy alone: 0.9 to 1.9 µs falls to 0.45 to 0.6 | yes |
| Erasing 8 victims at once, and prefetching eviction's tables | eviction's share of the profile: 0.7 µs falls to 0.4 | yes |
| A late reader watches the cache before it asks the agent | most late reads stop taking the lock | yes |
| Asking again, as demand, for a prefetch older than a miss | seq's demand p99: 117 to 146 µs falls to 75 to 117 (one run 152), for 4% more traffic | yes |
| Gathering a streaming job's requests for each server | perm 4.85, 4.60 to 3.95, 3.43; seq 3.96, 4.03 to 3.58, 3.66 | yes |
| The same with batches of 16 and waits to 200 µs | perm 4.44, seq 3.80 | no |
| Forcing depth to 256, with admission off | seq 3.0 to 3.3: the limit of this design | no: admission protects demand |

Three threads did the work of one, because all three touched the same tables, and each line that moved between them cost
what a trip to memory does.

## Finding the real limit

Profiles said where the cycles went, but not what a reader was waiting for. So I stamped every step of every thread with
the cycle counter, in a throwaway build, and followed single blocks. For `scan`, a prefetch took 237 µs from proposal to
arrival, and 142 of those were after the server had sent it: it sat in the agent's socket. The bulk thread was busy for 440
of the job's 610 ms: 107 receiving, 115 checking and storing, 94 sending requests and 116 planning. The demand thread was idle.

The same trace of a plain miss, 41 µs: 20 of delay, 17 in the kernel (sends of 5.8 and 7.5, receives of 1.7 and 2.0), and 4 in
fairfetch.

## Second design: split bytes from state (3d0c71f)

The cut that works is not between kinds of work, but between kinds of memory. A bulk thread touches only sockets and block
bytes: it checks a block and stores it in a spare page of the job's cache. One other thread touches only the tables, and
takes the page in exchange for a free one. All that crosses is one cache line a block.

A reply now names its job and key, 12 bytes, so that the bulk thread needs no table. A shared table of requests would have
kept the wire format, but a stale entry could then put one tenant's block in another's memory.

| ms, two runs, one job at a time | `scan` | `select` | `merge_join` | `ivf` |
|---|---|---|---|---|
| first design | 340, 378 | 478, 495 | 211, 241 | 605, 588 |
| tables on the demand thread (the default) | 313, 306 | 374, 381 | 191, 186 | 593, 573 |
| tables on a planner thread | 314, 311 | 387, 374 | 190, 188 | 571, 580 |
| the same, with two bulk threads | 289, 295 | 388, 365 | 188, 186 | 577, 583 |

`ivf` gains nothing: its runs are short, and it waits for round trips, not for the thread. A planner thread lets a miss be
sent and planned at once, which was worth 4 to 6% on eight mixed jobs in nine runs. Local clusters get one when cores allow.

Misses now wait behind planning, so that is cut into steps of about 3 µs. Steps four times as large, or half as large, made no
difference to job time. With 180 jobs on a node one step for each look at the rings was too few, and broke the 900-tenant drill.

## Three causes of slow misses that were not the path

- **The server's demand thread was asleep.** Good prefetching makes misses rarer than one in 2 ms, which is how long it spun.
  The slowest 3% of `scan`'s misses took 94 µs to reach the server in place of 20. It now spins while any thread of the daemon
  moves data, and the job's p99 fell from 147 to 84 µs. With prefetching off it never slept, so this alone broke the p99 ratio.
- **The kernel packed polling threads onto one core** while others idled. It hid on a busy machine, and appeared on an idle one,
  which I first took for a slower host. Eight jobs, four at a time, medians of nine runs: 532 ms and p99s of 147 to 731 µs;
  with a core claimed by each busy thread, 430 ms and 97 to 177 µs. With 4, 10 or 20 other busy programs on 20 cores, claiming
  was no worse than before. With 20 both were twenty times slower, and shorter time slices did not help.
- **A tenant with many reads in flight** filled both demand threads with its system calls. Beyond eight, its reads use the bulk lane.
  I feared that this would expose honest batches to a flooder. With the flood drill's probes reading 24 blocks at once, one run gave
  p99s of 223 and 225 µs on the bulk lane, and 232 and 217 on the demand lane.

## Smaller things

| option | result | kept |
|---|---|---|
| Ask the copy of a sealed block that is being asked anyway | scattered reads 5 to 10% faster on 4 servers; streams the same | yes |
| The writer stores its block past its caches | batched writes 182k to 189k/s rise to 183k to 215k; a write 2 µs faster | yes |
| Watch for 12 µs in place of 22 (tried 3, 10, 22 and 40) | the same job time, and 0 to 10 µs off the p99 | yes |
| Never gather requests | streams the same; scattered hints 20 to 45% slower | no |
| Stop gathering while the reader is stalled | nothing, though late blocks had waited 40 µs there | no |
| The reader warms its next block, by a chain that the agent keeps | 0 to 4%, for a new shared table. Under the first design, PageRank was 4 to 10% slower | no |
| Batched writes on the bulk lane | 173k to 192k/s fall to 131k to 168k: the bytes cross cores once more | no |
| A batch's blocks are left in the cache, not copied to the reader | batches 1 to 11% faster, for a new ticket state and a retry when the block has gone | no |
| A whole batch on the bulk lane; gathering its requests for 16 µs | nothing | no |
| Smaller first batches at the server; smaller reads at the agent; gathering only beyond 32 in flight | each within 3% on four jobs of short runs, over seven runs | no |
| Splicing single blocks; warming the block before the send; `send` for `sendmsg`; pausing in idle loops | each within 1 µs of a 40 µs miss, over nine runs | no |

## The limit

A miss is four system calls and little else, so only another transport would shorten it much. A bare UDP round trip is 2 to 4 µs
shorter than TCP's here, and would need its own retries, authentication and fragments. I did not build it. A write is two such round trips. Having the backup
answer the agent would save one hop in four, under 1% of the mean job, for a new proof.

## Wrong guesses

- That more threads would help, and then, when they didn't, that they couldn't.
- That depth was the limit. Raising it only moved the queue.
- That a promotion bounds a late read. It does only while the block is still at the server. Most late blocks had left.
- That a gain in a copy loop would survive in the system. Twice.
- That a scan's reads were blocks on the link. The cache keeps a fifth of a repeated scan, so the first figures were too high by that much.
