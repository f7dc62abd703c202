# Writes on several threads, and gradients to backups

**Problem.** Each server's one bulk thread applied all its steps, as primary and as backup, under the machine's lock, and also sent the prefetches. In the main job it ran or waited for a core 98% of the time.
A row's two copies cost it [1,200 to 1,600 ns](lean-steps.md#what-stands-in-the-way). And each row's 296 bytes crossed to its backup: 4.4 GB in a run, or 2.2 s of all four servers' links, beside 2.5 s of reads.

**Neither target is met.** A row's step was to cost 700 ns, and four cores were to step three times the rows of one.

| `tools/step_costs.py ROW_WISE_ADAGRAD --no-reads`, two servers, loopback | ns a row, both copies | million rows a second |
|---|---|---|
| Before, one core each, 2M rows | 1,141, 1,239, 1,269 | 1.5 to 1.7 |
| Now, one core each, 4M rows | 980, 1,073, 1,213, 1,483 | 1.3 to 2.0 |
| Two threads on two cores, four nodes writing | 1,243, 1,558 | 3.0, 2.4 |
| Four threads on four cores | 2,746, 2,070 | 2.2, 3.1 |

Those are from a 32-core EPYC VM whose other cores were compiling, where one binary varied by half. They are of several commits on the way, and polling counts.
On a second VM, whose host kept its cores waiting for a sixth of their time or less, the final code stepped 1.3 to 1.7 times as many rows on four cores as on one, and a lone server 1.8 times.
From one core to four, `table[ids] = rows` there went from 0.86 to 0.96 million rows a second, `add` from 0.89 to 1.33, and loading from 0.4 to 0.8 GB/s. Rebuilding was not timed, and its blocks are still taken under the lock.

The main job, with seed 1 on 32 idle cores. The first line is of another run, and the others also have the same day's changes to the node's side and to the link.

| seconds | training | serving | graph | columnar | the flood, Gb/s | links' use |
|---|---|---|---|---|---|---|
| Before | 15.6 | 8.5 | 5.6 | 13.9 | | 60% |
| **One write thread** (two runs) | 12.9, 12.2 | 8.9, 8.2 | 4.9, 4.7 | 7.8, 7.3 | 7.0, 7.0 | 77%, 79% |
| Two | 12.2 | 9.0 | 5.1 | 7.9 | 5.7 | 70% |
| Two, under `perf` | 13.3 | 9.7 | 6.2 | 8.4 | 5.6 | 67% |
| Two, with short time slices | 12.1 | 9.0 | 4.9 | 7.7 | 5.6 | 70% |
| Two, and no gradients to backups | 11.9 | 9.1 | 4.9 | 7.9 | 4.9 | 75% |

So a server has a write thread for each core but one. Training alone takes 8.1 s with one and 7.5 with two. Commits 5751790a and bfe78b6e have the trials' switches and scripts.
**Gradients to backups did not shorten training,** since the servers' cores bound it and a backup then steps too. In one run each they left the flood 0.8 Gb/s more, and Adam stepped 0.65 million rows a second against 0.47.

## How to divide the work

| design | why not, or why |
|---|---|
| A lock, commits and a log for each group of shards | A write has rows of all its route's shards, so programs would have to pile by group too, into messages a quarter as long. Sessions, frames, the mender, snapshots and the link's scheduler would stay shared, so each message would take two locks, and everything else all of them. Not built. |
| A lock on a range of blocks, which consecutive sections never share | It needs nothing of programs, and leaves the machine's lock nothing to do for a row. But between a pass and its commit a block has bytes that no log lists, so every other use of a block would have to wait for the pass and finish it. Not built: one use that forgot would apply a write twice. |
| **Prepare with no lock, and validate under it** | Chosen. It is optimistic concurrency control, on the count of changes that readers use already. Every change still happens under the lock, so no other rule of the protocol knows of it. A block that has changed is prepared again by the same function, so there is one path. |

