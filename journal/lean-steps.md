# What a server spends on a stepped row

**Problem.** Training took 38 s in the main job, and a parameter server 9.5. Its steps were 29 to 36 s of that, and waited for the servers' write threads, which spent about 2,300 ns on a row's two copies.
A prototype with the same rules for each block and tight loops needs 520 to 620, and one with a log in place of versions 370. The target was 700. **It is not met: the product now needs about 1,200 over loopback and 1,600 behind the main job's token buckets.**

Figures are from 8 to 14 cores of a 32-core AMD EPYC VM whose other cores were compiling. One binary varies by a tenth, and sometimes by a fifth.
Unless stated they are from `tools/step_costs.py` on two servers, which counts the write threads' CPU time, polling included. Its rows are drawn evenly, so few share a block.

## One mechanism or two

A row and its state must change together, and the protocol's only atom is a block. [Debts](optimizers.md) do that for any table, with a second block and a second hop to the backup. None of the first four below was built.

| option | why not |
|---|---|
| Both blocks in one message, with debts kept only for failures | A merge takes each block's highest version by itself, so the debts' rules would all stay. A row still costs two records, two frames and two sets of sums at each copy. |
| Never pay, so that a debt is the state's home | Memory that no quota counts, in a hash table, and every reader of a state would have to collect it. |
| Room for states in every writable table | 7% more memory for tables that are never trained, and it serves only the row-wise rule. |
| Each state right after its row | One patch for both, but rows leave their sectors' bounds, which makes every read hash more. The region's bytes would no longer be a `.npy` file. |
| **States in the padding of their rows' block, for a table that names its optimizer** | Chosen. A step is then an ordinary write. Debts stay for all other tables, for a second rule on one table, and for rows too wide to share a block. |

So there are two mechanisms, but the second adds no rule to the protocol.

**The state's region stays,** with only its count of steps. Everything that finds states by name then works as before: snapshots, `get`, the mount, deletion.
The catalog marks both regions. The table's mark stops a writer from filling the padding with zeros, which it does for other tables to send a whole block. The state's mark says who owns the padding.
With a mark on the table alone, deleting the state would have left the old sums for the next optimizer. Now only a state that is made together with its table is inline, and a later one lies apart.

## Each change

| ns for a row of 64 floats, row-wise Adagrad | 2M rows | 1M or 1.5M rows |
|---|---|---|
| With debts, as before | 2,647 | 2,092, 2,441 |
| Inline states | 2,148 | 1,571, 1,916 |
| and less waiting for memory (below) | 1,507, 1,466, 1,603 | |
| and the step worked out in cached memory, with AVX2 | 1,463, 1,443 | 1,185 |
| and all of the server's memory collapsed to huge pages, as a trial | 1,148 | |
| The same trial without the change before it | 1,355, 1,363 | |

Less waiting for memory is five changes, which were not timed apart. In the profile before them, the sums took 19% of the thread, and 7% after.

- A step checks its old sectors once, and a write that sets whole sectors doesn't check them at all.
- A backup drops a block's sums when it patches it. After a failover each such block's first reader pays for them, about a microsecond.
- The inline state and the sums' pages are loaded ahead with the row, and for writing. Over half of the time in the sectors' hash had been two loads.
- Sharers are taken after one fence for a commit, and with no locked instruction where there are none.
- Adds and steps are noted for their region, and not for each block, unless it has been overwritten in the last 100 ms.

After the trial, blocks' records and sums went onto huge pages, which the thread that warms frames warms too. The sums now take their 3% also where no row is read.
That landed beside a new rule for polling, which this tool counts, so it was not timed by itself.

| ns a row, one run each | before | with the first three changes |
|---|---|---|
| Row-wise Adagrad, on a table that names no optimizer | 2,092 | 1,859 |
| Adam | 6,197 | 2,125 |
| 16-bit rows | 1,834 | 958 |
| Rows of 128 floats | 4,107 | 1,811 |
| `table[ids] = rows` | 1,487 | 1,093 |
| `table.add` | 1,396 | 990 |
| Loading, GB/s | 1.1 to 1.3 | 1.1 to 1.6; 0.9 for Adam's layout, which has 3.2 times the blocks |

## What went wrong

- I expected the inline states alone to halve the thread's time, and they took off a quarter. The state's sector was a new wait for memory, which nothing loaded ahead.
- They also made loading a third to a half slower, since such a block is no longer sent whole. Most of that was a check, byte by byte, of whether the patches set all of the block.
- Sections of 60 and 124 KiB in place of 32 gave 10.2 and 8.9 s of training against 9.3, and no less kernel time for a row. They were not kept, since they hold the link longer.

## What stands in the way

This is training alone in the main job, with bags on the wire, which took 9.3 s. The figures are ns for a distinct row, from one profile of the four servers' write threads.

| | the product | the prototype, over loopback |
|---|---|---|
| Kernel: TCP, the bridge, the token buckets, waking threads | 480 | 240 |
| Polling and switching | 130 | none |
| Six CRCs of the row, and those of the state | 200 | |
| Finding the block, and waiting for its memory | 170 | |
| Checks and bookkeeping in the store | 150 | |
| Expanding bags, and stepping | 100 | |
| Sector sums | 80 | |
| Commits and the log | 70 | |
| Copies and allocation | 130 | |
| The rest | 120 | |
| All but the first two | 1,020 | 290 to 360 |

The kernel and polling alone come to 610, so 700 needs fewer messages as well as shorter code. The rest is flat: a block's patches are parsed about ten times, each time by a part that is written for any write.
The next step would be one pass for a settled block with sound sums, at the primary and at the backup, with the general code for all others. Two of the CRCs only guard a bag's expanded gradient inside the server,
and the backup's of the old row could go if the primary sent the block's new checksum.

[prepared-writes.md](prepared-writes.md) goes on from here. **Writes were not divided among threads.** Three fifths of the thread's time is under the machine's lock, so moving only the sockets to other threads could give 1.6 times, and not 3.
That needs a lock, commits and a log for each group of shards, and a simulator that interleaves them. It was not begun. With two cores a server, whose other threads take 620 ns a row, it could gain 1.5 times at most.

**Overwrites of the same blocks by several nodes** still pay for [asking whether their programs live](bugs/a-killed-programs-write-came-late.md). In one run of `contended_writes`, four nodes set 1.86M rows a second in the same blocks and 2.52M in their own.
