# Long batches

**Problem.** Reading a region in slices took up to 1.5 times as long with `auto` as with `off`, and neither came near the link. A batch had 64 reads in flight,
less than the path holds, and refilled them half at a time. The agent copied each block a second time, for its ticket. Guesses raced the batch for the same blocks, and each then cost a
request and a promotion.

| option | verdict |
|---|---|
| Let the batch hint its own blocks | They would be prefetches, though a program waits for them, and would queue behind its own hints for the next batch. Not built. |
| Announce blocks in the event ring, and watch the cache | Behind a few thousand hits the announcement is half a millisecond late, and a stalled reader needs a rule for when to stop watching. Not built. |
| **A ticket for a group of 16, answered once they are cached** (14f6430) | Chosen. Deadlines, sleeping and restarts are a ticket's. Whatever is missing afterwards is read again singly, so nothing depends on a block staying. |

A group's blocks wait on probation, since a scan's eviction rule would otherwise take them before they were copied. A job's groups may wait for a quarter of its cache.

## Guessing beyond the end

Guesses made within a batch are held until its last access. Dropping them would leave a hole, since a run remembers how far it has fetched. `auto` also skips a run after
its 64th block in a batch, and moves it on at the end: the predictor was 250 ns of a thread that is the bottleneck.

## What went wrong on the way

The first build fetched 0.99 blocks a read under `readahead` and 0.92 under `off`. Landings had two turns for each turn of events, so the events fell thousands behind, and guesses
named blocks that had been read and evicted. Now a turn takes as many events as its landings cause. In that build the demand thread also started the groups, and the planner
spent 16% of its time waiting for the lock and more on lines that the other core held. Groups now start on the planner's thread. These two were not measured apart.

Not promoting a prefetch that a group finds in flight would save a message. It would also leave a waiting read behind other tenants' prefetches, so I did not try it.

## Measured

Gb/s of blocks read, by `data_path slices`, on an idle 32-core EPYC (Zen 3) VM with the default threads. Single runs of 0.25 s, which vary by a tenth or more.

| slice | before: `off`, `readahead`, `auto` | groups, before runs were skipped |
|---|---|---|
| 64 KiB | 6.9, 13.1, 18.6 | 10.7, 13.0, 20.2 |
| 256 KiB | 12.1, 12.1, 7.4 | 16.9, 17.5, 16.0 |
| 1 MiB | 11.0, 8.6, 14.6 | 18.2, 16.4, 16.5 |
| 4 MiB | 11.3, 8.1, 7.1 | 10.9, 14.2, 14.6 |

With runs skipped, alternating pairs for 25 s gave `auto` 0.91 of `off`'s time at 256 KiB and 1.01 at 4 MiB. docs/data-path.md has the rates. One reader stays well under 22.5 Gb/s on
this machine: the bulk thread and the planner are each about 85% busy at 13 to 18. Receiving straight into the cache would spare the bulk thread one of its two copies.
