# Whole programs as the yardstick

The earlier tools timed one table in one thread, against a Redis client written in Python or against the last release. By them fairfetch looked
close to local memory. Real programs have dozens of tables, several processes and hundreds of files, and their users have better choices. `./dev bench`
times four such programs, and fairfetch takes 3.8 to 8.6 times as long as the best alternative. [performance.md](../docs/reference/performance.md) has today's figures.

## Design

A `Program` makes data and checks results, a `Variant` is its code on one store, and the `Testbed` starts every server. So a new way to write a program
is one more class, and other hosts are another testbed. Runs fork from the process that has the data, which therefore must never start Arrow's or Polars' threads.

Checks say what a result means, and don't compare it with the local run's, since another sampler draws other edges. Walks are weighed against each step's exact chances.

**Training's first check failed.** It required that the trained rows halve the loss. With four processes that don't wait for each other, right runs at the smallest scale ended with losses from
0.11 to 0.61, against about 0.65. The parameter server gave the 0.61, so I suspected it, but in one process all three stores gave 0.35426756739616394.
That became the check: the processes first take eight steps in turn, which have one right answer. For the rest it uses a property of row-wise Adagrad,
that a row's first step has a known length. A lost update to a row that several timed steps use would still pass.

`tests/whole_programs` plants bugs that the checks must catch. A review found three that they missed at first: a sampler that always takes a list's first edges, feature rows in
another order, and missing batches. The figures were taken before those checks were added, and before the sum of the features, which is timed, read each row's first word again.

## Making the alternatives fast

Seconds, for three alternating runs on an idle machine, unless it says "busy". The host slowed down during the third.

| tried | result | kept |
|---|---|---|
| Serving on the parameter server, with no cache | 4.56, 4.11, 5.70 | |
| A cache for each process, in huge pages | 3.98, 3.46, 4.45 | |
| One shared cache, in small pages | 3.76, 3.72, 5.42 | |
| One shared cache, with `MADV_COLLAPSE` | 3.64, 3.23, 3.95 | yes |
| Valkey with 1 I/O thread | 5.98, 5.72, 6.12 | |
| With 2, at 1.5 to 1.9 times the CPU | 5.31, 4.88, 6.97 | yes |
| With 4 | 5.45, 5.24, 5.97 | |
| A sample by pyg-lib 0.4, and by NumPy (busy) | 249 ms, 47 ms | NumPy |
| 32,768 walks by pyg-lib, on 4 threads too, and by NumPy (busy) | 227 ms, 63 ms, 27 ms | NumPy |
| Sampling with a cache of features | 2.18, 2.27, 2.92 | |
| With none | 1.79, 1.72, 2.04 | |
| With none, and 4 threads that read, in a later set of runs | 1.02, 1.02, 1.23 | yes |
| pyarrow on nginx with `tcp_nopush` (busy) | 15, where fsspec took 1.9. Without it the two were about equal | off |
| Polars on nginx by its own client, at half scale | 2.70, 2.48, 3.18 | |
| Through a pyarrow dataset and a bare socket | 1.91, 1.79, 1.97 | yes |
| DuckDB on nginx, at half scale | 0.74, 0.74, 0.72 | yes |
| With its cache of files, which would hold all the data | 0.68, 0.63, 0.73 | |

I expected pyg-lib to be the graph's best kernel, and built an environment around the older Python and PyTorch that it needs. NumPy was 5 to 8 times as fast, so it went.
pytorch_cluster was not tried, since its node2vec has no weights. The parameter server is C++ from the start, sends steps without waiting for an answer, and deals out ranges of 1,024 rows in turn,
since one table has 100 of a sample's 214 ids. Those three were not timed apart. Pooling at the servers was not tried.

On fairfetch, training with `Lookahead` took 8.25, 10.96 and 9.87 s at a scale of 0.6, and 6.48, 8.33 and 8.12 without. So the program doesn't use it.

## Where fairfetch's time goes

CPU seconds by thread, from `perf record -a -e cpu-clock` over the timed part. The daemons' columns add servers and agent. The columnar run is at half scale, and only its four busiest kinds of thread were listed.

| program | demand threads | bulk threads | planner | program | the program's hottest symbols |
|---|---|---|---|---|---|
| training | 71 | 85 | 7 | 38 | the clock 25%, `Cursor::spin_while_pending` 15%, the dense model 5% |
| serving | 66 | 74 | 13 | 49 | the clock 14%, `Gather::try_hits` 7%, `spin_while_pending` 7%, Python 7% |
| graph | 48 | 52 | 8 | 13 | the clock 17%, `spin_while_pending` 8%, `try_hits` 8% |
| columnar | 48 | 30 | | 13 in Polars' threads | Snappy 18%. etcd takes another 13 s |

In the daemons' threads the hottest symbols are all polling: the clock, the entry to system calls and `epoll`. So most of the CPU is spent waiting, and the time goes to round trips in series.

- **Training:** forward passes take 3.5 s, backward 9.6 and the checkpoint 2.0, against the parameter server's 1.1, 1.1 and 0.2. Each table's step is a read and two adds, one after another.
- **Serving:** the median request takes 5.2 ms against 0.8, for 26 lookups in series. With 32 servers it takes 16 ms against 1.4.
- **Graph:** sampling takes 5.0 s against 1.0, the walks 5.5 against 1.0, BFS 1.9 against 0.5 and PageRank 1.7 against 1.0.
- **Columnar:** the point queries take 33 s against nginx's 1.1, the scans 23 against 3.6 and the joins 9.4 against 2.7. A node's first open and last close of a file each write to etcd.

## What the fixes since 0.2.2 cost

The same programs ran on 0.2.2, alternately with the code of the day. No difference is larger than the spread of the runs, though columnar was slower in two pairs of three.

| program | 0.2.2 | with the fixes | at commit |
|---|---|---|---|
| training | 14.8, 14.9, 15.2 | 14.2, 14.6, 14.9 | 63f0998 |
| serving | 12.8, 12.8, 13.5 | 12.6, 12.6, 13.9 | 63f0998 |
| graph | 13.6, 13.8, 14.7 | 13.9, 14.0, 14.6 | 680ab0b |
| columnar | 58.2, 64.4, 65.2 | 62.9, 67.7, 67.9 | 680ab0b |
