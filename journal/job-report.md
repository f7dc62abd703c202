# A job's report

## The problem

A new user could not learn why a job was slow. `ff_stats` had no time waited and nothing for each table, and it mixed units: one run gave 306,258 reads, 247,850 misses and 15,492 fetched blocks.
With one server of three stalled, batches went from 1.0 to 16.7 ms, and no command named that server. A job's name appeared nowhere. [slow-jobs.md](../docs/guide/slow-jobs.md) describes what was built.

## Where the counts lie

| option | why not, or why |
|---|---|
| In each process, as `ff_stats` keeps reads | A loader's workers would be missing from the report, and the agent could not show the job to an operator. |
| One shared set, with locked additions | A hit of a block takes about 100 ns, and a line that four threads add to costs as much. |
| In each thread, flushed now and then | It needs a rule for flushing, and an idle thread's last reads never show. |
| **Shared memory in stripes** | Each channel and each desk already has one holder at a time, so its number picks a stripe that needs no lock. The agent, started reads and holders beyond the first 32 share one more, with locked additions. Unused stripes take no memory. |

Only the last was built. The others were rejected on paper.

Tables are counted by name, and not by region. My first design had the agent give each opened region a slot, but the agent opens by id and often has no name.
A server that reloads 26 tables each minute would also have used up the slots in ten minutes. So the library enters a name at its first use, and a small table from id to number serves the agent.

## Which server is slow

I first meant to charge each wait to the server whose answer ended it. That blames the wrong one: a batch's first wait is a whole round trip, and the quickest server ends it.
The agent already times each message, so it adds that time to its server. A server that holds a whole table gets longer messages, so it must be slow for each byte too.

## What counting costs

Alternating runs could not resolve 1% on a busy machine: a row's hit from Python took 610 to 707 ns before, and 668 to 969 after, and a miss 25 to 29 µs before, and 20 to 25 after.
These are the counting functions' parts of a profile of the calling thread, in Python loops that do nothing else. What was inlined elsewhere is not in them.

| loop | part of its time |
|---|---|
| Single rows that all hit | **2.4%**, about 15 ns a call |
| 26 tables of 8 rows that hit | 1.1% |
| 256 rows that hit | 0.6% |
| Single rows that miss | 0.5% |
| 4,096 rows that mostly miss | 0.1% |

So the aim of 1% holds for jobs that fetch anything, and not for a bare loop of tiny hits.

## Does it name the cause?

`tools/slow_jobs.py` runs eight jobs on real processes, with 100 µs of delay each way. I wrote them together with the rules, so they are no independent test.

- In the first run seven were named first. The stalling server was not named: it took 2.6 times as long as the others, and I had asked for 3. It had doubled the job's waits, so the rule now asks for 2.
- In the second all eight were named, and seven first. The small cache came after "full link", which was also true: 309 MiB had come in 0.15 s of waiting.
- A scan that was 99% prefetched was first told to make larger calls. That advice now needs more demand than used prefetches.

The estimate of what prefetching saved first used only the wait for each byte of demand. A job whose hints all work has almost no demand, and its waits are for late hints, so that would have said 7 s where the truth was 0.4.
It is now at most one answer's time for each call that did not wait.

| job | estimate | measured, against no prefetching |
|---|---|---|
| A scan, in calls of one block | 11.2 s | 6.3 s |
| Batches with hints | 0.46 s | 0.21 s |

Both are about twice too high, since the few demand reads were the job's first, and slow. It is good for the order of magnitude only.
