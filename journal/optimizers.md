# Optimizers at the servers

**Problem.** A table could only be added to. SGD adds, and Adagrad's sums nearly do, but Adam's moments don't: two trainers that read the same moments lose a step. So a row and its state must change
together at the server, for tables that were stored with no room for a state and that others have open. The protocol's only atom is one block: a failure may undo the last write of any block, whatever the others keep.

## Where the state lives

None but the last of these was built. Each was given up on paper.

| option | why not |
|---|---|
| In the row's own block | It is atomic for free, but the table must be copied to a wider layout, which ends every open handle. |
| In an annex that makes a block longer | Also atomic, and the fastest. But room, quotas, checksums, mending, reads, saved files and snapshots would each have to learn of a second kind of bytes. |
| In any region. The state's server works out the change, which is then added to the row. | A trainer that dies between the two leaves a state without its step. |
| In a region on the same shards, with both blocks in one message to the backup | A closed link sends the blocks again one by one, and a merge takes each block's highest version from any server. Either can keep one half. |
| **In a region on the same shards. The row's new version carries the state as a debt, which the primary pays afterwards.** | Chosen. The row's block alone says whether the step happened, and the state is an ordinary region to all the rest. It costs a second hop to the backup. |

A payment that has to wait is made afresh from the block's debts, since patches that were made earlier could undo a later step's. `spec/steps.pml` fails without that rule, and without each of four others.
In the simulator and on real processes every gradient is 1, so that a row's weight and its state each tell exactly how many steps it has had.

Adam's count of steps lies in the state's first block, and is read before each step and added to after it. That makes three round trips, but trainers that take turns, or go on from a snapshot, then equal one `SparseAdam`.

## What went wrong

- A state's extent can be one block long, and the agent used one route for eight blocks' prefetches. The wrong shard answered with zeros. No test had a state long enough, and the training program's check of its checkpoint found it.
  `test_a_long_state_is_read_from_the_shards_of_its_rows` fails without the fix.
- Waiting gradients were marked by minus zero in the gradient of the module's switch, so that `model.zero_grad()` would show. A penalty on all parameters adds plus zero to that, and the step was silently lost. The mark is now -2^-70.

## Speed

Four processes each read and then stepped 193,000 rows of 256 bytes in 26 tables, six times, on four servers. The figures are from 16 cores of a VM whose others were compiling, and runs of one binary differ by up to a fifth.

Each server's bulk thread is busy for over 80% of the time, so a step costs what that thread spends on a row's two copies. At first that was 2.5 µs, most of it in cache misses:
whatever is touched again after a round trip has left the cache.

| change | what it gained by itself |
|---|---|
| Debts in a pool that reuses the last freed place, and not in the hash table's slots | Nothing. They took 18% of the thread before and 19% after. My guess had been that few are alive at once. |
| Loading a whole payment's debts in three short loops first | From 19% to 10%. |
| A row's checksum in four chains | From 3,400 samples to 2,400. |
| Loading the states ahead, and checking a row's sums once and not twice | The sums fell from 8% of the thread to between 5 and 6%. These two were not timed apart. |
| Sections of 124 KiB and not 32 | Nothing: 2.0 to 2.4 s of writing, against 2.0 to 2.4. Not kept. |
| Two bulk threads, so that one uses the sockets while the other has the lock | Nothing: 2.0 to 2.6 s, against 1.7 to 2.4. Not kept. |
| A heap on huge pages | Nothing: 2.0 to 2.3 s, against 2.2 to 2.3. Not kept. |

The shares before the first change are from the training program. Together, writing fell from between 2.4 and 3.1 s to between 2.0 and 2.4. Plain adds of the same rows take 1.0 to 1.2 s.

For batches of 256 rows the loss was elsewhere. A server's bulk thread slept after 20 µs, so a write woke it as primary, as backup and as primary again. It now polls for 300 µs after a write's message, while that usually pays.

| millions of rows a second, in batches of 256 | 128 bytes | 512 bytes |
|---|---|---|
| before | 0.74 | 0.66 |
| polling | 1.44 | 1.17 |
| polling on a core of its own (not kept) | 1.35 | 1.17 |

Half of the blocks' records lie in two cache lines, and only the first was loaded ahead. Loading both took 5% off a server's time outside the kernel for batches of 4,096, which the rate's noise hides.
Finding the piles of 64 rows before storing to any took 12% off the library's sorting of them, and nothing off a batch. It was not kept.

[A later design](lean-steps.md) keeps the state in the row's own block, for tables that name their optimizer.

**Left.** The parameter server keeps one copy, has no checksums, and steps on two threads for each server. A fairfetch server applies both copies' writes on one thread, under one lock, and no function takes over 6% of that thread any more.
Only dividing a server's shards among threads that each have their own commits would close the gap.

## What testing found

A separate load had two trainers and a pair of ranks step the same hot rows under faults. In one run, with clean restarts among 46 faults, a row-wise state fell behind its rows for good, and their weights fitted no serial order.
Saved files left the debts out then, and `SavedData.KeepsTheDebtsOfItsBlocks` fails without them. The other runs before that fix held, through 421 faults, and so have all since, through more than 500.

- A second backward pass that reached all parameters, such as a regulariser's, added zero to the switch's minus zero, and the table silently took no step.
- A table in two groups took two steps, and an array took a rate of NaN.
- After `torch.save` of a whole model and its optimizer, the loaded pair could not step.

All of these are fixed. 91 random cases of rule, width, length and options equalled their references. So did 70 on three ranks, which mixed accumulation, `no_sync`, unused tables, clipping and overflows under `GradScaler`.
