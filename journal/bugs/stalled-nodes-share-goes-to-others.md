# A stalled node's share went to the other tenants

**Found by.** Independent testing of the link.

**How it showed.** At weights of 16 and 1, with the heavy tenant's agent paused for 30 ms twice a second, a 15%-accurate flooder got 7 times its share. At 100 and 1 it got 40 times.

**Cause.** A job keeps 10 ms of requests at the server. After those the server could not tell a stalled tenant from one that had finished, and gave the whole link to the others.

**Fix.** A node that has finished answers echoes, and a stalled one does not. If a tenant's requests run out while its node is silent, the others may get 15 ms ahead of their shares, and then prefetches wait (`Absences`).
That ends when the tenant asks again, 20 ms after its node answers, or 100 ms into the silence. After an absence of 20 ms, running out again within those bounds counts too. A node with one server may also ask three times as fast as its link, for 1.5, so it refills the queue between stalls.

| option | result |
|---|---|
| Waiting for any tenant that lately had a backlog | Not built: each rival that rests would idle the link. |
| A flag on requests that more are waiting | Not built: it is 10 ms old when it counts, and the echoes need no new field. |
| A queue target as long as the last stall (66c96c1) | Alone it changed nothing: asking at 1.5 times the link for 40% of the time can't fill it. With the faster pace it was needless, and `ASlowCableIsFound/Tunnel` fell to 93.85%, under its bound. |
| A lead of 50 ms | 13% off in the rig, and 12% once turns were as short as if the absent tenant were there. |
| A lead of 30 ms | 10.5% off in the simulator, with two stalls of 60 ms a second. |
| An absence that ends for good with the first request | Real processes: +84% at 100 to 1 with stalls of 60 ms. |
| One that always may begin again, or after 10 ms | That took the +84% to -1%, but a node that is only slow idled the link: `OneSlowNodeLeavesTheRestOfTheLinkToTheOthers` failed. |

**Tests.** `Shares.HoldThroughStallsThatOutlastTheHeldRequests` gave 263 times the share without the faster pace. `HeavyAndLight.KeepTheirSharesThroughAFirstStall` gave 21 times without the wait.
Two more there check that neither a tenant that finishes nor a dead node idles the link. `ProgramsShares` pauses a simulated agent.
Real processes at 1 Gb/s on 8 cores, one run of about 3 s each, with two pauses a second:

| weights | pause | the light tenant's error in its median and worst second | link | at c4b46dc, the median |
|---|---|---|---|---|
| 16 to 1 | 30 ms | 0%, +12% | 94% | +641% |
| | 60 ms | +2%, +2% | 89% | +1,062% |
| 100 to 1 | 30 ms | +36%, +103% | 94% | +3,854% |
| | 60 ms | +1%, +113% | 89% | +8,785% |

**Cost.** The link idles for the rest of a heavy tenant's stall, up to 100 ms. Demand, batches and rebuild never wait for that.

**Left.** A node that is silent for over 100 ms counts as gone: `HeavyAndLight.KeepTheirSharesThroughALongStall` is an expected failure.
No rule can pass both it and `WaitOnlyBrieflyForANodeThatStaysSilent`. A server sees the same in both for 150 ms. One wants the link full from 110 ms on, and those 40 ms are 27 times the light tenant's second.
A longer wait only moves that line, and stops a link's prefetches for as long whenever a heavy node dies.
At 100 to 1 the light tenant's second is 1.5 ms of the link, so the gaps while a real agent wakes still show.
