# The figures in the manual of 0.3.0

These stood in the manual of release 0.3.0, each beside its target. Those of unmodified programs are older. [full-scale-figures](full-scale-figures.md) has the runs of the whole programs.
Unless a section says otherwise, these are real processes at full rate, over loopback, on an otherwise idle 32-core AMD EPYC virtual machine.

The next three sections give ratios of their medians. Those for 32 servers are at a quarter of the scale, so they don't show what more servers alone cost:

    ./dev bench --seed 2027 --servers 32 --scale 0.25 --programs training serving graph

## Recommenders

| time | over | 4 servers | 32 servers | target |
|---|---|---|---|---|
| Training, `fairfetch` | the parameter server | 4.5 | 5.8 | 1.25: **missed** |
| Training, `fairfetch-best` | the parameter server | 5.8 | 5.3 | 0.5: **missed** |
| | `local-best` | 8.7 | 5.8 | 1.5: **missed** |
| Serving, `fairfetch` | the parameter server | 2.4 | 2.3 | 1.25: **missed** |
| Serving, `fairfetch-best` | the parameter server | 1.6 | 1.1 | 1: **missed** |
| | Valkey | 0.95 | 0.90 | 0.5: **missed** |
| | `local-best` | 2.5 | 2.7 | 1.25: **missed** |
| Its p99 | Valkey's | 1.01 | 1.03 | 0.5: **missed** |
| Its p99 beside two trainers | its p99 alone | 1.7, and 1.8 at worst | not run | 2: met |

