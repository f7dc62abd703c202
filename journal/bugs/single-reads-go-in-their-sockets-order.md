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
The server could tell such a tenant's nodes to use their lines for batches. That was not tried.

**Test.** `SendOrder.AQuietTenantsReadWaitsForOneSendOfAFloodFromManyNodes` and `SendOrder.ReadsThatOnlyWaitForTheirSendStopNoPrefetch`.

**Cost.** A turn of the lock for each send. In `shrink --case kill`, where the machine is short of cores, the link was 73 to 88% full, and 91% in one run without this change.
