# Hints and started reads, on a thread of the library's

## The problem

One of the agent's threads cached a job's hinted rows, at 2 to 3 million a second, so a hinted job took up to 3.3 times its time in local memory. Now that the agent
never looks at a row ([library-reads.md](library-reads.md)), somebody else must check and cache what a hint brings, after the call has returned.

## Who finishes a hint

| option | outcome |
|---|---|
| The hinting thread, in its next call | Not built. It would pay for all lookups, sums and copies itself. A loader process that hints for a trainer may make no next call, and a started read would stop after one window. |
| The agent, running the library's code for the job | Not built. It would write into memory that a tenant can scribble on, and one tenant's rows would again take the node's threads. |
| **A thread of the library's** | Chosen. The caller copies its ids, marks an eighth of them, and wakes the thread. |

A library's thread can keep a process alive, take its signals, and be missing after a fork. So this one starts at the first hint, blocks all signals, and ends after
an idle second. A forked child starts its own.

## A read that catches up

A read that comes before its hint has been fetched should not fetch the rows again. But a read of other rows must not take the thread's lock. So the hinting thread
leaves a sample of its rows' positions in a table without locks, and each read looks its first and last 128 rows up there.

We first wrote the rule "most of this read's misses have been hinted", and dropped it on paper. A trainer hints the next batch and then reads this one. Its misses are
the popular rows that it has just updated, which the next batch has too, so it would have dropped the next batch's hints at every step. Now three rows must be as far
apart in the read as in the hints. A read in another order is not recognised, and may fetch rows twice.

## How far ahead

Hints run a quarter of the rows' room ahead of their reader, who may be another process, and whose hits tell nobody. One shared count of unread bytes would fill up
with rows that are never read, and then stall. So the thread keeps 128 samples of what it has brought, and looks at their marks in the cache only when the window is full.

## A started read that nobody hurries

It is a prefetch, so other tenants' demand can hold it up for any time. Failing it at the job's timeout would give an error where a plain read would have worked.
Never ending it would hang a program that only polls. So a read that has stood still for one timeout since it was first polled becomes demand, and gets one more.

## Measured

A job hinted its next 4,096 rows, read the present ones, and computed for 200 ns a row. At first it took 1,080 ns a row with uniform ids, against 213 in local memory.
Each of four servers kept four threads spinning, on 16 cores, so the job waited out time slices. With the servers' bulk threads asleep, and the table of repeats
started afresh whenever nothing is under way, one run on a busy machine gave these multiples of the time in local memory. The target of 1.25 is **missed** in all cases but one.

| row, ids | 5% cached | 25% cached |
|---|---|---|
| 128 B, uniform | 1.85 | 1.56 |
| 512 B, uniform | 1.95 | 1.61 |
| 512 B, Zipf 0.9 | 1.42 | 1.22 |

We suspect the round trip, since every thread on a prefetch's way sleeps. We tried three times the window, and then also a thread that polls for 100 µs. For 128-byte rows
with 5% cached, two turns each gave 318 and 417 ns as it is, 281 and 510 with the window, and 397 and 260 with both. The machine was too noisy to decide, and each
costs memory or CPU, so neither was kept. They are worth a run on an idle machine.
