# Moving bags in place of rows

In the main job, training took 38 s against the parameter server's 9.5. That server is bound by its node's link of 4 Gb/s, and our own rows needed 9.2 s on the same link.
So no gain in CPU could win: fewer bytes had to cross. A step of 512 samples has 110,000 ids and 62,000 distinct rows, but only 13,312 bags.

Times here are of one program of the main job by itself, on hosts with their own cores and with no flooder, while the machine's other cores were overloaded. One binary varied by a sixth, so trust the bytes more.

## How few bytes there can be

One vector serves all of a bag's rows at one server, as their sum or as their gradient, and one serves all the uses of a row. So the least is a vertex cover of rows and such *groups*, which a matching gives exactly.
These are MB of vectors for one step, each way, worked out from the benchmark's ids with rows spread by extents.

| samples, servers | rows | all groups | the better of those for each table | our rule | the least |
|---|---|---|---|---|---|
| 512, 1 | 15.9 | 3.4 | 2.3 | 2.3 | 2.3 |
| 512, 4 | 15.9 | 6.9 | 5.6 | 5.3 | 5.2 |
| 512, 12 | 15.9 | 11.3 | 9.3 | 8.5 | 8.4 |
| 512, 32 | 15.9 | 15.8 | 12.8 | 11.7 | 11.7 |
| 2,048, 4 | 57.6 | 28.5 | 20.3 | 19.1 | 18.9 |
| 2,048, 32 | 57.6 | 63.4 | 46.2 | 42.5 | 42.3 |

Our rule takes two passes and no search: each row gives an equal share of one vector to each of its uses, and a group that gathers less than a whole one leaves its rows to go alone.
It is within 3% of the least, so a matching isn't worth its time. Always pooling would lose on 32 servers, which is why each call chooses.

## Gradients

Adagrad needs a row's whole gradient at once, and the longest table's bags take 128 KiB at each server, which is all that one write may carry. The designs that were weighed:

| design | why not, or why |
|---|---|
| Each write carries the vectors that it needs | A write of 116 rows, drawn in block order, shares hardly any. Grouping rows by bag instead fails for each row that is in two bags, and sends most blocks twice. |
| One long write for each table and server | It would need several turns on the link, and would mix all backups, so the scheduler's charge, the commits and the windows all change. |
| **The vectors go ahead, and writes stay short** | Chosen. The server keeps only each link's latest for each tenant, so nothing has to release them, and a refusal makes the agent send them again. |

The server expands a write as it arrives, in place of the copy that it made anyway. That costs 20 ns a row in its own function and perhaps as much in copies and checksums, and the stepper, the log, retries and backups know nothing of bags.
Expanding in the stepper would save those 40 ns of 2,180, but would tie the vectors' life to every write that waits. The agent counts the expanded bytes in its window, since they are what the server must hold.

A loan of the program's memory sends each block's head twice, which is 12 bytes beside a row's 20. So these short sections are copied, and only the vectors are lent.

In Python a gradient stays a bag's until something asks for its rows. Clipping and GradScaler ask, to measure them, but a factor is then applied to the bags, so those steps still move bags.
Sums over several passes and DDP's means go as rows. So do bags with weights, which would need 4 more bytes for each use.

## Sums

Teaching `Fetch` about sums would have put them through every retry, reroute and mending. Instead a sum is asked for once, and any row that isn't in a good one is handed to the ordinary path.
A server leaves out a row that is being written, rather than refusing its sum, since hot rows are being written much of the time and a sum has 25 rows.
Rows with more than 8 uses never go in sums, which takes most of those out beforehand.

The program never sees a summed row, so the server checks it against its sectors' sums. The sum's own checksum covers which rows are in it, so a lost gap can't pass.

For serving, the cache's door is asked before the fetch and not after it. A row that it wants comes alone and is cached. A sealed row goes to whichever copy has more of its bag.
Hits are added up where they lie, with no copy, and confirmed afterwards.

**My wrong guess** was that a hit seldom fails its confirmation, so the first version fetched all of a table's hits after a second failure. But a full cache moves its most read rows all the time,
and a request loses about a dozen to the other processes (reasoned from the sizes). Serving moved 3,188 MB, against 2,050 by rows. Now only the bags that lost a hit are looked up again.

