# A server's reads outside its lock

One lock covered the scheduler, the lookup, the sums and two copies of each row. A server sent 7.1M rows of 128 bytes a second on one core and 9.8M on four,
2.5 times memcached's rate on that machine. A bulk thread that lost its core while it held the lock also held up every read.

## The message

`Gather` replaces the messages for blocks and for pieces. A run of blocks has an entry of 10 bytes for each block, which costs 0.25% of its answer and leaves one kind
of entry and one status for each. Fragments carry their place and come in any order, so several threads can serve one message, and a row that waits for a write holds up no other.
A line names its link in each message, by a number from the link's grants. Joining them in the handshake would have needed the machine's lock, and a change to the simulator.

## The store

Each block has one word with a count of its changes and a bit for each 128 bytes that an unfinished write has touched. Before, every row of a block that was being written
was skipped, and read again as a whole block. Now only the touched rows wait, at the server. Serving their old bytes was rejected on paper: a write can end on receipts
before the primary knows of it, and the old bytes are then stale.

A reader handles only the plain cases. It posts any other piece to the machine, which has the rules for damage and doubt, so those rules exist once.

Three rules are easy to miss, and `spec/lock_free_reads.pml` fails without each:

- A missing extent reads as zeros, so a reader must check after its copy that the map is the same. The extent may have been swept.
- A reader of a missing extent must still be invalidated. It is noted in a table of 1,024 words, and then looks for the extent again.
- Readers derive a block's sums, so a slow one could overwrite newer sums. A claim on the frame, which nobody waits for, prevents that. The model first held without the claim, since
  the damage shows only to a third reader. It now asserts that the stored sums are right.

The model has 6.1M states, and ten variants. The tests of a server that is short of memory used its heap up by reading unwritten extents, and had to change to writing them.

## Two schedulers

| option | why not, or why |
|---|---|
| One scheduler with a lock of its own | A preempted prefetch thread can hold it. Not built. |
| One thread that owns the scheduler | Every read pays two more hops between threads. Not built. |
| Three: demand reads, prefetches, and writes with rebuilding | Rebuilding's share is defined against prefetches, and three rate controls would probe one path. Not built. |
| **Two: demand reads, and the rest** | They share only atomic numbers: when the wire will be idle, and each side's backlog. |

The price is that writes still share a lock with the choice of prefetches. So a read of the very row that is being written, or of a relay's block, can wait for a bulk thread.

I first balanced only batches between the two sides. `SharedWireTest` then showed that with single writes and single reads both in line, reads got 0.01% of the link,
since the side that looked first took all the room. Both lanes now keep a lead in bytes for each weight, and the side that is ahead waits only until the wire is idle.

## Speed

    build/release/bin/server_ceiling

Uniform rows of 128 bytes from 512 MiB, 64 to a message, on 4 cores of an EPYC VM whose other cores were busy. Millions a second, in three turns:

| store | turns | over memcached |
|---|---|---|
| sealed | 25.1, 19.7, 24.6 | 12.4, 8.3, 10.3 |
| writable | 23.7, 17.8, 23.8 | 11.8, 7.5, 9.9 |
| memcached | 2.02, 2.38, 2.40 | |

Later runs without memcached ranged from 13 to 26. The first turn, in which readers derive the sums, gave 6.5. With the scheduler's protection off, messages of 512 rows gave 25 to 35, against 23 to 30.

A row waits for memory four times: its block's entry, its sums and two lines of bytes. I tried to overlap those better. Nanoseconds a row for one thread, as medians of 21 interleaved turns:

| how 32 rows are prefetched | 128 B of 512 MiB | 512 B of 512 MiB | 128 B of 4 GiB |
|---|---|---|---|
| all their lines, row after row (kept) | 84 | 77 | 130 |
| each one's first line in a tight loop, then the rest | 74 | 123 | 115 |
| the same, with the rest 8 rows ahead of the copy | 77 | 74 | 118 |
| only 8 rows ahead of the copy | 123 | 90 | 214 |
| as kept, with the sums on huge pages | 79 | 78 | 116 |

The best gains under 10% of a part of the server's time, and the second row did not show above the noise over sockets. Huge pages would make a demand thread wait while one is zeroed.

## Polling

Every busy thread spun for 2 ms, and any traffic kept the demand threads spinning. With two sets of threads, four servers took twelve cores whatever their load.
One program thread, uniform batches of 4,096 rows, four servers, one run each. CPU is that of the program, the agent and the servers:

| servers' bulk and batch threads | ns a row | CPU ns a row |
|---|---|---|
| as before | 279, and 196 in a second run | 2,808, and 1,906 |
| don't keep the demand threads spinning | 208 | 1,296 |
| also sleep after 50 µs | 220 | 1,002 |
| also claim no core | 206 | 945 |
| also sleep at once | 210, and 231 to 235 in later runs | 771 to 889 |

They now sleep after 20 µs, which is about what a wake-up costs, unless work is due within a timer's error. The other modes of polling are unchanged.

## What the drills showed

With the whole new read path, on 16 cores of a busy machine, `drill flood --case plain` broke its promises in three runs of three: p99 ratios of 2.3 to 2.5, with the link 41 to 48% full.
The old path gave 1.24 and 94% in one run. I suspected the sleeping bulk threads, but with them spinning it gave 85 and 61%. No daemon had found a limit on its path, and no bulk thread was over a quarter busy.
[threads-without-a-core.md](threads-without-a-core.md) has the cause. With a bulk thread's core taken for 3 ms in every 15, a bystander's p99 rose 1.17 times if only the server's were chosen, 1.30 if only the agent's, and 2.71 if both, in one run each.
