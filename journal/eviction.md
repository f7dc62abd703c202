# Eviction

**Problem.** Where nothing can be predicted, eviction is the only lever. One rule must serve skewed lookups, drifting
popularity, loops and scans, under every prefetch policy, in O(1) under the agent's lock.

Figures are **simulated** by `evaluate` with 25% local, as geometric means, unless marked real.
[predictors.md](predictors.md) describes the sets.

## Where it stands

Job time under each rule over that under ours, on tuning at 3ae4b41. The rivals are in `tools/evaluate/rival_evictions.cpp`. They have no
probation and name no due blocks.

| prefetching | LRU | ARC | S3-FIFO | W-TinyLFU | Belady, which knows the trace |
|---|---|---|---|---|---|
| off | 1.171 | 1.116 | 1.088 | 1.068 | 0.729 |
| leap | 1.187 | 1.136 | 1.089 | 1.073 | 0.582 |
| auto | 1.125 | 1.146 | 1.068 | 1.398 | 0.788 |

Belady's figure is no target: it gets 0.61 on pure noise. Our rule helps Leap more than it helps `auto`, so under plain LRU the ratio to
Leap would look 5% better.

## The first rule: a window, then admission by frequency

It was W-TinyLFU with probation and a window sized by ghost hits (`eviction_frequency.cpp`, last at e1a70aa). It was at the limit on
steady popularity. But under `auto` S3-FIFO tied with it, and some rival beat it by 7 to 15% on six jobs. On most of those a block that was just read is
the *last* to be needed, or popularity depends on the region. No fixed mix of recency and frequency says that.

What it taught still holds: eight frames in a row are a poor sample of a hot set that was loaded in order, a hand that only steps forward can run
just ahead of a scan, and a slow stream's blocks must be allowed to wait long.

## The second: a learned rate of reuse

A logistic model tells blocks that were just reused from blocks drawn at random among the cached and the ghosts. Its odds are then
proportional to the rate of reuse, and no example waits for a label. The present rate is not enough, since a block in a loop has none until
it is due. So each example is moved back to its age times the root of a uniform draw, which credits young blocks with uses that they will grow into.

Against the first rule, on wide:

| | time, off | time, auto | traffic, auto |
|---|---|---|---|
| prototype: ten features, 32 samples | 0.970 | 0.949 | 0.945 |
| kept: four features, 16 samples, the guards below (e1a70aa) | 0.967 | 0.947 | 0.940 |

The best jobs were `wiki-pagerank` (0.77), `mark` (0.78) and `star_join` (0.82). Steady Zipf gained 1%, as it must. The worst was a plain loop with
prefetching off (`merge_join`, 1.07). With 16 times the data or 12 times the reads, ten jobs took 0.95 and 0.93 under `auto`.

Leaving out any one feature cost at most 0.3%, but for the region (1%). Learning rates from 0.04 to 0.15 were within 0.5%, and so were twice the ghosts.
Learning from every other use and stopping at a usual victim cost 0.2%.

**What failed: pricing a block by what its miss costs.** I expected the most from this, since a block that can be prefetched is cheap to lose. A penalty
of 0.7 in log odds gave 0.3% of time for 0.6% of traffic, and one of 1.5 lost on both. A run costs a round trip unless all of it is cached, so keeping
its first block gains nothing. A run's length would be the right price, and was not tried.

## The model needs guards

It was right on average and wrong at each change of phase. Each guard came from a failing test or drill.

| failure | cause | guard |
|---|---|---|
| A scan flushed a whole hot set. | Young blocks had been promising a moment ago, and unlearning that takes a cache's worth of uses. | While new blocks don't come back, the newest that was used once goes. |
| It still lost 2 to 8%. | 12-bit tags made one new block in 500 look like a return. | One return is no proof. A block that was used twice has a least score. Ghosts now keep whole keys. |
| The incast drill lost 10 points of a hot set (real). | Its scans repeat, so they count as proven, and samples can hold only hot blocks. | A floor for blocks that LRU would keep, and more samples. It costs 0.4% of time. One real run then lost 0.5 points. |
| Sweeps took 1.7 times as long. | Holes shrank probation until it pushed out the blocks due next. I had dropped the first rule's growth on such losses as useless. | It is back. I first blamed the arbiter's scoring, then the sweep's own test, and changed both in vain. |

## Due blocks

