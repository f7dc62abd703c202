# Ending the rows that programs have cached

**Problem.** The agent used to decide whether an answer could be cached, since it saw answers and invalidations in order. A program that caches rows itself may be paused for
any time between asking and caching, and a write must not wait for it.

**Chosen.** The agent numbers the events that end copies, and writes each number beside the block, shard or region, in memory that programs only read. A row carries the count from
before it was asked for, and is good while no later number stands beside it. Caching a stale row is then harmless, so only hits need to be right.

| option | why not |
|---|---|
| Stamps that are positions in the log, as before | The agent no longer knows where the log's head is. |
| The shard and its term in each row, beside the stamp | The header would grow from 16 bytes to 20, and so to 32 with alignment. A term's end is now one more stamp. |
| Each hit checks the leases of its own shard | That is a hash and a division for each row. The agent publishes the earliest end of all its leases, and a batch looks at shards only when that has passed, or a term has ended since its oldest row. |
| 32-bit stamps that wrap | A row that survived 4 billion invalidations would seem new. The high half is kept once for each page. |

**Order.** The first version raised a shard's stamp, count and all, and then changed the term. On rereading, a program could note the new count, ask the old primary, and
cache the answer under the new term. The other order lets the new primary's lease vouch for an old row. So the stamp is written first, then the term, and then the count.
`spec/stamps.pml` fails with either wrong order, and with each of eight other rules taken out. It holds in 184,979 states.

**Cost.** Regions share 4,096 stamps by their ids, so closing one also drops the job's rows of any region with the same remainder.
