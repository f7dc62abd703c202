# Attaching at the same cost for any cache

**Problem.** `ff_attach` faulted the whole cache in, in the agent and again in the program, and took 32 s against a timeout of 1 s. Leaving the faults
to the read path instead holds up every tenant, since the agent takes them under its lock.

**Chosen.** Two threads of the agent fault a job's memory in behind the attach: one the cache's pages, one its tables. The program
faults in nothing ahead, as one fault maps 2 MiB for it. The index of pieces is warmed only once a job reads pieces.

I had taken the cache for the whole cost. The predictor's and the eviction rule's tables were zeroed too: 3 ms with a cache of 64 MiB, 66 ms with 2 GiB
and 600 ms with 32 GiB. As untouched mappings they take 0.1 ms.

`job_costs attach 2048` attaches, and at once reads 1.75 GiB in order, twice. The cluster was on the same 12 cores, and the rest of the machine was busy. In ms:

| | attach | first pass |
|---|---|---|
| As released | 235 to 373; 2,269 to 6,854 for a cluster's first job | 931 to 1,358 |
| No warming | 7 to 10 | 2,964 to 3,019 |
| One thread for all parts in turn (319fa53) | 5 to 40 | 1,554 to 2,920 |
| The same, with no huge pages | 8 to 24 | 2,046 to 2,242 |
| Three threads for all parts | 29 to 38 | 1,360 to 1,620 |
| Two threads, a huge page at a time | 4 to 32 | 1,387 to 2,753 |
| The same, if the program first waits for 2 s | 12 to 19 | 974 to 1,299 |

The second, fourth and fifth rows were switches in a working copy. Three threads may be better still for a scan that starts at once: these runs are too
few to tell, and I kept a job from taking that many cores.

## Keeping ahead of a scan

At a huge page a call, the scan overtook the warmer. A profile showed both doing the work: the bulk thread spent 0.8 s on faults of 4 KiB, and the warmer
1.8 s on collapsing the same ranges after it. Each call of `MADV_COLLAPSE` also has the other cores drain their page lists, and waits for them. Timed calls
showed a second cause: 128 MiB collapse in 20 ms if a virtual machine's host backs them already, and in 450 ms if not, which is slower than any scan.

| first pass, in ms | |
|---|---|
| Steps of 2 MiB | 3,101, 2,165, 2,124 |
| Steps of 32 MiB | 2,838, 2,140 |
| Steps of 128 MiB. Not kept: a job's end waits for the step, up to 450 ms | 1,128, 1,127, 1,459 |
| Steps of 32 MiB, and one that the program has reached is put off to the end (chosen) | 1,701, 1,348 |

These were switches in a working copy. The host's backing varied between runs, so the rows' order is uncertain. Then three alternate runs, each a new
cluster with two jobs of 2 GiB, and after each of those one of 64 MiB. Attach plus first pass, in ms:

| | a cluster's first job | its second of 2 GiB | 64 MiB, just after |
|---|---|---|---|
| As released | 8,466, 3,662, 7,670 | 2,105, 1,294, 1,290 | 55 to 69 |
| Chosen | 1,349, 2,080, 1,603 | 1,195, 2,132, 1,423 | 65 to 123 |

The small job had taken 175 to 270 ms. I blamed the warmer, but its calls took 10 ms. The job before it was dropping half a million blocks, 32 for each hold
of the lock, for 300 ms. Only unsettled prefetches need that, so the rest now go with the tables.

**The miss.** Where the host backs all the memory already, the release is quicker in two runs of three. The small job still overlaps the unmapping and freeing of
the large cache, which took 60 and 110 ms. A read can still wait for the collapse of the one huge page that it touches.

With 32 GiB, attaching took 7 and 28 ms. One attach took 142 ms, just after a job with a large cache had ended.

The change that made detaching drop only unsettled prefetches was reverted in 76545b0, since it served stale reads (see
[bounded-steps.md](bounded-steps.md)). One flag now ends a cache instead.
