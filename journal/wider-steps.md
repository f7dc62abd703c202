# More of a step under way

**Problem.** Training was the main job's worst program, at 12.2 s against the parameter server's 9.7. A window of 3 MiB had [gained a sixth alone](serving-and-the-nodes-side.md#a-steps-batches), but was taken out:
a call must survive while 1 MiB crosses in each timeout, and each batch had one timeout from its own start.

**Training alone is now 15% faster, and 7% in the main job. Neither target is met:** it takes 1.2 times the parameter server's time and not 0.6, and a row's two copies cost the servers hardly less than before.

"Alone" is the main job's training on its hosts and links with no flooder, on 14 cores of a Xeon at 2.8 GHz whose other cores were compiling. Runs had 16 to 24 steps for each trainer, scaled to 60, and no check of their answers.

## What the servers waited for

Samples of each write thread in bins of 4 ms, beside the trainers' phases, showed two things. All four trainers ended each step within one bin, and every server then idled for 24 ms of 180. In between, a window of three batches often left one server or two with none.

The first came from sending the longest tables first. A trainer that lags by a round of batches then lags by a *short* round at the end, so every step shrinks the lag. With the shortest first, the four spread out evenly.

| alone, seconds, three runs each (a3791ea3) | 1 MiB | 3 MiB |
|---|---|---|
| Longest first | 9.5 to 10.1 | 9.3, twice, in another sitting where 1 MiB took 9.7 |
| Shortest first | 9.7 to 11.0 | 8.8 to 9.0 |
| Half of the servers each way | 9.7 to 9.9 | |
| **In the program's order** | 9.4 to 9.8 | **8.4 to 8.5** |

So neither change gains much by itself. These gained nothing beyond the noise: batches of 96 KiB, a window of 1.5 MiB, sections of 124 KiB, and write threads that work for 1 ms between looks at their sockets and send 128 KiB at a time.
A window beyond 3 MiB needs more slots in the job protocol, and was not tried again.

## Keeping the promise

| design | why not, or why |
|---|---|
| A window that grows with the measured rate | That is what was taken out. It can't foresee a path that slows suddenly. |
| The agent puts a deadline off while the call moves | A message already on its way has the old deadline, so its server refuses it. A slow path would carry those bytes twice. |
| The agent holds batches back, and starts their timeouts later | The wire still has 1 MiB. |
| Three timeouts for every call with 3 MiB | A dead server would then take three to be reported. |
| A claim of three timeouts | A snapshot would wait that long for a dead node, and time out. |
| **A batch asks for a timeout for each batch ahead of it, and the program gives up when the oldest takes more than one** | Chosen. The ring already says when the program stops waiting, and a write that is given up already ends within a lease. |

Two things had to hold besides.

**The oldest batch must end in time, though later ones share its path.** While its server takes it, each other server may take as many bytes. So a step goes to four servers at a time, in batches of up to 256 KiB, and `Window::may_queue` checks that sum.
It allows 1 MiB and one batch, which is what counting whole batches always needed. Longer batches fall back to the old window. Each step takes the servers in a new order.

**No server may apply a batch after its call's claim has lapsed,** or a snapshot could divide a call that then succeeds. A deadline used to lie within the claim. Now the agent renews its view of the claim while the batch's servers grant leases,
and withdraws the batch when the end of writes that it vouches for would pass it. `tests/sim/queued_batch_test.cpp` scripts that. The random fault simulator and the models don't yet make such batches.

With real daemons, three servers, a timeout of 3 s and links that suddenly slowed to 3 or 4 Mb/s, a step now succeeded where the narrow window failed. Both failed at 2 Mb/s, and on eight servers at up to 4 Mb/s, which was not traced.

## What it gains and costs

| | before | now |
|---|---|---|
| Alone, s | 9.4, 9.4, 10.0, 9.2 | 7.9, 8.4, 7.9, 8.0 |
| Eight servers, 4 ms round trips, no limit on links: s in steps | 2.6, 2.6, 2.8, 2.8 | 2.2, 2.2, 2.4, 2.4 |
| `serving_beside_training.py`: steps a second | 11.9 to 12.6 | 14.0 to 15.4 |
| The same: serving's p99, ms (10 to 13 alone) | 26, 26, 28, 26 | **33, 31, 33, 40** |

The main job, with seed 11 on 32 idle cores of an EPYC, alternating 1d2216a0 and ce68740e. In each side's second run the host withheld 23 and 38 core-seconds.

| | before | now |
|---|---|---|
| Training, s | 11.9, 14.3, 12.7 | 11.6, 13.6, 11.2 |
| Serving, s | 7.9, 9.6, 8.3 | **8.4, 10.9, 8.4** |
| Graph, s | 5.5, 5.4, 4.9 | 5.0, 5.7, 4.9 |
| Columnar, s | 7.9, 9.8, 8.3 | **8.3, 10.8, 8.3** |
| Servers' CPU seconds | 77, 89, 82 | 76, 84, 74 |
| The flood, Gb/s | 7.1, 6.8, 7.2 | **6.2, 5.5, 6.1** |
| The probe's p99, ms | 2.4, 4.2, 2.6 | **3.0, 4.6, 3.0** |
| MB that training received | 1,415 | 1,496 |

The servers' cores are full there, so what training gains comes partly from the others. The geometric mean of the undisturbed runs fell by only 2%. A step that fails may also take up to 0.75 s longer to say so, since the program ends it and not the agent.

## The servers' cost for a row

The write threads spend 69% in our code, 11% in the C library and 18% in the kernel. Waiting on prefetches is about 10%, copies 6.5%, stepping 5.6% and sectors' checksums 6%. No other function has 4%.

- **Kept:** a task gets its lists and buffers when a thread takes it, and spare buffers are kept by capacity. The C library's part fell from 11.3% to 9.5%. The whole gain, about 2%, is less than these runs can show.
- **Lost (2781b03f):** loading a later block's lines again under the lock. It took 2.1%, and saved about 1.4.
- **Not built:** choosing a block's form once in place of twice. Both choices together are 2%. The first can't stand for the second, since blocks may be put off, and a link may be replaced in between.

**My wrong guess** was that cold buffers and stalled stores made up a tenth or more. They were about 3%. A row passes through some forty small functions at each copy, and only a fused loop would halve that.

## What stands in the way

In the main job a server's one write thread now runs 62% of the time and waits 23% for a core, so no window can give more than a sixth. Its CPU seconds are the floor: about 8 s there.

**Serving beside trainers of its table is still open.** Holding writes once a backup has 32 KiB unanswered made training alone take 19 s against 14 to 15, on a machine that was overloaded then.
It would have to apply only while cached reads wait, count one table's bytes so that another tenant's load can't starve it, and grow with the round trip. That was not built.