## What each change gave

One run each, with seed 1. All have one build, with inline states, lean patches and the new rule for polling, and differ by a line of Python.

| training | seconds | the trainers' CPU seconds | MB in | MB out |
|---|---|---|---|---|
| Rows both ways, read uncached | 12.05 | 16.5 | 4,036 | 4,620 |
| Bags' gradients only | 10.44 | 15.4 | 4,037 | 1,928 |
| **Sums too** (two runs) | **8.58, 8.72** | 9.7, 9.9 | 1,474 | 1,946 |

| serving | seconds | its CPU seconds | MB in | p99, ms |
|---|---|---|---|---|
| Rows | 6.54 | 16.9 | 2,055 | 12.1 |
| **Sums, hits added in place, longest tables asked for first** | **5.71** | 15.2 | 1,625 | 11.4 |

Before the rule for polling changed, serving took 10.69 s with my wrong guess and 7.66 without. Asking for the longest tables first came with that rule, so I don't have its gain by itself.
Nor do I have that of uncached reads, which a trial on 0.4.0 put at a tenth. With the servers' earlier write path, training with bags took 11.3 and 13.1 s.

On 32 servers over loopback, at a quarter of the scale on 16 cores, three runs each and not alternated: training took 0.47 to 0.55 s against 0.49 to 0.79 by rows, and serving 1.00 to 1.06 against 1.27 to 1.36.
Serving's CPU seconds, with the daemons', rose from 8.5 to 8.9.

The parameter server could take both tricks. With sums its serving took about a quarter less in an [earlier trial](main-job.md#tricks-go-to-both-sides). Its training with bags was not tried, and would no longer be bound by its link.

## What stands in the way

**In the whole main job both programs are about twice as slow as alone.** One run at 83055d2d with seed 2027 gave 16.3 s for training against the parameter server's 10.2, and 9.6 for serving against 12.4.
So training has 1.6 times that server's time, and not 0.6. The servers' two cores then also carry the flooder and the other programs. The rest of this section is of each program alone.

**Training is bound by each server's one write thread.** The node now needs 3.9 s of its link and 2.5 s of its four cores. Of the 1,946 MB that go out, about 1,270 are vectors, and the rest are heads, lists and requests for sums.
But that thread is busy for 77% of the time, at 1,600 ns a row with some polling, of which 640 are in the kernel, while the server's second core is three quarters idle. Kept fully busy it would take 6.1 s, against the 5.7 that would be 0.6 of the parameter server's time.

I guessed first that the four trainers move in a convoy and leave the servers idle together. Samples in bins of 4 ms showed them well staggered. These gained nothing clear either, in one run each:

| | seconds |
|---|---|
| As it is: 1 MiB of writes under way for each thread, in sections of 32 KiB | 8.58, 8.72 |
| Up to 3 MiB under way | 8.66 |
| Sections of 96 KiB | 9.91 |
| Both | 8.34 |

The agent's one lock is no longer worth dividing. Its two threads for writes spend about 110 ns a row outside the kernel and the C library, polling included.

**Serving is bound by its own four cores and its round trips.** Of 13.8 CPU seconds in its profile, about 5 are the model and Python, 2.8 wait for the cache's index and rows in memory,
1.3 take rows into the cache, 0.6 number the ids, and 0.9 poll. The cores are 80% busy, since each process waits for its own request. Its bytes are 12% over the least that rows could take.

Next I would give servers a second write thread, shorten a row's 20 bytes of heads to about 8, and let a sum and its table's single rows share one message.

## How it is checked

The simulator's trainers take half of their steps by vectors, which differ from step to step, and read sums of rows that others are stepping. It catches four planted bugs within 30 seeds:
an uncached answer that is cached, a row left out of a sum and not read again, a refused hit that stays in its bag, and a step with the batch before's vectors.
It did **not** catch a sum that counts without its leases, in several minutes of seeds, so a scripted answer tests that rule and the sum's checksum. `spec/bag_gradients.pml` has the vectors' ids.

The fault test of steps, run again for this, found that a write which waited through its agent's restart went on using the old, unmapped channel. That came from the new rule for polling, and is mended.
