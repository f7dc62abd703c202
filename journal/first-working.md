# The baseline for speed work

The tag `first-working` is commit **0b60263979a8**. It is the first commit on which `./dev demo` and every stage of
`./dev test` were seen to pass.

The cluster ran end to end much earlier, and speed work went on while lint and sanitizer findings were being cleared. So
the tag already includes that work, and says nothing about what it gained. For that, compare with 0335cf0, just after the
demo first ran. In three alternating runs of the reporting set on 32 cores, `auto`'s mean job time was 1,643, 1,637 and
1,567 ms there, and 1,520, 1,462 and 1,457 ms at 614436a.

## Planner threads

Between 614436a and the tag, local clusters lost their agents' planner threads, because they broke the p99 promise in the
flood and incast drills on 32 cores. Three runs each, on different machines, so the difference may be the machines':

| | over `off` | of Leap's time | worst job's own p99 ratio |
|---|---|---|---|
| with them, 32 cores (614436a) | 2.42 | 0.61 | 1.67 |
| without, 32 cores (f380bfd) | 2.31 | 0.66 | 2.37 |
| without, 20 cores (2446d36) | 2.68 | 0.59 | 1.22 |

They were removed on a sweep of two jobs that showed no gain from them. The first two rows suggest that they were worth
about 5% of job time with four. An alternating run on one machine would settle it.

Planner threads came back with the agent's second design ([agent-data-path.md](agent-data-path.md)), where they were worth 4 to 6%.

## Against fe3d3db

The reporting set, alternately on one 32-core machine, as the geometric mean of job times in ms:

| | first pair | second | third |
|---|---|---|---|
| seconds for which the host withheld cores | 78, 276 | 0.5, 1.4 | 0.1, 0.5 |
| `first-working`: `auto`, `leap` | 2,498, 3,926 | 1,775, 2,609 | 1,623, 2,377 |
| fe3d3db: `auto`, `leap` | 3,169, 6,465 | 1,342, 2,433 | 1,523, 2,546 |

So 24% and 6% less time in the two quiet pairs, and no verdict from the first. On the quieter machine of docs/performance.md,
`auto` went from 0.66 of Leap's time to 0.56, but those two were not run alternately.
