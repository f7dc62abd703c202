# Pinning a table

**Problem.** Some tables must never miss, such as a graph's offsets. In the row cache their 64-byte pieces take 80 bytes and a cell each, and a hit waits for memory twice.

| option | why |
|---|---|
| A mark that keeps a row in the log | The log would copy all of them at every turn, and ranges that overlap would be cached many times. |
| Entries of the block cache that are never evicted | A hit there is three dependent loads, and the agent would fill it. |
| One run of memory, filled once | Pages are scattered once the cache has been used, and a write must end only its own block. |
| **A page and a stamp for each block** | Chosen, and the only one built. Programs fill the pages, so a written block returns with its next read. |

In batches of 4,096 a pinned row of 128 bytes took 18 ns, a cached one 30, a loop of `memcpy` 31 and a gather that prefetches 11. In batches of 16 they took 40, 52, 33 and 21.
Rows of 512 bytes gain little: 48 against 54 in large batches, and in small ones 54 against 58 in one run and 92 against 62 in another.

The agent makes the pin, since it alone can take pages from blocks, and it sees processes end. A pin belongs to a handle. We first made it the job's, but each process tells a restarted
agent its own pins, so one that another process had ended would have come back.

A thread may be stopped while it fills a block. It marks the block and then reads the count of unpins, and the agent does the reverse, so that one page stays out of use until the thread goes on.
