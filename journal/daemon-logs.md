# What daemons log

**Problem.** Through 24 faults, servers and agents logged only their first line. Their state machines may do no I/O.

| option | trouble |
|---|---|
| An event sink that the machines call | Every machine, test rig and simulated host gains a parameter, for lines that the messages already imply. |
| A thread that samples the machines | It misses a link that is lost and made between two looks, and takes the lock for a scan. |
| **Watch the messages at the switchboard** | Kept. Maps, grants, invalidations and refusals all pass there, and the same code serves all three daemons. |

Only the last was built. Under the lock it costs a few comparisons of a message's type, and a hash lookup for a lease or an invalidation; that was not timed.
The connector's thread formats and writes, so a slow log holds up new links at worst, and never a read.

A lease that runs out is usually just no longer needed, so logging every expiry would be noise. An agent logs one only if it had asked again, and a server only if
a write waited for it. Retries and dropped prefetches are normal work, and stay in the metrics. A peer that can't be reached is dialled every 5 ms, and
logged once until a link is made. Each kind of line has its own limit, so that a storm of links can't hide a map.

Moving `bench`, `sim` and `drill` to `fairfetch-lab` took the daemons' stripped program from 3.86 to 2.94 MB, with these logs included.
