# Serving, and the node's side of training

In 0.6.0's main job training took 15.4 s and serving 8.4, and the servers' two cores were the scarce thing. This page is about what a node sends them, and when. [prepared-writes.md](prepared-writes.md) is about what they do with it.

**How it was measured.** A scratch script ran one program on the main job's hosts, links and data, with no flooder and without checking answers. Most runs lasted 2 s, and are scaled here to the job's 240 steps or 8,000 requests.
Its hosts had their own cores, but the machine's other cores were overloaded, and one binary's serving took from 5.5 to 6.1 s in one sitting. So trust the counts, and no difference in time of under a tenth. Each figure is one run, unless two are given.

## Where the servers' time for reads goes

With both programs running, the thread for batches took 17.2 s on four servers. Of those, 9.9 were in the kernel, 2.5 waited for memory, and about 2 checked and added rows. So messages came first.

A request made 13 answer packets. Its sums and its single rows left some tens of microseconds apart, and each further 128 KiB of misses left by itself.

| option | why, or why not |
|---|---|
| One Gather with both sums and rows | It changes the wire, and joins two ways of retrying. |
| **Lay all parcels in the tray, and then tell the courier** | Chosen. A server's parcels then share a send and a wake-up, with no change of protocol. |
| **Send again only once there is as much as has been sent** | Chosen. The longest table's misses still travel while the others are looked up. |

A request now makes 5.8 sends. But answers fell only from 105,000 packets to 79,000, since the server's pacer cut them into 27 KB. That was changed afterwards with the link's long sends, and not measured again by itself.
The thread's CPU for serving fell from 8.0 s to 5.9, in different sittings.

**Waiting for memory is near its floor.** A loop that reads random rows of 256 bytes from 512 MB takes 15 to 20 ns a row here, and hardly any of that overlaps with other work. A server needs three such pages for a row, and took about 68 ns.
Working the addresses out first, and then prefetching them in a tight loop, saved 12 to 18% of that, and a fifth of the row cache's search. Loading a further group ahead gained nothing that I could measure, and stayed because rows and sums now share one loop.
Numbering ids takes 4.7 ns each in a loop. Three passes in place of one, or a sparser table, gave 4.2 to 5.7.

## The door, for rows that can be summed

Half of serving's bytes were rows on their way into the cache. A miss inside a sum costs about 0.45 of a vector. Taking the row in costs a whole one, and the four rows or more that its eviction moves.
A model of the cache, on the benchmark's ids, gave these:

| a full cache takes a row | misses, M | taken in, M | moved, M | MB |
|---|---|---|---|---|
| As for any read | 8.3 | 2.5 | 10.6 | 1,522 |
| The same, but never all of a table's | 8.3 | 1.3 | 8.5 | 1,385 |
| If it comes back within an eighth of the cache | 8.5 | 0.6 | 5.9 | 1,290 |
| **At its third miss** | 8.2 | 0.7 | 7.1 | 1,290 |
| At its fourth | 8.5 | 0.4 | 6.0 | 1,256 |

With the door still opening when 40% of a table's misses come back soon, the third miss also saved 8 to 19% with Zipf exponents of 0.6 and 1.1, a run three times as long, popularity that shifts, and a uniform set a little larger than the cache.
**It loses 24% on a uniform working set that just fits and keeps moving,** and a new set of half the cache costs 2.9 misses a row where other reads pay under 1.5.

The real gain is less than the model's: 1,547 MB became 1,459, and the time stayed at 5.7 to 5.8 s. Evicting while the lookup waits came with it, and shows no gain of its own.

**What stands in serving's way** is its node. A process's 5.5 s are 3.8 on a core, of which about 1.6 are the model and Python, 1.0 in line for a core and 0.7 asleep. Spinning through every wait gave 5.6 s, never spinning 6.3, and pinning each process 5.8.
The agent takes 0.5 of the four cores, and the node's link is busy for 3 s. The cache's search, the hits' sums and their confirmation take 3.2 CPU seconds, or 40 ns an id, against about 25 for their cache lines alone.

## A step's batches

A step made a batch for each table and server, about 90, with 1 MiB under way. Each batch woke its server and three backups. Tables now share a server's batch up to 256 KiB, and a table of single ids goes along as lists of one vector, so the wire didn't change.
For a while (940eb794) a thread also kept 3 MiB under way, once its writes had shown that those would queue for under a 32nd of their timeout. The next table has that window.

