# How many hops a write needs

**Problem.** A write took four hops: to the primary, to the backup, and back through both. With 10 µs of delay that was 101 µs, and in the simulator 17 to 51% of the time of
four tuning jobs. A trace showed 21 to 26 µs a hop, of which 10 are the delay and 9 to 12 the kernel's. Only fewer hops can gain much. The floor is two, at about 55 µs.

## Sending to both copies at once

The primary says at once that it has applied the write and that no other node has the block. The backup gets the write from the agent, and says so.
`spec/both_at_once.pml` at acb359a has three designs for what the backup does, each checked with two writes, two changes of the map and one crash.

| the backup | Spin | why |
|---|---|---|
| applies the write as its next version | violated after 18 steps | The copies then give one version number to different contents, or the write is applied again when the primary's patch comes. |
| holds it until the primary's patch comes, and drops it with the epoch | violated after 34 steps | The acknowledged write is on the primary alone when the backup is promoted. |
| holds it, and when the epoch ends applies what it holds, in order, as a doubtful version above any of that epoch | holds on two servers, 3.4 million states. On three it had not finished after 150 s | |

The reasons are my reading of the rules: I did not replay the trails. Letting the agent be the second copy was ruled out on paper, since one crash and one
partition would lose an acknowledged write.

## Three hops: receipts

The backup applies the primary's patch as before, and tells the writer itself. That and the primary's early word state just what the primary's answer would, so no
copy has any new state, and whatever goes wrong falls back on that answer. The writer's own invalidation needs no confirming, since it is ahead of the primary's receipt
on one lane. Both models have receipts, and fail without any of their four rules.

## Measured

Real processes on an idle 32-core EPYC (Zen 3) VM, tuning jobs at half length, medians of four alternating runs. The last row is a throwaway build with the messages of the safe
design and none of its recovery, so it is that design's best case. I timed real processes and not the simulator, since the difference lies in the cost of sends.

| ms: job, and its writes | `train` | `stencil` | `relax` | a write in `train`, µs |
|---|---|---|---|---|
| four hops | 1,360, 695 | 175, 75 | 160, 54 | 101 |
| **receipts** (bd0d8a3) | 1,239, 571 | 164, 60 | 151, 47 | 83 |
| both copies at once | 1,118, 467 | 160, 50 | 141, 38 | 68 |

Receipts gain 6 to 9% on these jobs. Both copies at once would gain 2 to 10% more, and about 1% on the mean reporting job, of which only a few write. It was not
built. A held write would be the second copy of acknowledged data, outside the store: it would have to be saved at a clean stop, yet not applied if that save fails, be given room, and be
withdrawn when the primary refuses it. Each of those is a way to lose data. It also sends each block to the backup twice. It is the next step for jobs that mostly write single blocks.

Receipts cost each copy one more send, so only a tenant's lone write of one block asks for them.

## What went wrong

- The first build gave no receipt if another node was marked as a sharer, even with its lease long over. The node that loaded a region is marked on all of it, which is probably why two jobs' writes gained only 3 and 8%.
- The new timing made seed 1639 find an older fault. A batch that was partly acknowledged and partly unsent ended as *unavailable* when its job left. That says that nothing was
  written, and the library then sends it to the next agent, so an add could be applied twice (f472b05).
- The fault simulator did not catch a planted writer that caches a block which was invalidated between the two receipts. That takes a patch on top of an unfinished whole write. A scripted test covers it.
