# Batched writes beside their floor

**Problem.** Loads and row updates ran at a quarter to a half of a bare store with two copies, a load raised other tenants' read p99 beyond the promised 1.5 times, and a
training step took a round trip for each table. `row_updates` now has that floor built in. The target was 0.7 of its rate.

All figures are from 16 cores of an EPYC VM whose other 16 were compiling. Six runs of one binary gave 3.5 to 4.5 million rows a second for one case, and its floor 8.6 to 12.3.
So only large differences mean anything, and the profiles said more than the rates.

## What the profiles showed

For batches of 4,096 rows of 128 bytes no thread was saturated. A row cost about 115 ns in the library, 60 ns on the agent's demand thread and 500 ns at its two servers, and those stages hardly overlapped.
The mender did not appear, so its rules were left alone. Turning the scheduler off changed nothing beyond the noise.

| change | what it gained by itself |
|---|---|
| A batch is replicated on the bulk lane. Only a patch whose block has one under way keeps to that one's lane. | A server's demand thread no longer applies batches: from about 15% busy to under 1%. It probably **costs** rate, since one thread now does what two did: 5.2 and 5.8 million rows a second in batches of 65,536, against 5.6 and 7.0. |
| One tight loop prefetches the first line of 32 rows. With it came vector adds and a carry-less shift of checksums, which were not timed apart. | A prefetch had stalled 36 ns on its page's lookup. That line fell from 10% of the bulk thread to 1%, part of which moved to its callers. From 3.5 to between 3.6 and 4.1 million rows a second. |
| The library claims the slot's lines before it packs | Its packing takes 11% of its time, against 24%. The checksum had waited for lines that the agent read last. |
| The library piles rows by server, the agent sends a pile straight from the slot, and loads are not cached | Loads from 15 to between 20 and 23 Gb/s, though 17 in the last run. Batches of 65,536 from 5.8 to 7.5 million rows of 128 bytes, and from 2.7 to 3.5 million of 512. These three were not timed apart. |
| Batches of 124 KiB and not 64; sections of 124 KiB and not 32 | 3.7 to 4.9 million rows a second against 3.8 to 4.2. So a batch simply fills its slot. Long sections were not kept, since one fills the link's burst ahead of reads. The other figures here are for batches of 64 KiB. |
| Making each cut in place | Nothing: not kept. |

My wrong guess was that the servers' many short sends were the main loss. Piling by pairs of servers cut them, but batches of 4,096 rose only from 3.9 to about 4.4 million rows a second.

## Sending from the program's memory

The program can change a slot after the agent has checked it. Its patches are its own, and the server checks its copy of them. But a changed block number would store data that no quota counts.
So the agent sends the heads that it checked beside the bytes, 12 more for each block, and the server takes those. A keyed sum of the heads would be shorter, but a retry needs the heads anyway.
I first left them out of the tenant's window, which `WriteFlow.ATenantHasAWindowThatHoldsUpNoOther` caught. A write that ends unanswered recalls its bytes from the sockets, since the slot will be used again.

## Many regions in one call

| option | why not, or why |
|---|---|
| A request for each region | A thread has 24 slots, so 26 tables would take two round trips. |
| One write that spans regions | The servers' records, commits and invalidations, and the agent's rights, all go by region. Not built. |
| **One request of sections, each an ordinary write** | The protocol between daemons is as it was, and sections for one server share a send. Only the joining of their outcomes is new. Chosen. |

A sharer gets one invalidation for each section. Adding 16 rows to each of 26 tables from Python fell from 1,618 to 259 µs, and 1,024 rows from 6.2 to 3.9 ms.

**Left.** Batches of 256 rows, and longer ones of 128 bytes, miss the target: see [figures-of-0.3.0](figures-of-0.3.0.md#writes). The floor has a thread for each copy, forwards before it applies, and keeps no record for a block.
A server applies both copies' patches under one lock. Applying them outside it, on several threads, is the next step.
