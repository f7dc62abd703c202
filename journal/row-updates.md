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

## Batches of whole blocks

As one write each, they fell behind the last release once every write had become patches, and putting them back on the demand lane did not help. They are now packed
as a scatter is, 31 to a write, with 248 in flight at most, so that the batch's timeout means what it did. Up to four blocks still go one by one.

The writer caches them. The answer lists the blocks of which it is now a sharer, and the sequence of the last invalidation that it was sent. An invalidation can overtake
the answer, so the agent keeps a block unless one with a higher sequence has named it. The rule before was that any invalidation voids the fill. A writer
is sent one for its own write, so it never cached a block that it wrote twice: no test had noticed. Answering on the demand lane would need no rule, but would put the copies on the demand thread, and was not built.

`job_costs write`, two servers, three alternate runs, in thousands of blocks a second. The misses are of reading the last 256 back.

| | cache of 256 MiB, which holds the region | misses | cache of 4 MiB | misses |
|---|---|---|---|---|
| As released | 155, 198, 194 | 0 | 186, 174, 184 | 38 to 121 |
| One write each, on the bulk lane | 116, 115, 93 | 252 | 107, 142, 112 | 252 |
| Packed | 272, 250, 219 | 0 | 293, 264, 277 | 215 to 219 |

I had expected 400k. The small cache's misses seem to be the eviction rule's: after single writes it misses 181 to 205, in the release too. Why the release's batches
did better than that is not known.

Over an existing region of 300 MB, `put` took 0.36 to 0.47 s as released, 0.43 to 0.65 s with one write each, and 0.17 to 0.23 s packed. Into a new region all three
took up to 1 s, and packed writes 0.25 s at best against the release's 0.31 s.
