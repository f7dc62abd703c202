# The main job: four programs and a flooder on real links

Whole programs were timed one at a time over loopback, where no link is shared, and the promises were drilled with synthetic tenants on an emulated wire, which the alternatives can't use.
Nothing showed whether tenants finish sooner on a shared network. `./dev bench --main-job` does.

Whoever picks the links' rate and the flooder can pick the result: slow links and many flooding connections make any scheduler look good. So these were fixed before the first run, and not changed since.

## The choices

| choice | reason | what else was considered |
|---|---|---|
| 4 Gb/s | Tarnwell has 120 × 25 Gb/s for 900 jobs, or 3.3 Gb/s a job. Five tenants on four servers then have 4.2 a link. | One machine plays about twelve hosts, which suggests 25 / 12, or 2. A server has 8 left after a failure. Both are to be reported beside it. |
| The flooder has four nodes | Fewer can't fill four servers' links. On the alternatives that is four connections to each server, as many as training and serving have, and TCP shares by connection. | Ten times as many connections, for a tenant that asks ten times as much. That would have decided the comparison by itself. |
| 2 MiB ahead for each node and server | What a job of the flood drill keeps waiting. | |
| On the alternatives it reads from parameter servers of its own | They then share only links with it, and not Valkey's one thread. | Leaving it on fairfetch, whose daemons back off when they see a queue. A cluster without fairfetch has no such flooder. |
| Queues of 256 MiB, and the machine's congestion control, which was BBR | No packet was lost in the run below. Losses would hurt those most that have only TCP to pace them. | A queue for each flow would help the alternatives' short reads. The kernel had no `fq_codel`, `fq` or `sfq`, so that is not measured. |
| Shares are judged between two tenants that make up the flooder | A share means nothing unless both are backlogged. They count arrivals themselves, and each reads 15%, so nothing is taken from the scheduler. This checks weights, and leaves unequal accuracies to the drills. | A second, accurate flooder would have changed the job. |

The alternatives had been tuned for loopback, where nginx's clients and the graph's features had no cache. On links bytes are time, so there they get the local quarter too:
the last ranges for pyarrow and Polars, DuckDB's own file cache with 128 MiB more for its queries, and a row cache in what the graph's topology leaves. What each gains by itself was not measured.
They still keep one copy, and nginx's written result crosses no link.

## The flooder was wrong twice

The first runs showed share errors of 200%, and links under half full. A weak flooder on fairfetch alone would also have flattered its times.

1. Its regions were sealed, and pinned to one server each so as to count each link. But either copy answers for a sealed block. One job also scanned all four, and a job's hints are one list in order.
   At 1 Gb/s the weights of 1 to 2 got about 10,000 and 11,000 blocks a second. With writable regions and a job for each they got 8,600 and 17,600.
2. It gave a hint up after 500 ms, and gave new ones meanwhile. An agent keeps hints for as long as it takes. Once they waited that long, the flooder passed none that arrived, and its window stayed shut.
   With six nodes one got a seventh of its tenant's mean, and its agent skipped 28,000 hints. Now a hint is given up only when a later one has come: that agent skipped none, and the worst share error was 4.6%.

The servers' counters for a tenant covered only whole blocks, so serving seemed to fetch nothing. The prefetched part is therefore the agent's settled prefetches, over the bytes that the node's bucket let in, headers included.

## A first result

This is one run on an idle 32-core EPYC VM, with the daemons of 0c74b1da, at a quarter of the scale and 8 Gb/s. The flooder still had its second fault.

| seconds | fairfetch | alternatives | prefetching off | prefetched |
|---|---|---|---|---|
| training | 3.52 | 0.77 | 2.91 | 0% |
| serving | 2.08 | 2.72 | 1.82 | 0% |
| graph | 2.23 | 2.03 | 2.12 | 8% |
| columnar | 5.49 | 4.71 | 4.83 | 53% |
| CPU, all processes | 129 | 92 | 84 | |

The geometric mean was 1.45 times the alternatives', against a target of 0.5. The flooder got 6.8 Gb/s on fairfetch, whose links were 40% full, and 27.4 on the alternatives, whose links were full.
The p99 ratios were 0.73 to 1.27, but the probe's p99 was 4.2 ms even with no flooder, so they say little. Of 1,763 windows 71 broke the promise of shares.
Alone beside the flooder, serving's p99 was 11.5 ms, against 17.5 on Valkey and 15.7 on the parameter server. The graph program fetched 0.96 GB, where the parameter server's fetched 0.49.

## The demo and the packages

The demo replayed synthetic traces with prefetching off and on, which compared fairfetch only with itself. Of the whole programs only the graph can do without conda-forge's 1.4 GB, once PyTorch is imported just by the variants that use it.
So the demo runs it at half scale on Debian's Python, which took 51 s on that VM, and the check of the packages runs it small with each installation.
