# Reading rows: what moves, and who decides

## The problem

At bdab308 a row moved and cached its whole block, and took one of a thread's 64 tickets. With a quarter of a table local,
`ff_gather` took 4.5 to 6 times as long as memcached with one value a row, and moved 20 to 45 times the bytes. Our own
comparison had hidden that, by giving memcached 4 KB values.

`tools/rows` is the comparison now. Its peers are made as strong as we could: four connections in parallel, spinning sockets,
replies that need no parsing, hits copied while misses travel, and a CLOCK cache whose index is a plain array that is not
counted against its size. With that client memcached takes only 2.3 to 2.5 times bare TCP's time for batches of 2,048. **So
"half of memcached" is within 25% of a server with no agent, checksum or fairness at all.** We saw that only after the first run.

Figures here are ns for each row read: 256-byte rows, Zipf 0.9, a quarter local, four servers over loopback. "Quiet" is an idle
32-core EPYC 7003 VM. "Busy" is an EPYC 9005 VM whose other cores were compiling, and is good only for ratios within a run.

## The shape

- A *piece* is an exact range within one block. A row that spans blocks is two. Ranges under 64 bytes are rounded out.
- A batch is one request to the agent for each 256 KiB that misses, and one message for each 64 pieces to a server.
- **The piece path is optimistic.** A server skips any piece that needs waiting or an explanation: a block being written, lost
  or damaged, or a shard that is not fenced. The program then reads that whole block, by the path that already handles all of
  those. That kept the new code free of a second copy of the hard cases.
  We first meant to do the same for overdue requests. On a slow or crowded path that turns each late row into 16 times the
  bytes, just when the link is fullest, so the agent asks again for pieces instead, with doubling patience.
- A batch may take an answer that an invalidation has overtaken, since the server read it after the call began. Only caching
  must refuse it. So a row that is written without pause can't starve its reader. Readers that *join* a request in flight don't
  get that: they look in the cache again when it ends.
- One request names many shards, so it carries two epochs and not one for each piece: the newest shard epoch among them, and the
  agent's map. Two maps agree on a shard if neither has a change to it that is later than the other map.

## Exact ranges against fixed pieces

Both were built: `FAIRFETCH_FIXED_PIECES` in 56db14c. Quiet, 1M rows, batches of 2,048. Time, and bytes on the wire, for each row:

| row | exact | pieces of 64 | of 256 | of 512 |
|---|---|---|---|---|
| 100 B | **164, 35** | 329, 60 | 311, 125 | 377, 232 |
| 256 B | **179, 77** | 547, 91 | 218, 77 | 309, 162 |
| 1,000 B | **438, 298** | 1,468, 376 | 700, 373 | 602, 445 |

Small fixed pieces pay a lookup each, and large ones pay in bytes and cache. A fixed size matches exact ranges only when it is
the row's size. (That column runs the same path as the first, so 218 against 179 is the noise between runs.) What exact ranges
cost: two overlapping reads of different lengths share nothing, and the cache must hold records of any length.

## Measured density against a declared row size

Also both: `FAIRFETCH_DECLARED_ROWS` in 56db14c takes every range for a row, as a region that declared its row size would.

| program | measured | declared |
|---|---|---|
| scan, a row a call | **311** | 656 |
| scan, 16 a call | **135** | 1,623 |
| scan, 2,048 a call | **213** | 266 |
| uniform, one a call | 16,894 | 17,608 |
| uniform, 2,048 a call | 290 | 286 |
| uniform, one a call, the table fits | 2,809 | 2,782 |

Measuring costs nothing that shows, and a table is often both scanned and sampled. Wrong guess: we expected the last row to be
measurement's clearest win. The predictors see short batches, and fetched the small table's blocks in both designs.

There are two measures. A batch is dense if its own ranges use 10/16 of the blocks that they visit. Batches of up to 64 also go
by history (`Density`), since they wait for round trips and not for bytes. Long batches don't: 16 rows as pieces cost about what
their block does. At first a dense history sent a batch to blocks even when its pieces were cached, and a tenant's hinted rows
then counted as waste. It now decides only for misses.

## Checksums

| option | why not |
|---|---|
| Check the whole block for each piece | Reads 4 KB from memory for 256 bytes. |
| Keep the CRC's state at every 64 bytes | Self-checking and neat, but 6% of memory, 8 bytes a piece on the wire, and it doesn't bind a piece to its place. |
| **A seeded XXH3 for each 128 bytes, added up** | Chosen: 3% of memory, and 4 bytes a message. |

The first two were reasoned about, not built. Sums were first derived when a block's first piece was read. On a fresh table a
batch then had hundreds of first readers, and the main job's batch p99 was 4 to 7 ms against 0.6 ms once warm. Deriving at every
write would charge block-only regions 3% and slow writes, so a server now works through a region once its first piece is asked for.
Their memory was first on huge pages, and the longest batch on the busy machine took 67 to 92 ms. On small pages it took 4 to 10.

## Roofline