In a reshuffled epoch no eviction rule hits more than the cached part, c. But every block that the epoch has not read is sure to be read. A cache
that is kept full of those hits c(1 + ln 1/c), or 60% at a quarter, and fetches no more. Job time and traffic over those without:

| design | `descent` | `coordinates` | `mark` | traffic on wide |
|---|---|---|---|---|
| a second reuse model in the predictor, sending its best blocks | 0.77, 1.18 | 1.00, 1.01 | 0.83, 1.35 | 1.022 |
| recall any ghost that outscores the victims | 0.79, 1.44 | 0.75, 1.46 | 0.87, 1.25 | 1.226 |
| the same, only while the job waits, and backing off on losses | 0.81, 1.17 | 0.86, 1.30 | 0.87, 1.19 | 1.032 |
| the same, with a queue of spent frames | 0.85, 1.03 | 0.98, 1.20 | 0.98, 1.01 | 1.008 |
| find where passes start, and trade spent frames for due ghosts (kept, 764ceef) | 0.70, 1.03 | 0.84, 1.18 | 1.00, 1.00 | 1.008 |

The first four were not committed. They were the general answer and I expected one to win, but a block's age doesn't say whether this pass has read it, and each
wrong swap is a wasted fetch. The price of being exact is `mark`, which reads each block twice a pass. `coordinates` drops an eighth of its rows in each pass, hence its traffic.

The first pass has no ghosts to recall, and is most of the time of a job that replay serves. It shows by the birthday bound: after some 700 jumps over
16,384 blocks, chance would have repeated 16. Five laps of a pointer chase then took 0.59 of the time, and five epochs 0.82, for 1% more traffic (cfb2aeb).

Ghosts are the limit. With 15% local `descent` gets 0.85, and with 10% nearly nothing, since most of a pass is forgotten before the next. Treating forgotten blocks as
neutral made passes appear on random jobs, which lost up to 18% with 4% local.

## Cost

The first rule was cheaper. In a throwaway loop on a loaded machine, in ns an access, first rule then second:

| frames | all hits | skewed | a loop |
|---|---|---|---|
| 4,096 | 7, 55 | 39, 150 | 94, 196 |
| 1,048,576 | 47, 171 | 215, 508 | 183, 371 |

The profile is flat, with a quarter in scoring. Learning from one use in eight changed nothing that I could measure. Real scans did not get slower
([predictors.md](predictors.md)), but this is the place to look if the planner's thread becomes their limit.

## Scans of column chunks

On a trace of the columnar program's reads the rule fetched about what LRU does. Each chunk is hundreds of blocks with one history, and so hundreds of examples in a row, after which the model preferred whatever was being read.
MB fetched in a replay of that trace, which asks for about 2,150:

| cache in MB | 33 | 84 | 168 |
|---|---|---|---|
| The rule of 0.5.0 | 1,705 | 1,145 | 415 |
| LRU | 1,915 | 1,157 | 982 |
| S3-FIFO | 1,603 | 852 | 528 |
| Exact LFU, the newest going first among equals | 1,660 | 898 | 337 |
| One lesson in 256 uses within a run | 1,637 | 950 | 397 |
| **1,000 such lessons for each cache's worth of uses** | 1,687 | 1,015 | 391 |

One in 256 failed `KeepsPartOfALoop`: a loop kept 13% to 19% in place of 25%, since only learning shows that its newest blocks are the ones to lose. With 1,000 a large cache keeps 22% in a loop's third pass, and 24% from the fifth.
On three random mixes of queries that I had not tuned on, at 84 MB, the gain was only 1% to 2%. But there the rule is within 7% of LFU and ahead of S3-FIFO, so S3-FIFO's lead above is this trace's luck: its full scan ends in the files that the next query reads.
Plain sweeps of a table and of its newer parts hit 67% in place of 69%. With one in 128, `evaluate`'s means over tuning moved by 0.3% or less, and single jobs by up to 5% either way.

These were tried on the trace, and not committed:

| change | outcome at 84 MB |
|---|---|
| No floor for hot blocks, no guard against scans, no reviews, or no feature for the region | 1,143 to 1,200 MB. |
| Not counting DuckDB's second read of the block between two pages, which I had taken for the cause | 1,181. |
| More samples for each victim | No gain. |
| Evicting a victim's whole run | 2% more bytes, in half as many pieces, and a tenth fewer reads that wait. It takes 8 bytes a frame. It is the next thing to time. |
