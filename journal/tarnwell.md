# Tarnwell after groups and the new read path

**Nothing here shows that the promises hold at Tarnwell's size.** The full simulation was not run. Every figure is from one run, on a busy machine.

## The daemons' costs

`daemon_costs`, three runs on one core each, in CPU microseconds. On many cores it measured the daemons' polling, and a single read cost an agent the read's whole time.

| work | server | agent | charged before; now |
|---|---|---|---|
| A block read, in batches | 3.05, 2.42, 2.56 | 2.81, 2.18, 2.34 | 1.3 and 1.2; 2.55 and 2.35 |
| A block written again | 2.43, 2.27, 2.30 | 1.12, 0.96, 1.02 | 1.5 and 1.3; 2.3 and 1.0 |
| A prefetched block | 2.60, 2.30, 3.02 | 4.02, 3.65, 4.69 | The agent pays 1.4 more for it. |
| A row of 128 bytes, in batches | 0.12, 0.13, 0.17 | 0.05, 0.06, 0.07 | 0.04; 0.05, besides its bytes |
| A single row | 11.7, 14.1, 16.6 | 14.9, 17.0, 21.4 | About 7 at each, unchanged |

The last row includes sleeping and waking, which polling threads don't do, so the cost of a message was kept. The others include their system calls, which the simulator charges again.
An agent now has four threads for demand and two for prefetches. The library's costs were not measured again.

With these costs, an incast of 200 jobs that do nothing else has a p99 ratio of 2.14. It was 1.498. `AnIncastKeepsItsP99WithTheMeasuredCosts` is an expected failure.

## Two faults

**`bench` put all the data on one group.** It loaded every region as one tenant's, and a tenant's regions lie together. It ignored `min_servers` too. It now has an owner for each group.

**Hints of rows stood still for a program that read every second row.** Shares were 97% off after a server's death. I guessed that a shard had left the contended server, but none had.
The library follows a reader by a sample of the rows that it has brought, which was every 64th. Once some hints had been dropped, the flooder read none of those, and the window stayed full for 200 ms at a time.
With uneven gaps the error is 0.4%. `KeepComingForAProgramThatReadsEverySecondOne` fails without them.

## A tenth of the size, simulated

| `tarnwell.toml --promises --size 0.1` | million blocks/s used, for an aim of 4: whole run; while every job ran | p99 ratio | share error |
|---|---|---|---|
| With even gaps | **3.82**; 4.62 | **1.57** | **97%** |
| Now | **3.82**; 4.73 | **1.53** | 0.4% |
| `--crowd 1.25` | 4.60; 5.42 | 1.41 | 0.7% |
| With `rack-loss.toml` | **3.78**; 4.51 | 1.45 | 0.4% |

No read was wrong, and no write was lost. The ratio that breaks is that of batches of 256 embedding rows, and was not traced.
At `--size 0.2 --length 0.15` it was 1.37 with the former costs, and 1.50 with these and a rack's loss.

## Waiting less for a late prefetch

Simulated, `tarnwell-scaled.toml` breaks p99: by 1.89 at full size and half the length, and by 1.90 at a quarter of both. A read waits for up to a miss for a prefetch that is due, and may then still have a miss to make.

| at a quarter of both | p99 ratio |
|---|---|
| As it is | 1.90 |
| Without relays, which I had blamed | 2.26 |
| A read waits for 0.4 misses at most | 1.41 |
| Both | 2.37 |

The shorter wait was not kept. A prefetch that has just left its server is half a miss away, and was then fetched twice, so `IsSentOnceWhileTheBulkLaneIsPrompt` failed, at 0.45 too.

## A million files

Creation ran at 2,006 a second to the end on the busy machine, and at 5,700 for the first 74,000 on quieter cores. The CPU time for each file rose from about 115 to 180 µs at the controller, and from 115 to 140 at etcd.
Commits took 55% of the time, so pages and the log's entries are now compressed. Three functions that search a binary tree of random request ids took a fifth of the controller's CPU, and it is now a B-tree.
The two changes were not measured apart.

With both, one run went to its end, at a load of 7 to 78. It made 3,473 files a second (5,480 for the first 400,000), and 900 jobs took 82 s to open 1,000 each, where the earlier code took 48 under another load.
A controller took over in 0.40 s, and had 1,549 MiB at most. etcd had 520 MiB, in place of 2,030. Closing the 900,000 took over three minutes, and the cause was not found.
