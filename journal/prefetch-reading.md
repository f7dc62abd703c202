# What the literature gave the predictors

I opened the abstracts or first pages of the first group. The second is from memory, and was not checked.

| work | what it says | what I took |
|---|---|---|
| AC/DC (PACT 2004) | Correlate deltas within address zones, with no program counter. | Histories by region and stream. For plain runs even zones proved needless: file a run under the address it expects. |
| DCPT (JILP 2011) | A table of deltas does the work of a global history buffer without pointer chasing. | The delta source is two tables. I added run-length coding, since a tile's row is longer than any fixed history. |
| Berti (MICRO 2022) | Choose local deltas that are timely and have high coverage. | Offset rules are elected by votes. A guess that comes true within 12 µs earns no credit. |
| STMS ("Practical off-chip meta-data for temporal memory streaming") | A history with an index yields long sequences from one lookup, and the index can be sampled. | Replay's layout, and its anchors: one pair in 16. |
| Domino (HPCA 2018) | One address finds the wrong stream and two find it late, so look up both. | Both indexes, with a success rate for each. |
| Triage (2019) | Little of the metadata matters, so keep only that, compressed. | Bit-packed entries. Runs are recorded by their starts. Hits are dropped once space is short. |
| Mithril (2017) | In block storage, associations pay on blocks of middling frequency. | Only blocks that would need a fetch are scored. |
| AMP (FAST 2007) | Adapt both degree and timing for each stream, and prefetch on hits. | Depth from each path's own pace. |

| from memory | what I took |
|---|---|
| SPP, VLDP | Confidence multiplies along a path, and decides where it stops. |
| Best-offset, Triangel | Score guesses without sending them. |
| SMS, Bingo | A zone's last footprint, as one feature of a guess. |
| C-Miner | Nothing: mining in batches doesn't fit 0.5 µs an access. |
| W-TinyLFU, ARC, LIRS | The first eviction rule: admission by frequency behind a window, sized by ghosts. |
| LHD, LRB | The second: rank sampled frames by hits for each unit of time cached, learned by age and past gaps. |

Hardware papers assume bytes of state and nanoseconds of latency. Here a block is 4 KB, so 5% buys 200 bytes for each,
and a miss is 36 µs. That favours replay, which turned out to be the most valuable source.
