# A job takes more than a fifth over `local_bytes`

**Found by.** Measuring a job against the manual's figure. It is **not fixed**.

**How it shows.** These are MiB, for threads that hint and read random batches of 4,096 rows.

| `local_bytes` | threads | row | the cache's file | desks | the process's own | in all |
|---|---|---|---|---|---|---|
| 256 | 1 | 512 B | 284 | 4 | 3 | 1.14× |
| 256 | 4 | 512 B | 284 | 7 | 5 | 1.16× |
| 256 | 16 | 512 B | 284 | 13 | 12 | 1.21× |
| 256 | 1 | 128 B | 304 | 2 | 4 | 1.21× |
| 256 | 1 | 64 B | 318 | 1 | 3 | 1.26× |
| 256 | 16 | 64 B | 318 | 6 | 22 | 1.35× |
| 64 | 1 | 512 B | 76 | 3 | 2 | 1.26× |
| 64 | 1 | 64 B | 84 | 1 | 3 | 1.37× |

**Cause.** Three things lie outside the budget. At 256 MiB the rows' index takes 8 to 41 MiB, the spare pages and other tables about 20, and each reading thread about 1.

**A wrong guess.** Four threads were thought to break the bound. The test had counted the program's own results, which `malloc` keeps for each thread after they are freed, and what earlier tests had left.

| option, by arithmetic | why not |
|---|---|
| Filling the blocks' tables and spare pages only once blocks are read | It saves 14 MiB at most, which leaves short rows at 1.21×. A job's first prefetches would wait for page faults. |
| Halving the index | It would hold little more than half as many short rows, to save 8% of the memory. |
| Giving pages back as the index grows | It would mend short rows. The agent has filled all pages by then, and pins are promised 15/16 of them, so it must empty huge pages and later fill them again. Not built. |

None of them bounds the threads' buffers, since a job with the smallest cache may have thousands of threads.

**Test.** Three cases of `test_a_job_takes_at_most_a_fifth_more_than_local_bytes`, one for each cause, are expected to fail. Sixteen threads are too near the bound to fail surely, so that case has 64.