- **At full scale, training is slower on `fairfetch-best` than on `fairfetch`.** The optimizer's steps take 10.8 s of its 15.2, and the snapshot 2.1.
- The kernels alone, which is `local-best` over `local`, take 0.50 of the time in training and 0.75 in serving.
- The last line is from `tools/whole_programs/serving_beside_training.py --seed 2027`, at a quarter of the scale. The median request takes 2.6 times as long there.
- A snapshot holds a call back for 0.1 s at most. The call also shares its links with the copying, so the target for its whole time is 0.2 s. [On a busy machine](snapshots.md#speed), `tools/time_snapshots.py` gave 10 ms for calls of 100 rows, but 224 ms for calls of 26,000 rows to 26 tables: **missed**.

## Graphs

| time | over | 4 servers | 32 servers | target | 5% local, and 50 µs each way | its target |
|---|---|---|---|---|---|---|
| The program, `fairfetch` | the parameter server | 2.1 | 2.2 | 1.25: **missed** | | |
| The program, `fairfetch-best` | the parameter server | 1.2 | 1.6 | 0.5: **missed** | | |
| Its sampling with features | `local-best` | 3.0 | 5.5 | 1.5: **missed** | 4.7 | 3: **missed** |
| Its uniform walks | `local-best` | 4.0 | about 8 | 1.5: **missed** | about 9 | 3: **missed** |
| Its weighted walks | `local-best` | 2.7 | about 4 | 1.5: **missed** | about 6 | 3: **missed** |
| Its node2vec walks | `local-best` | 2.1 | about 3 | 1.5: **missed** | about 5 | 3: **missed** |

Each run starts with an empty cache. The runs with a delay use `--scale 0.25 --local 5 --delay-us 50`. At that scale, local walks take 20 to 60 ms and are printed to the nearest 10, so their ratios are rough.
The kernels alone, which is `local-best`, take 0.50 of the parameter server's time. They walk on four threads and its kernels on one, which favours fairfetch.
On one thread of a busy machine, with a local graph of 16 million edges, our sample took 14 ms and pyg-lib 0.4's took 118. For 32,768 walks it was 26 ms and 190.

`tools/rows/strings.py` times 1,024 random strings of 100 bytes over local Arrow. The target is 2, and this is one run on four servers:

| local | as a list | as an array of Arrow |
|---|---|---|
| A quarter | 1.12: met | 4.19: **missed** |
| All, pinned | 0.35 | 0.81 |

## Files

    ./dev bench --files --seed 2027

| measure | result | runs | target |
|---|---|---|---|
| The columnar program through the mount, over local files | 2.8, and 3.4 at worst | 3 | 1.5: **missed** |
| The same with 50 µs of delay each way, over none | 1.05 | 1 | 1.15: met |
| Through fsspec, over local files through fsspec | 1.35, and 1.43 at worst | 3 | 1.25: **missed** |
| Polars through the mount, over nginx | 1.7, and 2.0 at worst | 3 | 0.9: **missed** |
| One thread reads a file of 2 GiB through the mount, of an emulated 25 Gb/s link | 32% | 1 | 90%: **missed** |
| `put` of 10,000 files of 64 KB | 3.2 s | 1 | 5 s: met |

A slightly earlier build on 16 cores of another machine gave 0.78 for Polars and 69% for the large file. The cause of the difference is not known.

## Rows

    ./dev test release    # builds the tool, and installs memcached
    tools/rows/targets.py --row-bytes 128 --kinds sealed --seed 2027 --rows 500000

Each figure is fairfetch's time over a peer's, with four servers. Rows are sealed and have 128 bytes, or 4 KB in the scan.
This is one run, which gives the geometric mean of its cases. **Only one target is met.** [Three earlier runs](read-path-figures.md#reads-against-their-targets) show the spread.

| time | over | mean | worst case | target |
|---|---|---|---|---|
| Batches of 256 or more, from one thread | memcached | 0.61 | 1.02 | 0.45: **missed** |
| | bare TCP | 2.02 | 3.32 | 1.2, and 1.5 at worst: **missed** |
| The same, from four threads | memcached | 0.57 | 0.91 | 0.35: **missed** |
| | bare TCP | 1.83 | 2.84 | 1.2, and 1.5 at worst: **missed** |
| CPU for those batches | memcached | 0.65 | 1.21 | 0.5: **missed** |
| Batches of 16, from four threads | memcached | 0.97 | 1.15 | 0.85: **missed** |
| One miss, p50 | bare TCP | 1.43 | | 1.6: met |
| All hits | local memory | 2.25 | 2.70 | 1.6, and 2.2 at worst: **missed** |
| A hinted job that computes for 200 ns a row | local memory | 1.85 | 2.28 | 1.25: **missed** |
| One thread's scan | memcached | 0.97 | 1.62 | 0.5: **missed** |
| CPU for the scan | memcached | 2.11 | 2.93 | 0.7: **missed** |

## Writes

    build/release/bin/row_updates --seconds 0.05

One writer, four servers, uniform ids and two million rows, on 16 cores of a busy AMD EPYC VM. Medians of three turns. The *floor* is a bare store with two copies, and no agent, leases or retries.

| rows in a batch | 1 | 16 | 256 | 4,096 | 65,536 |
|---|---|---|---|---|---|
| 128 bytes: millions set a second | 0.027 | 0.20 | 1.41 | 3.18 | 6.00 |
| of the floor's rate | 0.79 | 0.65 | 0.35 | 0.22 | 0.29 |
| 512 bytes: millions set a second | 0.028 | 0.18 | 1.31 | 2.28 | 3.01 |
| of the floor's rate | 0.81 | 0.64 | 0.59 | 0.57 | 0.69 |

Adds are up to 7% slower, and an optimizer's steps take about twice as long as adds. The target of 0.7 is **missed** for all but single rows, since a server applies both copies' writes on one thread. A load ran at 19 Gb/s, which is 0.65 of the floor's rate, and at 0.76 to 0.93 in three earlier runs.

## Many servers

`tools/group_rows.py` times batches of uncached rows on the running cluster. These are medians of three alternating runs, with their range, with all daemons on 8 cores of a busy machine.

| µs a batch | 8 servers | 100 servers |
|---|---|---|
| 256 rows of one table | 231 (150-233) | 214 (197-291) |
| 64 rows of each of 26 tables | 1,246 (1,135-1,393) | 1,292 (1,242-1,700) |

On 16 cores the eight servers have a core each and poll, while the hundred sleep, and take twice as long.

## The catalog

`catalog_load 4 32000 200` makes 128,000 files of 1 KB on real processes: three controllers, four servers and five nodes. This is one run on 16 cores of a machine that was busy with builds.

| measure | result |
|---|---|
| Files made, written and sealed, in batches | 7,900 a second |
| The same without data, one by one from 128 jobs | 700 a second, and up to 2,400 in earlier runs |
| First openings, in batches | 80,000 a second |
| The same, one by one from 200 jobs, with their attaching | 11,000 a second, and up to 28,000 in earlier runs |
| Opening a file again on a node | 27 µs, with a p99 of 378 |
| Deletions, in batches | 11,000 a second |
| Sent to an idle agent | 2.4 KB a second, during all of these |
| From a controller's death until a replacement is read | 0.11 s |
| The controller's memory at its largest | 149 MiB |
| A server's memory for each copy of a file | 6.1 KB, of which room and quotas count 4 |

**A million files are made more slowly.** On the idle machine, `catalog_load 4 250000 900` had not made them when it was stopped after 210 s, which is under about 5,000 a second.

## The row cache

`build/release/bin/row_cache hits` times the cache alone, on a 2.1 GHz Xeon (Emerald Rapids) VM whose other cores were busy. Each figure is the median ns a row of
11 turns, for uniform ids in a table of 128 or 256 MiB.

| row, batch | cached | pinned | plain gather | gather with software prefetch |
|---|---|---|---|---|
| 128 B, 16 | 52 | 40 | 40 | 23 |
| 128 B, 4,096 | 30 | 18 | 33 | 11 |
| 512 B, 16 | 62 | 92 | 91 | 39 |
| 512 B, 4,096 | 54 | 48 | 93 | 32 |

`row_cache misses` gives the miss rates of several kinds of traffic.

## Unmodified programs

    fairfetch cluster up --servers 2 --nodes 1 --link-gbps 25 --delay-us 10
    run="python3 tools/run_times/time_programs.py --local 25 --prefetch readahead auto"
    $run --scale 8 sort graph; $run --scale 1 shuffled; $run --scale 4 sqlite lookups volume

Seconds with a quarter of the plain run's peak local, over an emulated link. Each is the median of three runs on 12 cores of an AMD EPYC VM whose others were busy.

| program | plain | `readahead` | `auto` |
|---|---|---|---|
| GNU sort, 20 logs that are each in order, 62 MiB | 0.23 | 2.13 | 0.83 |
| GNU sort, 1 KB records with random keys, 13 MiB | 0.04 | 1.27 | 0.60 |
| SQLite in memory: load, index, scan, update, 46 MiB | 0.38 | 1.43 | 1.06 |
| SciPy: products, BFS, Dijkstra, components, 117 MiB | 0.84 | 2.01 | 1.49 |
| NumPy, batches of random rows, 112 MiB | 0.33 | 3.07 | 0.99 |
| SciPy, a 3-D blur, 83 MiB | 0.52 | 1.79 | 1.74 |
