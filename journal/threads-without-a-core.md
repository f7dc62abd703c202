# Threads without a core of their own

After the read path got its own threads, `drill flood --case plain` on 16 cores filled 41 to 48% of the link, where the old path filled 94%.

## What the threads were doing

One more run gave a p99 ratio of 94 and a link 62% full. The probes' p99 rose from 100 and 132 µs to 9.4 and 6.9 ms, which is the length of a few time slices and of no queue on the link.
`top` showed 13 threads at 87 to 100% of a core: five actors, three agents' main threads, and five for single reads. The three agents' prefetch couriers were 16 to 35% busy,
and also claim a core each. That makes 16 claims. The server's two bulk threads, which must fill the link and claim nothing, got 22 and 27%, so they can only have run on cores that others had claimed.

The plan of a local cluster did not count an agent's thread for single reads. With it counted the drill passes, as the first row of the table shows, though the machine was also quieter by then. But `drill share` still left 16% of the link idle.

## Where a server's bulk threads run

One run each, on 16 quiet cores of a busy VM. The floods have `--slowdown 1 --length 0.25`. The *new plan* keeps two threads for a server's single reads beside agents that have no bulk thread.
`btree_ranges` is one job with four servers, each of which has one bulk thread.

| server's bulk threads | flood: p99 ratio, link | share, 2 tenants: link | 30 tenants: link | `btree_ranges`, s |
|---|---|---|---|---|
| roam | 1.10, 95% | 84% | 84% | 2.5 |
| keep off claimed cores, new plan | 1.14, 94% | 87% (short run) | | 2.6 |
| **claim a core, new plan** | | 96% | 93% | |
| the same, and batch threads keep off claimed cores | 1.10, 97% | 94% (short run) | | 3.3 |
| claim a core and poll for 2 ms, new plan | 1.05, 96% | | | 5.2 |
| the old path | 3.98 (control 2.38), 96% | 96% (short run) | | 0.87 |

I expected that keeping off claimed cores would be enough, and built it with a test. It gained 3 points at most, so it is gone. I did not measure the new plan by itself.
Claims fill the link, but slowed the job that has four servers. So only a server with several bulk threads lets them claim cores.

## What is still wrong

- `share --case 900` had errors of 46% (12.5 Gb/s, link 79%) before the change and 64% (25 Gb/s, 70%) after it. The old path had 7% (25 Gb/s, 74%).
  My guess, untested: each agent's main thread now both plans 300 jobs and receives their blocks, since the cores leave no room for a bulk thread.
- `incast --case one-node` gave a p99 ratio of 2.28 at 6.25 Gb/s, with the link 87% full, before the change.
- `btree_ranges` takes three times as long as on the old path. Polling for 200 µs made it worse still: 3.7 s, and 3.2 s off claimed cores. That points to too many polling threads.

Before the change, `incast --case one-server` gave 0.67 (control 4.16) and 96% at 12.5 Gb/s. `shrink` gave 1.11 and 94% when throttled (12.5 Gb/s), and 0.51 and 92% after a kill (8.3 Gb/s).
With a bulk thread's core taken for 3 ms in every 15, and bulk threads off claimed cores, a bystander's p99 rose 1.37 times.

## Runs that showed nothing

Compilers shared the 16 cores during these runs (`--slowdown 1 --length 0.25`). Reads took milliseconds or seconds with no flood, on the old path too. Each entry is a p99 ratio and the link's use.

| server's bulk threads | runs |
|---|---|
| roam | 1.30, 7%; 1.21, 7%; 3.06, 10%; 1.68, 33% |
| keep off claimed cores | 1.51, 6%; 1.37, 9% |
| the same, new plan | 1.43, 9%; 3.52, 12%; 1.08, 10%; 3.67, 35% |
| claim a core | 1.38, 6% |
| the same, new plan | 1.06, 6%; 1.39, 9%; 2.67, 3%; 3.09, 7%; 1.43, 31% |
| claim a core and poll for 2 ms, new plan | 1.52, 10%; 1.16, 9%; no reads, 4%; 1.52, 10%; 1.59, 32% |
| the old path | 7.74, 13%; 1.94, 22% |
