# Checking copies that nobody reads

## The problem

A writable block is read only from its primary, and a copy was checked only when it was read, loaded or moved. So a bit could flip in a backup, and stay
for months while `status` showed nothing. One later loss, which the product promises to survive, then gave `FF_CORRUPT`.
[An earlier entry](bugs/unread-damage-goes-unnoticed.md) left it, since a check only shortens the time. But that is all that rebuilding does for a lost server, too: it turns "for ever"
into a bound that an operator can see.

## The design

The mender already had all that follows a failed check. The scrubber only walks the shards in which its server has a part, and calls that check.

| choice | other option | why |
|---|---|---|
| On the bulk lane, stopping after any block if a read waits for the lock | With the timers, 32 blocks at a time, as in the first rough patch | Timers run on the thread that serves demand. By arithmetic, 32 blocks that miss the processor's cache hold the lock for about 15 µs in each millisecond, so over 1% of reads would meet them, which is where p99 looks. This was not measured. |
| An interrupted step goes on at once | It waits for the next millisecond, as first written | At 333,000 reads a second a step would be cut after a few blocks, and a pass would be slowest on the busiest servers. |
| 32 blocks a millisecond | A fixed period, such as a day | A fixed rate has a fixed cost, and small stores are checked often. 512 GB takes about 70 minutes. |
| A second's rest between passes | None | A server that holds little can sleep. |
| The age counts from the start of the last whole pass | From its end | Only that bounds how long a block has gone unchecked. |

## What it costs

One job reads 200,000 random blocks of 1 GiB on two servers, with 2% local and no prefetching, so each server scrubs all the time. Real processes on an idle 32-core EPYC VM, six alternating runs
of 758a505 and 83059cb. Each cell is the median, with the range.

| | without | with |
|---|---|---|
| p50, µs | 41.9 (40.8 to 43.1) | 42.4 (41.3 to 43.1) |
| p99, µs | 77.1 (70.9 to 86.8) | 78.8 (71.4 to 91.4) |
| p99.9, µs | 116 (108 to 137) | 118 (106 to 134) |
| longest read, ms | 0.41 (0.35 to 4.1) | 0.67 (0.38 to 2.1) |
| stall, s | 8.71 (8.36 to 9.13) | 8.71 (8.47 to 9.16) |

Every median lies within the other's range.

## What is left

A flip and the loss of the other copy within one pass are two faults, and give `FF_CORRUPT`, never wrong bytes.

## Tests

`SecondLoss.IsSafeOnceNothingIsDegradedAfterDamageThatNobodyReads` was an expected failure. `Scrubbing.MendsEveryBlockOfEitherCopyInEveryPass` damages every block of one server twice, and
then loses the other.

## What testing found

Three real servers held a shared, a sealed and a private region of 12,000 blocks each, while two threads wrote and one read a quarter of the first. In each of 12 rounds, a bit was flipped in 0.2%, 5% or 90% of one server's blocks, 204,388 in all.
In half of the rounds that server was also paused. Five seconds later another server lost its memory. Of 1,483,008 reads, which went over every block in each third round, none failed, was wrong or was stale, and none of 466,672 writes failed.

A flip in both copies of one block gave `FF_CORRUPT` until the block was written whole. `status` doesn't show such a block, though the scrubber has found it.