For a batch of 2,048 with 570 misses, on the quiet machine:

| where | floor | what sets it |
|---|---|---|
| library | about 50 a row | Seven cache lines from memory, at the 24 or so that a core keeps in flight. An all-local gather takes 35 to 40. |
| agent | about 40 a row | Four sends of 6 to 9 µs, the kernel's copy, the hash and one streaming copy. Only part overlaps with the library's hits. |
| server | about 10 a row | Four waits for memory a piece, on four servers at once. |
| wire | 23 a row at 25 Gb/s | 84 bytes, of which 74 are the rows that missed. |

Bare TCP takes 83 to 97. The first round ended at 186, and the second at 151 and 188 on two machines from an empty cache (0.75 and 0.80 of memcached), and 118 from a full one. A time line of the median batch, on
the busy machine in a quiet spell, where bare TCP took 90 to 150 µs:

| µs | what has happened |
|---|---|
| 36 | The library has looked up 2,048 rows. |
| 54 | The agent has routed 500 misses. |
| 64 to 80 | Four servers read their requests. The sends take 5 µs each. |
| 85 | The library has copied its hits, and waits. |
| 86 to 100 | The servers send. |
| 134 | The agent has checked, delivered and logged eight messages. |
| 143 | The library has copied the misses. |

No stage is large any more. Half of memcached's time is bare TCP's plus a quarter, and the hop through the agent alone is 18 µs out and 45 back.

## What each step gained

| step | commit | gain |
|---|---|---|
| First version | 620a349 | 1,500 (bdab308, from DESIGN's run) to about 270 busy, level with memcached. |
| Prefetches that really run | 1334947 | 272 to 223 busy; 206 quiet. g++ 12 had removed every call to a function that only prefetched, in the block cache and the predictors too. `objdump \| grep -c prefetch` showed it. |
| Cache after answering; tighter loops at the server | 8c01dbf | With the next two, nothing: 204 quiet. Caching moved to another thread, whose core then had to pull the bytes across. |
| Unrolled buckets; no block lookup in a job without blocks | 96fa868 | Not measured alone. |
| Branch-free sorting of hits and misses | a237316 | **Worse:** the lookup went from 23 to 33. Stores whose address waits for a bucket hold up the next loads. Undone in 7f365d4. |
| Streaming stores to the program; caching on the receiving thread; no second lookup; no hash map for hints | 7f365d4 | Measured only together with the next two: 204 to 186 quiet, and 210 to 150 for batches of 100,000. The copy to the program had been 176 ns a piece, nearly all waiting for lines that another core held. |
| Every cached piece can be found | dcdd407 | A table that fits stops waiting for round trips: see [piece-cache.md](piece-cache.md). |
| Locate all records, then load them | 56b7ae2 | A hit's copy went from 50 to 27 in a loop by itself. |

Wrong guesses on the way to that last one: small pages (20 against 26 ns, so no), shared against private memory (the same), lines
last written by another core (the same), and the distance of the prefetch (the same). It was one dependent load of a 300 KB table.

With one server thread on each side, and 99% of 128-byte rows missing, that round served 4.0 million rows a second, and memcached 1.1.

### The second round

| step | commit | gain |
|---|---|---|
| Four cells compared at once, in passes with no branch | 525b912 | The lookup of 2,048 rows went from 71 to 56 µs, and to 36 with the index on huge pages (b5b88d4). |
| A moved record is looked up again | 525b912 | Most batches had a second request, for a few popular rows that were moved between their lookup and their copy. It added 25 µs. |
| Echoes answered when the sockets are drained | 06aa31c | Three sends of 6 µs between one batch's answers. |
| The door, and indexing after the batch | 525b912, 42933e7 | See [piece-cache.md](piece-cache.md). |
| Two receiving threads | 53e76f3 | 10% for 256-byte rows and 25% for 1 KB, on the busy machine. Four gave no more. |
| A hint keeps a row that is about to go | 525b912 | The median hinted batch no longer waits for a round trip: 369 to 259 µs, with fewer full buckets. |
| Hints asked for server by server | 44e1d17 | On 120 simulated servers a hinted job stalled for 47 ms, against 39 with no hints. Now 27. |

The busy machine's own host took up to half of its time in one spell, and a halted core then took milliseconds to wake. Our batches took 20 times bare TCP's,
since a reader that sleeps lets the daemons sleep too. Keeping the cores from halting cured it, so it says nothing of the code but that.

## Not built

- Letting the program talk to servers itself would remove the hop, and with it the agent's say over shares and leases.
- Checking and caching outside the lock, on several threads. Two threads that only took turns under it were already slower than one for hints
  ([batches-first.md](batches-first.md)), and the door removed most of that work from batches.
- Leaving a hint's lookup to the agent. It would save the program 40 µs of 220 a batch, and cost the agent, which is the limit for uniform ids.
- The predictors see batches of up to 8, and fetch whole blocks for them. Guessing pieces needs offsets in the events.
- Pieces are not relayed, so a crowd on one hot row has its two copies.
