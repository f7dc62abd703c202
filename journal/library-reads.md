# The library reads its own rows

## The problem

The agent routed, checked, cached and copied every missed row of a job under one lock, and each table was a call of its own. In a profile of four threads, its bulk
threads spent about 60% of their time at that lock. Prototypes showed that the hop through the agent is cheap, and that only this work had to move. So the calling
thread now does it. [row-cache.md](row-cache.md) has the cache, and [row-hints.md](row-hints.md) the reading ahead.

All figures are from a VM whose other cores were compiling. Runs of one build differed by up to 1.5 times, so small gains below are uncertain.

## The shape

| question | chosen | instead of |
|---|---|---|
| What do blocks, rows and hints share? | `Fetch`: routes, parcels, sums, leases, retries and errors, with no cache in it. Each kind of read is a small machine on top. | One class with the cache as a parameter. Rows need repeats taken out, and blocks wait for prefetches, so little more would have been shared. |
| Who explains a refusal? | The answer's gaps give the reason, and `Fetch` acts on it. | Our first plan, which read the whole block through the agent to learn the reason, as before. That would have kept the old engine alive for rare cases. |
| Whose are the buffers? | A call's. It takes a *desk* at its first miss and gives it back at its end. | A thread's, as before. Then 600 threads that had ended kept the job's allowance for good, and only one thread could have waited for a started read. |
| Where does a retry go? | Into its own part of the room, since a piece's place there follows from its index. | A new allocation, which can fail just when the desk is full of retries. |
| Who keeps the deadline? | The library. It deserts the desk, which the agent frees once its parcels have ended. | The agent, with a grace period in the library for an agent that is paused. |
| Repeated ids | One table for the call. A repeat joins a list until its row comes, and after that is copied from the output. | One table for each message, as before. A popular row then moves once for each message until the cache admits it. |

The machine returns between copying its hits and confirming them. So the simulator can stop a program there, and again after it has read the clock.

## Tuning

One thread read uniform 128-byte rows from four servers, in batches of 4,096, with 5% cached. A row took about 120 ns, of which the thread waited for only a
fifth. So its own instructions are the limit. These are its ns a row, from `perf`:

| part | before | after | change |
|---|---|---|---|
| Adding a miss to a message | 13 | 3 | The entry was built on the stack by narrow stores, and copied by one wide load, which stalls. It is now written in place. |
| Routing | 17 | 9 | Each message looked each of 256 shards up anew. A desk now keeps routes for a millisecond. An answer is still checked against its term. |
| Finding repeats | 11 | 13 | We took it for cache misses, and added prefetches and a cheaper hash. Its cost is spread over all its instructions. |
| Checking the sum | 14 | 14 | We took it for fetching the answer from the courier's core, and added prefetches. The hash alone takes 10. |

A sector's hash as sixteen CRC32C instructions, in place of XXH3, took 8 to 10 ns for 128 bytes against 10, 27 for 512 against 29, and 21 to 26 for 100 bytes against 18.
It was not kept.

Then three builds took turns, twice. These are the two medians, in ns a row:

| batch, threads | as above | stops looking up when the window is full, and prefetches the output | that, with a window of 512 KiB |
|---|---|---|---|
| 4,096, one | 130; 126 | 114; 119 | 98; 109 |
| 4,096, four | 50; 51 | 46; 51 | 35; 37 |
| 65,536, one | 134; 144 | 127; 133 | 126; 104 |
| 65,536, four | 52; 55 | 45; 50 | 46; 43 |

The wider window was not kept. That cache has 6.4 MiB, so four such windows alone would be 30% of it, and a job is to stay within 20% above its cache. A job with
16 MiB or more gets that window for its first thread.

A batch of 16 hits took 82 ns a row, beside 39 from local memory. Measuring density only for misses made that 76, beside 42.

## What went wrong

- An agent that is stopping closes its jobs' regions, so a read under way was told that its table had been deleted. `test_tables_and_sealed_mappings_outlive_the_agent`
  found it. `Fetch` now asks whether the agent has hung up before it believes that.
- Rows that fell back to their block were read one by one, and each counted as a miss. `AScanByRowsReadsWholeBlocks` had 2,618 misses where it allows 1,000.
  Neighbours are now joined.
- Fault trials caught hits that are not confirmed at seed 1, and a repeat that gets no row at seed 10. They did not catch a sum that is not checked in the
  minutes that we gave it. `tests/sim/fetch_test.cpp` now plays the courier for that, and for a refused piece that is not asked for again. A planted retry of the wrong
  pieces was reported as not caught by both. It delivers a row twice, which by our reading crashes the run, and the script counts only failed checks.