| | seconds | servers' packets | the agent's two write threads, CPU s |
|---|---|---|---|
| 0.6.0 | 10.8 | 485,000 | 8.1 |
| Shared batches, sections of 64 KiB, 3 MiB, an extent routed once | 10.2 | 412,000 | 5.8 |
| With the servers' write threads too (three runs) | 6.8 to 7.3 | 279,000 to 339,000 | 4.7 to 5.2 |

The window by itself, in one binary (16b9d12f) that has the write threads:

| seconds | **1 MiB** | 3 MiB | 7.5 MiB |
|---|---|---|---|
| Four servers, twice | 7.9, 7.8 | 6.6, 6.6 | 6.5, 6.7 |
| With a round trip of 2 ms | 8.4 | 7.3 | 6.9 |
| 32 servers on 12 shared cores | 10.7 | 8.2 | 7.5 |
| 2,048 samples a step, links not limited | 17.4 | 15.1 | 14.7 |
| Serving's p99 beside them, ms | 39 | 39 | 54 |

7.5 MiB (141722d8) lost for the last line, and for its memory. **3 MiB was taken out again for a promise:** a long call may take any time as long as 1 MiB crosses in each timeout.
But each batch has its own timeout from its start, so a fast path that suddenly slows to between 1 and 3 MiB a timeout would have failed the call.
To have the wider window back, the agent must put a batch's deadline off while earlier batches of its call end. That touches the claims of calls. [wider-steps.md](wider-steps.md) has what was built later.

### The timeline

This is with 3 MiB under way.

One step alone takes 33 ms in the library, of which about 5 are checks and plans. Python adds 2 before it. The count of steps is one more round trip after it, of 1 to 5 ms. The next lookup, of 25 to 40 ms, is hidden behind all that.
A step begins with its long tables, which keep the servers' cores full, and ends with short ones, which keep the node's link full.

**My wrong guess** was the convoy. The four trainers do move together, and leave the servers idle for 25 ms of every 115. But letting only two send at once gave 7.9 s against 6.9 to 7.3, and a window that holds a whole step broke the convoy and gained nothing.
Each way, a step took about 27 ms of the cluster's time, against 16 for the node's link and 16 for the servers' cores. Unlimited links gave 6.2 s, and pinning the servers' write threads 6.3 to 8.1.
With the convoy gone, each server's write threads ran steadily on little more than one core, so I think that the limit is there, but I didn't show it.

The agent's busiest thread uses under half a core, so it wasn't divided. A row's heads weren't shortened: that would save 175 of the node's 1,800 MB, and cost the servers CPU. Both figures for it are reasoned.

## Other shapes

Training alone, on 16 cores. The later column has the write threads and the window of 7.5 MiB, which by the table above is 15 to 30% faster than 1 MiB.

| seconds | 0.6.0 | later |
|---|---|---|
| Adam | 15.6 | 7.7 |
| Rows of 16 bits | 8.5 | 5.1 |
| Rows of 128 floats | 19.7 | 11.2 |
| 32 servers, on shared cores | 9.9 | 6.3 |

With `lr=` and `adagrad=` and no limit on links, training took 8.7 s against 6.2. The node's part is 26 lookups in a row (65 ms a step), and a read of the sums (24 ms). That read is now uncached, which was not timed.

## Serving beside trainers of its own table got worse

| | serving, s | its p99, ms | training, s |
|---|---|---|---|
| 0.6.0, serving alone | 6.4 | 11.1 | |
| 0.6.0 | 16.8 | 29 | 11.8 |
| Now, serving alone | 5.2 | 9.6 | |
| **Now** | 19.4 | **39** | 10.2 |
| With 3 MiB under way for each trainer | 22.6 | 39 | 10.2 |
| With 400 KiB | 15.5 | 25 | 13.6 |
| 7.5 MiB for each trainer | 26.7 | 54 | 9.4 |
| The same, and a primary holds writes while a backup has 128 KiB unanswered | 19.9 | 38 | 10.5 |
| The same with 32 KiB | 16.2 | **23** | 9.3 |

A row can't be read from its primary's change until its backup has answered, and every request meets some such row. Deeper queues at the backups make that wait longer. Which of the changes adds how much is not known, since a window of 1 MiB no longer gives 29.
The last line moves the queue ahead of the change, and cost training nothing. But as a fixed limit it would cripple loads and long paths. It should hold only for one tenant's steps, and only while reads that will be cached have lately waited, which trainers' own never are. That was not built.

Even then 1.5 times the p99 alone is out of reach on this link. A step ends the cached rows of every block that it touches, so serving moves 5,000 MB in place of 1,600, which is 10 s of its link. That needs invalidations by row.
