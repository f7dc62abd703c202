# A batch is demand in the threads too

## The problem

With a link full of rivals' prefetches, the main job's batches had 1.9 to 2.4 times their p99 without prefetching, though the scheduler puts
a batch first and the simulator, which then had no processors, gave 1.01. Batches and prefetches share the bulk lane's connection and threads.

The first guess was the agent's lock, and a redesign to check and cache pieces outside it was drawn up. Time stamps at each stage of the slowest 2% of
batches showed something else. Microseconds, on 20 cores of a busy EPYC 9005 VM, with one sampler, one hash join and three rivals:

| stage | no prefetching | link full |
|---|---|---|
| from the agent's send to the server's reading of the request | 90 to 130 | 430 to 610 |
| in the server's scheduler | 10 to 60 | 20 to 60 |
| from the server's answer to the agent's reading of it | 70 to 100 | 140 to 650; up to 2,300 when the agent fell behind |

Both waits were in sockets, where no scheduler sees them. Timing every step of a thread that took over 120 µs named the two causes.

## What was changed

| step | commit | what it gained by itself |
|---|---|---|
| A bulk thread takes in what is at hand for up to 15 µs before it sends | 54de08f | A server had sent after every request, so ten requests took 190 µs. Such long turns fell from 7,491 to 3,242 in ten seconds. |
| Answers to hints wait in the agent, each job's in turn | 54de08f | A flooder of rows kept the thread 70% busy, and its backlog stood in the socket. The way back fell to 85 to 100 µs. |
| They are cached on the thread that asked | af979b2 | See below. |
| They rest while another thread has a batch's answers | 3df710a | Not measured alone. Without it the two take the lock in turns, 15 µs against 4. |
| A neighbour that only prefetches doesn't pace batches | 0ab7e35 | Found in the simulator: 476 to 361 µs on four servers, where no prefetching gives 359. |
| A thick batch's requests go on the demand lane | 3a09186 | The way out went from 149 µs at the median and 712 at p99 to 49 and 131. |

The main job with its rivals, on an idle 32-core VM at 20 µs. Ratios of p99, four runs pooled:

| commit | batches of 640 | of 1,024 | of 3,200 | hash join | probes |
|---|---|---|---|---|---|
| 6c723c3, one run by the old method | 2.42 | 1.88 | 1.96 | 1.87 | 2.86 |
| 44e1d17: the first two steps and the neighbour's | 1.74 | 1.50 | 1.47 | 1.13 | 1.34 |
| dc7507d: all, with the link's new controller | 1.13 | 0.99 | 0.91 | 1.17 | 0.96 |

At 5 µs dc7507d gave 1.45 for batches of 640, and **3.90** for a probe. Most of that was one run in which the probes stalled for up to 26 ms. All 32 cores poll in this
scenario, so any other thread that wakes takes one for a time slice. We took that for the cause. But with two cores freed (0c029bc), one run at 5 µs still had 25,
and 20 µs pooled to 1.67. So it is open. Without the rivals, all three delays pooled to 1.12 or less. On a machine that others were using, the same runs gave 1.2 to 222, with controls of 0.45 to 2.4. In one pair of runs on the busy VM, the demand lane's
extra requests cost single reads about 7% of their p99.

## Where hinted rows are cached

A uniform hinted job, in ns a row, with 200 of compute. All-local takes 232.

| the answers are cached by | idle 32-core VM | busy VM |
|---|---|---|
| the one receiving thread, as they come | 466 | 480 |
| each of two receiving threads, between its reads (54de08f, 53e76f3) | **854** | 495 to 713 |
| the thread that asked | 473 | 390 to 460 |

The second was meant only to reorder. But a job's tables then went round three cores under one lock, and a cache line takes 125 to 360 ns between
these machines' cores: appending to one queue cost 67 ns. Blocks had taught the same ([agent-data-path.md](agent-data-path.md)), and we had to learn it again.

## A trainer waited for the next batch's hints

A trainer hints batch n + 2, gathers batch n, and writes it. Its gathers took 6.3 to 8.7 ms, and 19 to 31 from Python, against 4.6 with no hints.
It misses its popular rows, since it has just written them. Those are also in every message of the newest hints, so it joined them all and waited for that whole
batch. A batch now joins a message only if it wants half of it (3df710a), which alone gave 5.9 to 7.3. Its requests are then made on the thread that has
the job's tables (2004c0e), which gave 4.2.

## Not built

- **A third connection for batches.** It would part them from prefetches in the sockets at both ends, for half as many sockets again: 144,000 at 400 nodes. A busy
  thread would still come to it late.
- **Batches wholly on the demand lane.** A node's demand thread would spend 60 µs on each, and every single read's p99 would rise by about a third, with
  prefetching off too. The ratio would look better for the wrong reason.

## The method had two faults

A cluster's first run is slow, and was the first pair's baseline. And the slowest job sets a run's length: without prefetching that was 10 s, of which the other
jobs ran for 3, so the probes' baseline was mostly an idle cluster. `--promises` now warms up, and these runs use `--stop-after`. Part of the fall from the
old figures is that, not the system: with the same method and the first two steps, the worst pooled ratio was 1.74.
