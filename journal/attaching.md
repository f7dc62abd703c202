# Attaching at the same cost for any cache

**Problem.** `ff_attach` faulted the whole cache in, in the agent and again in the program, and took 32 s against a timeout of 1 s. Leaving the faults
to the read path instead holds up every tenant, since the agent takes them under its lock.

**Chosen.** Two threads of the agent fault a job's memory in behind the attach, a huge page at a time: one the cache's pages, one its tables. The program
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
| Chosen | 4 to 32 | 1,387 to 2,753 |
| Chosen, if the program first waits for 2 s | 12 to 19 | 974 to 1,299 |

The second, fourth and fifth rows were switches in a working copy. Three threads may be better still for a scan that starts at once: these runs are too
few to tell, and I kept a job from taking that many cores.

**The miss.** Faulting in is work that must be done some time. A scan that starts at once runs close behind the warmer, and overtakes it where a virtual
machine's host has yet to back the memory. So its first pass is slower than it was, by about what the attach has saved at best, and by up to 1.3 s more at worst.

With 32 GiB, attaching took 7 and 28 ms. One attach took 142 ms, just after a job with a large cache had ended.