A write takes its turn on the link only when a thread is nearly free for it: the scheduler holds batches back while one task waits. Otherwise tenants would share the threads in the order of arrival, and picked bytes would reach the wire in bursts.
A backup's tasks end in their link's order, since patches that overtook others would miss their base and cost a whole block.

## Gradients to backups

A write of 116 rows shares hardly any vectors within itself, and sending a server's whole batch to each of its three backups is as long as the rows. So the primary remembers which vectors each backup has, and sends one with the first row that needs it there.
That costs what the row's outcome would, so nothing has to be foreseen. A row that would need several new vectors goes as its outcome. Where a vector is longer than a row, as with 16-bit rows, each row that has wanted it halves its price.
Adagrad and Adam go as gradients without bags too, since their outcome is two or three times as long.

An earlier prototype rejected this because both copies must compute alike. They need not: the primary sends how the block's checksum moved, and a backup that gets anything else has missed the block and is sent it whole.
That check also covers the lists, the vectors and the way, so steps carry no other checksum. It is of the checksum's *change*. A backup that compared the checksum itself would refuse every step of a block whose primary had unnoticed damage elsewhere.

The scheduler must charge what will really be sent, or the saved bytes would leave the link idle. So the same choice is made twice, once on arrival for the charge. A write pays for a quarter of its rows at least.

## One CRC for two purposes

A step took five CRCs of its row and six XXH3 hashes of sectors. A sector's sum is now its CRC32C, mixed with its place. One pass over the old sectors checks them, one over the new gives their sums, and the two together move the block's checksum.
By itself a CRC is [no quicker than the hash](library-reads.md). The mixing is needed since sums are added: the same flipped bit in two sectors would otherwise cancel once in about 65,000 times.

## What went wrong

- **One pass in place of ten gained almost nothing by itself**: 1,081 ns against 1,141. I had taken the cost for parsing. The profile was as flat as before, and each part took two or three times what its instructions suggest, on cores whose siblings were compiling. With the CRCs shared and a few smaller changes, user time was about 640 ns against the old 900, in one run each.
- **Four threads were first slower than two.** The thread that read a socket took 68 KB and then worked for 200 µs, so the others slept and woke for every message. It now reads four times in a row. And summing ahead, which a busy bulk thread used to put off, held the lock a third of the time.
- **Write threads first asked for short time slices,** as other threads that programs wait for do. Two of them fill a server's two cores, and a read could no longer preempt them. The probe's p99 was 5.5 ms in one run on the busy machine, and 1.7 in the next without them. On idle cores it was 3.0 against 2.9, so most of that was noise.
- The fault simulator's adds are short and took no task, so a planted bug in them went uncaught. Half of its seeds now prepare short writes aside too.

## What stands in the way

**Three of a write's costs are still under the one lock:** copying messages in and out, putting the bytes in, and the bookkeeping of commits and the log. By the profile's symbols that is a fifth of one thread's work.
It grows when threads take turns, since the log, the commits, the outboxes and the heap then move between cores' caches: with four threads a row's work in user space doubled, and 30% of their time went in waiting for the lock.
Three times the rows needs those divided too, by one of the first two designs. So does `ServerThreads.AWriteIsServedWhileAnotherThreadHoldsTheMachinesLock`: a write no longer waits for the *sending* of prefetches, but it still takes the lock under which they are picked.

**In the main job the servers' cores are the limit.** They spend 80 CPU seconds in 12 s on eight cores. This is the write threads' part, from the run under `perf`, which includes its warming up.

| | part |
|---|---|
| The kernel | 27% |
| Finding blocks and waiting for their memory | 13% |
| Copies | 7% |
| Sectors' checksums and sums | 7% |
| Stepping, at both copies | 5% |
| Waiting for the lock, and reading the clock | 5% |
| The rest, with no function above 2.5% | 36% |

No part is large. Halving it would take a loop for one width of row that keeps it in vector registers from the frame to the message, and one record for a whole write in place of an entry in a commit and in the log for each block.

**A read of a row that is being committed still waits for the commit.** That was not begun.
