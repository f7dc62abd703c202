# Jobs that started stalled everybody's reads

**Found by.** Independent testing of the link.

**How it showed.** While nine jobs attached with caches of 256 MiB, a bystander's p99 was 14 to 32 times its baseline. It was most of the path drill's 49.

**Cause.** Each job has two threads that fault its cache in. Pollers pin themselves, so they waited out those threads' time slices of 3 to 7 ms.

**Fix** (462245e). A process's warmers take one step at a time, in order, and before each step keep off the cores that any poller on the host has claimed.
Claims became datagram sockets, so that `connect` tells whether one is held without taking it. A daemon of the release before doesn't see them.

| option | p99 ratio, 10 idle cores | with attaching alone | `drill path --case healthy` |
|---|---|---|---|
| The fix | 1.15, 1.11, 1.08; 1.03 on 32 cores | 1.08 | 1.62 |
| With `SCHED_IDLE` as well, in a patched build | 1.11 | 0.97 | 1.61 |

I left the priority alone. It gains nothing that shows, and a starved warmer may hold the address space's lock. I did not test that.
The drill is unchanged, and still judges from the moment of attaching.

**Test.** `Warmer.KeepsOffTheCoresOfPollers`, which fails with that call taken out. Nothing in CI covers taking turns. With the other cores busy compiling, the same load gave 2.3 and 13.8: the promise needs spare cores.

**Cost.** One thread's worth of warming for each agent, where each job had two, so large caches take small page faults for longer. Not measured.
The server's `PageWarmer` is unchanged: it is one thread, and works 2 MiB at a time.
