# What a row's step costs a server

**Problem.** At full scale the training program spent 10.8 of its 15.2 s in the optimizer's steps. Each server's writing thread was busy for three quarters of the run, and the agent and the programs mostly waited for it.
The thread spent about 2.4 µs on a row's two copies. It now spends about 2.05, so **the targets are still missed**.

All figures are from 16 cores of a VM whose other cores were compiling. Runs of one binary differ by up to 15%.

## The floor

A parameter server spends about 0.3 µs outside the kernel to read and then step a row, nearly all of it waiting for memory. Two copies need two such waits. They also need five checksums of 256 bytes, at 16 ns each,
and three passes through a socket. That suggests 0.6 µs. The rest is spread thinly, and no function has over 5% of the thread:

| part of the thread's time, roughly | % |
|---|---|
| Waiting for rows, checking, stepping and patching them | 43 |
| The kernel, with idle polling. A section of 120 rows takes nine messages. | 27 |
| Noting commits, debts and sharers | 9 |
| Paying debts | 7 |
| Allocation, decoding, and waiting for the lock | 14 |

## What was tried

| change | what it gained by itself |
|---|---|
| Debts kept by extent, with the last one remembered. A shard is checked once for each extent, and a state's block is loaded ahead. | The debts fell from about 9% of the thread to 6%, and finding states from 3.9% to 2.3%. |
| Sharers are taken after a write's last block, since each exchange waited for that block's stores. | From 1.6% to 0.3%. |
| Steps overwrite their gradients, in place of filling a new buffer. | Nothing that could be seen. It is kept since it needs one buffer less. |
| A backup gives up the sums of a block that it patches. | Hashing sectors fell from 5.4% to 4.5%. |
| Sums on huge pages, which the warmer fills in ahead, so that no read waits for one. Every large store now pays their 3% of memory. | Loading rows and sums ahead fell from 3.4% to 2.0%. |
| Sections of 124 KiB, again | Nothing: 2,111 ns a row against 2,099. Not kept. |
| The whole write path as one unit at `-O3`, with far more inlining | Nothing: 2,027 against 2,070. The guess was that calls made the profile so flat. Not kept. |
| The heap on huge pages, with a larger cache of free chunks | 2,107 against 2,283, in one run each, which is within the noise. Not kept. |
| Four threads that check, step and patch parts of each write, while the one with the lock then notes the commits ("Try patching a write's blocks on several threads") | On two servers, steps took 1.30, 1.54 and 1.58 s against 1.50, 1.45 and 1.58. Adds took 0.82, 0.72 and 0.87 against 0.71, 0.84 and 0.70. Not kept. |

The last could have gained 1.35 times at most, since it divides only the first 43%. Probably the blocks' records and patches, which must then cross between cores, cost as much as that. It also kept three more cores spinning for each server.

| training at its best, at full scale | seconds | of them in steps | in the checkpoint |
|---|---|---|---|
| before | 14.1, 15.1, 14.5 | 8.1, 8.2, 7.7 | 3.9, 4.7, 4.6 |
| with these changes and [shared frames](shared-frames.md) | 10.4, 9.3, 8.5, 9.1 | 7.5, 6.5, 6.0, 6.5 | 0.5 each |
| the parameter server | 4.6, 4.7 | | 2.4, 2.6 |

The first run in each line was under a profiler. With the older calls, training went from 9.9 to 9.4 s in one run each. Batches of 256 to 65,536 row updates are at 0.26 to 0.63 of the floor, as they were, and a load at 0.76 against 0.67, in one run each.

**Left.** Only a design that also divides the sockets and the commits can gain more than twice: each thread would own some shards, with its own connections to every agent and peer. A write's record, its claim and its
invalidations rely on one order for each link, so that is a change to the protocol. It was not built.
