# Workers in one job, and handles that outlive the agent

**Problem.** Each loader worker fetched and kept its own copy of the hot rows, an agent's restart of 0.3 s ended every program on the node, and
an idle forked child kept its dead parent's private regions, through the socket that it had inherited. All three come from a job being one
connection. A job is now a name, and a *member* is one process's connection to one start of the agent. Joining and coming back are one
operation: attach by name, and reopen each handle by region id. Only the chosen designs were built.

| question | chosen | passed over |
|---|---|---|
| Who attaches again? | Whichever call finds the agent gone, in steps that `ff_poll` and `ff_hint` can take without waiting. | A thread in the library. `setns`, `unshare` and a safe `fork` need a process to have one thread. |
| How does a new agent know that an idle program lives? | Each member holds a lock on a byte of `agent-N.roll`, which the kernel ends with the process. | Reaping those that are not back within `reap_after_ms`, which was the first plan. It deletes the private data of a program that is only computing. |
| Is a write in doubt? | The agent takes it, or the program withdraws it, by one compare-and-swap on its record. | Calling every pending write unknown. An idle program's first write after a restart goes to the dead ring, and would fail. |
| Where is a call repeated? | In the cursor, ticket by ticket. | Around the whole call, which would write a batch's acknowledged blocks twice. Gathers do start over, as positions in the old log mean nothing. |
| Do inherited handles just work? | In Python. C asks for it with `ff_inherit`. | Always: the released header promises `FF_INVALID`. |
| Who gives out channels? | A thread takes one in shared memory. The agent frees a dead member's, once all that it took from it is answered. | A call on the socket, which makes a thread's first read wait behind another's `ff_create`. |
| Whose is a private region? | Its creator's process. | Counting handles. After a restart the agent can't count those of members that are idle. |
| What does a token prove? | Nothing: a name counts only within the tenant whose credential comes with it. | Signing it, which puts a secret in every pickle, and ends jobs when the cluster's secret changes. |

**Traps.**

- A stopping agent closes the socket before it stops answering. A ticket that was reused in the old channel could get the old answer, so a cursor first
  moves to private memory.
- To ring a doorbell, a thread clears a flag and then makes the call. A worker that is killed or paused in between silences the bell for all. So the agent
  rouses the job when a member goes, and a thread that has waited for 50 ms rings anyway.
- A new agent knows of no write that is pending or unknown, and a seal must. So the library checks too, and only the creator may write such a region.
- Idle threads would keep the old cache mapped for good. It is replaced by zeros, and a hit checks a flag after its copy.
- Python clears weak references only after `__del__`. A fork during another thread's detach inherited the freed job, and crashed in 13 of 34 rounds.
  The object that children look for is now apart from the one that detaches: 0 of 72.
- At a clean stop the agent first takes no more requests, and gives those under way up to 500 ms. Otherwise a planned restart leaves writes in doubt.

**How long to wait.** A stop and the start of a restart look the same, to the library and to the agent, which gets `SIGTERM` for both. Released programs got `FF_UNAVAILABLE` at once.

| rule, for the default timeout | outcome |
|---|---|
| Wait 1 s after a clean stop, and in full after a crash | Built first. An upgrade that took 3 s ended programs, so a planned restart was worse than a crash. |
| Whoever stops the agent says whether it will return | Not built. `stop`, install, `start` is how many upgrade. |
| Every call waits in full | Not built. A service with no agent would hold each request for 10 s, and a loop over 60 jobs would take ten minutes to fail. |
| **Wait in full. Once that was in vain, fail at once, until no call has missed the agent for a whole timeout** | Chosen. It is a circuit breaker, kept for each agent and not each job. Each call still tries to connect, so the first one after the return works. |

The price: a second stop within 10 s of a long outage isn't waited for. But that program has just lived through the same error. A job that sets its timeout is taken at its word, and so are mappings, for which an error is fatal.

**Not covered.** A write in doubt still ends a program under `run`, or with a private mapping: writing the page again could be overtaken by the first write.

## A tenant's part of a node

One tenant could take the whole `cache_limit`, or every place. A fixed half wastes half of a node that has one tenant, and lets two take all.
A tenant may now hold three quarters of what the others leave, as with a switch's dynamic thresholds. That depends on the order of arrival, so jobs
that return after a restart are judged as if their tenant had come first. The pages of a job's rings are not counted.

## Many threads

Channels past the sixteenth announce themselves in a bitmap, so the agent polls only busy ones. I expected that scan to be the cause of long waits.
It was the spinning: with the bitmap alone, 4,096 threads still waited up to 2.1 s. Now a thread spins only while fewer threads wait than there are cores.

`job_costs threads N`, with the cluster on the same 12 cores, and the rest of the machine busy. Reads a second, and the longest wait, in single runs:

| threads that may spin | 8 threads | 32 | 256 | 4,096 |
|---|---|---|---|---|
| all, as released | 142k, 21 ms | 46k, 42 ms | 37k, 1,073 ms | refused |
| all, with the bitmap | 125k, 29 ms | 44k, 56 ms | 16k, 112 ms | 21k, 2,102 ms |
| 3 | 37k, 3 ms | 86k, 10 ms | 54k, 35 ms | 31k, 336 ms |
| 6 | 47k, 3 ms | 68k, 10 ms | 48k, 54 ms | 36k, 424 ms |
| 12, chosen | 146k, 4 ms | 80k, 9 ms | 56k, 44 ms | 33k, 490 ms |

With 4,096 threads, the least and most served went from 4 and 1,087 reads to 22 and 39. Half the cores was my guess, and cost eight threads two thirds of their rate.
