# Reservations: a loader's copies within `local_bytes`

## The problem

The [loader](rows-of-coming-batches.md) and the [sketch of weights](weight-sketch.md) both keep copies that the row cache can't hold well. A job has one budget, which its processes share, and its cache faults all of it in when it starts.
So whatever the copies take must come out of the cache.

## Options

| option | outcome |
|---|---|
| Put the rows into the row cache, marked as hinted | Not built. That cache is a log, which promises no row's stay, and the misses that pass through would push them out. A sketch isn't rows at all. |
| Lend the program pages of the cache | Not built. The agent can't know that a process whose connection has ended has stopped writing them, and a process drops its cache when its agent goes. Either would give wrong rows. |
| Let the program hold segments of the row cache, as writers do | Not built. It needs no message, but a pin could then be refused, and it has the second of those faults. |
| **The agent takes pages out of use and frees their memory, and the program allocates its own** | Chosen. It is only accounting, so no failure of it can change a byte that is read. |

The pages of one step belong to nobody while their memory is freed, since a pin could otherwise get one just before it is zeroed. That way the freeing needs no lock.

A reservation first belonged to a handle of its own, so that it would end as a pin does. But opening a region again asks a controller, and a loader would then have waited through a controller's outage. Its end is now queued with the closes.

Pins and kept tables come first, since `pin` has a documented limit and a topology is worth more than features. They don't wait for the holder, so an idle sketch in another process can keep the job above `local_bytes` until its graph is next used.
Freed pages come back as small ones, and what that costs later hits was not measured.

## Keeping a topology while features pass

A kept table's time is counted in the job's missed bytes, and it had three caches' worth. One batch of wide features can be more, so the table was let go between two samples, or its count began anew before it was ever kept.
Now the gap between two of a table's misses counts as one cache at most, and a table that returns after it was let go gets four times as long, up to 64 times. An idle table still goes.
`ATableStaysHoweverManyFeaturesPassBetweenItsReads` has eight caches of features between its reads.

`table.pin()` took a whole region, so a stored graph's lists couldn't be pinned without its weights. It now ends with its table. It still starts with the region: a pin with a first block of its own would put a subtraction into
every pinned hit, and the tables worth pinning come first in a stored graph.

Testing that showed that the predictors saw short calls that hit a pin, and fetched the same blocks into the block cache: 200 to 440 for each pass over a pin of 960. They no longer see those.
