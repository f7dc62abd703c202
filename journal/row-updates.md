# Row updates

**Problem.** A program had to rewrite whole blocks, and two processes that each updated their own row lost up to half of the updates. The target was twice
the rate of Redis with a replica and `WAIT`. [retried-patches.md](retried-patches.md) has the rule for retries.

## Design

| choice | the alternative, and why not |
|---|---|
| One mechanism: a whole-block write is one patch | A second path would need its own doubt, retries and fills. A patch's checksum at offset 0 is the block's, so nothing is computed twice. |
| The library sorts a batch by block | Writes in flight have no order, so "the later wins" needs a block's patches in one write. It also drops overwritten rows, which nearly doubles skewed sets of 1 KB. |
| Patches change the frame in place, unless it has been lent | A fresh frame copies 4 KB for 64 bytes. `copy_of` marks the loan itself, so a caller can't forget to. |
| The checksum moves by the change | Checking and summing the block reads 64 cache lines for one. Summing it without checking would launder damage. CRCs are linear, so damage keeps its exact syndrome, even under a patch. |
| The backup is sent the adds, not their results | The result of an add to damaged bytes would be sound-looking at the backup. |
| Patches of one block overlap, and commits end in order | With skewed ids every batch has the hottest blocks, so one commit at a time would serialise all writers. |
| Floats are added one by one at the server | Summing repeats in the library would send less, and round otherwise than `numpy.add.at`. |

Whole-block writes were pipelined too at first. A read then waited behind 50 writers' 200 KB, and a delay test failed. They wait their turn as before.

A map change used to abandon a commit. A batch's commit covers shards that did not change, whose sharers no fence covers, so now only the changed blocks leave it.

A backup that misses a message needs whole blocks: 60 times the bytes for rows of 64. Unbounded, that could pass a link's 256 MiB and close it, so 256 are in flight at most.

## Roofline

A row of 64 bytes needs one cache miss at each of two servers, five short CRCs, and 84 and 96 bytes on two hops: about 30 ns a server, or 60M rows/s on four.
The agent's one thread reads, routes and copies each row in about 35 ns, so one node's limit is near 28M. Rows of 1 KB are copied ten times, four of them in the kernel, and the agent's
sending thread tops out near 2.5 GB/s. One row is four hops of 10 µs. These are estimates. Measured: 8 to 12M rows/s, 1.7 GB/s, and 45 µs.

## What each change gained

Twelve cores of a machine whose other twenty were overloaded, so one binary varied by up to twice. Uniform ids, in millions of rows a second.

| change | case | before | after |
|---|---|---|---|
| Prefetches that g++ had removed, as calls with no effect | 64 bytes, batches of 100,000 | 4.4 | 5.2 |
| The CRC instruction up to 256 bytes. ISA-L stalls on a store for the 4 bytes of each shift | the same | 5.2 | 5.7 |
| Prefetching every patch of a block, and not only its first | the same | 6.1 | 12.1 |
| Prefetching 32 or 2,000 blocks ahead, not 8 | the same | 6.1 | 5.8, 4.6: not kept |
| Writes of 256 KiB, not 128 | 256 bytes, batches of 100,000 | 4.7, 3.5 | 3.6, 4.2: not kept, as the lock is held twice as long |
| Long writes on the demand lane | 256 bytes, batches of 256 | 0.93, 0.91 | 1.07, 1.16: not kept, as others' reads would queue behind them |
| Keeping sector sums through a patch | 256 bytes, gather and then set, batches of 4,096 | 0.81, 0.75, 0.75 | 0.69, 0.81, 1.04. Summing fell from 11.3% to 1.3% of the servers' bulk threads. |

My wrong guess: when the CRC loop took 140 ns a row at any prefetch distance, I blamed page walks in the VM. The batch had six rows a block, and five were never prefetched.

**Left.** Batches of 256 rows of 1 KB reach only 1.6 to 2.3 times Redis: two writes pass through each stage in turn, and there is nothing to overlap. An add to a very hot row
takes a round trip for each 64 KiB of addends.

Batches of whole blocks still go as one write each, which now has a few more allocations. Beside the last release, `ff_write_batch` to two servers gave 186k, 179k and 161k blocks/s
against 181k, 203k and 173k when this landed, and about 150k against 190k once they had moved to the bulk lane and the link's controller had changed. Putting them back on the
demand lane did not help. Packing them as `ff_scatter` does should reach 400k, but the writer would no longer cache them. It was not built.

## The full table

`row_updates --seed 2 --seconds 0.15`. One writer, four servers and a million rows, on 12 cores of a busy AMD EPYC VM. Redis 7.0 has four primaries with a replica each, and is sent
pipelined `MSET`s and `WAIT`. For each batch size: millions of rows set a second, and then the rates of sets and of adds over Redis's sets, as medians
of three turns. The target is 2, and misses are bold. The slowest turn against Redis's fastest gave 0.88.

| row bytes | ids | 1 | 16 | 256 | 4,096 | 100,000 |
|---|---|---|---|---|---|---|
| 64 | uniform | 0.02: 5.7 and 5.6 | 0.18: 5.3 and 5.2 | 0.84: 3.9 and 5.8 | 4.51: 6.9 and 6.7 | 7.99: 7.0 and 9.6 |
| 64 | Zipf 0.9 | 0.02: 4.7 and 5.0 | 0.18: 4.8 and 4.9 | 1.26: 3.4 and 3.3 | 4.87: 6.0 and 6.0 | 11.06: 7.5 and 7.2 |
| 256 | uniform | 0.02: 8.8 and 9.0 | 0.14: 8.9 and 9.2 | 1.02: 4.3 and 4.5 | 2.73: 2.9 and 2.9 | 3.66: 3.2 and 3.6 |
| 256 | Zipf 0.9 | 0.02: 5.8 and 5.8 | 0.15: 6.2 and 6.2 | 1.00: 3.8 and 3.6 | 4.08: 3.6 and 3.1 | 8.80: 5.0 and 3.3 |
| 1,024 | uniform | 0.02: 5.5 and 5.7 | 0.11: 3.8 and 3.8 | 0.44: 2.3 and **1.9** | 1.55: 2.6 and 2.5 | 1.69: 2.2 and 2.2 |
| 1,024 | Zipf 0.9 | 0.02: 6.3 and 6.4 | 0.11: 2.9 and 2.8 | 0.52: **1.7** and **1.6** | 2.24: 2.8 and 2.1 | 3.25: 3.9 and 2.0 |
