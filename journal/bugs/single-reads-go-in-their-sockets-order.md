# Single reads go in the order of their sockets

**Found by.** Reading the code, and then `fairfetch drill flood --case demand` with the flooder held to eight reads on each node, so that none becomes a batch.

**How it showed.** Other tenants' p99 rose 2.27 times at 8.3 Gb/s on an idle 32-core VM. Their median time from the courier to the scheduler went from 42 to 109 µs.

**Cause.** A server's thread answered each socket before it looked at the next. The scheduler never saw two tenants at once, so a quiet one waited for a send to each of the flooder's nodes.

**Fix.** The thread takes in what has come, and then picks only what shares one send. Reads that wait for nothing but their send stop no prefetch.

| | p99 ratio | p99.9, longest, ms | link |
|---|---|---|---|
| Before | 2.27 | 0.46, 0.49 | 98% |
| After, two runs | **1.77, 1.54** | 0.39, 0.58; 0.33, 0.42 | 94, 98% |

**That narrows the break, and does not end it.** A read still waits for the send that is under way, and on an emulated wire it does so twice: to be received, and to be released.

**Test.** `SendOrder.AQuietTenantsReadWaitsForOneSendOfAFloodFromManyNodes` and `SendOrder.ReadsThatOnlyWaitForTheirSendStopNoPrefetch`.

**Cost.** A turn of the lock for each send. In `shrink --case kill`, where the machine is short of cores, the link was 73 to 88% full, and 91% in one run without this change.

**A later attempt.** `fairfetch drill flood --case eight` now shows it. Each answer says how long it stood in the server's scheduler, so a node can tell that a tenant is backlogged there with no new message.
If 512 answers had together waited longer than they took to come, all but one of that tenant's reads went as batches for a second. These are runs in turn, of half the usual length.

| | Gb/s | p99 ratio | link | p99.9, longest, ms | cores withheld |
|---|---|---|---|---|---|
| Without | 8.3 | 1.54, 1.44 | 98% | 0.35, 0.88 | 0.03, 0.05 |
| With | 8.3 | 2.9, 1.84 | 78, 84% | 1.8, 2.4 | 0.68, 0.49 |
| Without | 12.5 | 1.84 | 86% | 0.32, 0.44 | 0.03 |
| With | 12.5 | 1.33 | 71% | 0.33, 1.0 | 0.35 |

It was not kept. Eight reads are too few to keep the threads for batches awake, so the link idled. The host also withheld more in just those runs, which suggests that it charges for each wake-up.
