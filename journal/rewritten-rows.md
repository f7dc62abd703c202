# Not caching what training rewrites

**Problem.** Trainers rewrite nearly every row that they read, so only 2 to 6% of their lookups hit. The cache already refused a row whose last copy was never read.

**A wrong conclusion.** With caching switched off altogether, a forward pass took 29 to 37 ms, and with it 26 to 44, so there seemed to be nothing to gain.
But each process's reads then met the others' writes by chance. With a barrier before each pass, and the variants taking turns, it was 16 ms against 24.
Refusing a row is itself a write to a bucket that four processes share, and most misses are new rows, which were all copied in.

| four trainers, 512 samples a step, 16 cores of a busy VM | median forward pass in three runs, ms |
|---|---|
| judging every miss | 24.3, 22.6, 23.4 |
| judging a sample, and passing over the rest | 19.7, 17.3, 19.0 |
| no caching, the floor | 19.5, 17.5, 16.9 |

It fetched under 1% more rows. Giving every process the largest window gained 5%, and was left out.

**The rule** is in `src/cache/row_rewrites.h`. Simpler ones were rejected on paper:

- Skipping recently written blocks needs a measure of "recently". Any that suits training makes a small loop miss for long after one write.
- A switch for each region stays off for good if no sampled row comes. A credit runs out by itself.
- Judging all rows for a part of the time seldom sees the second miss that proves a row's worth, so it stays shut. A fixed sample always does.

The first test expected all rows to be cached two passes after the last write, and failed: new rows take no credit back. So the bound is the credit's limit, 4,096 rows for each thread and region.

## Serving beside two trainers

`tools/whole_programs/serving_beside_training.py`, with the seed 2027. The trainers took 12 steps a second.

| p99 in ms, alone and beside them | first turn | second | third |
|---|---|---|---|
| before the rule | 7.5, 16.2 | 8.8, 15.8 | 7.2, 16.6 |
| with it | 6.6, 15.7 | 8.3, 18.2 | 8.3, 19.0 |

The rule shows no gain here, and the target of 2 is **missed**, at 2.2 to 2.4. The median rises from 1 ms to 4.5.
A likely cause, not measured, is that a row whose write is under way waits for it in the server's state machine, and is then answered by itself.
