# An agent that only carries messages

**Problem.** The agent routed, checked, cached and copied every row under one lock, so four threads of a job were hardly faster than one:
their batches of 16 rows took 2.4 times as long as memcached's. The threads that prefetch held the same lock, so a read waited whenever one of
them lost its core. A prototype had shown that the hop through the agent is cheap, if the agent never looks at a row.

Figures are from 16 cores of an AMD EPYC VM whose other 16 were compiling, with four servers on the same cores, over loopback.
Runs of one build often differed by a third.

## The design

The library writes whole messages, *parcels*, in shared memory. A *courier* copies a parcel's head, checks it, sends it, and receives the answer in place.

| question | chosen | not built, and why |
|---|---|---|
| Who owns a parcel's memory? | A call takes a *desk*, and gives it back. The tenant is charged for what the desks' file holds, and idle desks are emptied. | A ring for each thread, as for writes. Any thread may collect a started read, and threads that had ended kept their buffers. |
| How is it posted? | By setting two bits. Each desk rings the doorbell for itself. | A ring with several producers, in which a process that is stopped half-way blocks the others. |
| How does a courier learn of maps and rights? | It has copies, which notices keep current. The agent posts a notice before anybody else can learn of the change, and the courier reads its notices after it has taken a parcel. | A shared table, which needs a way to free old versions that a stopped reader may still be in. |
| Which epoch does a message carry? | The last that changed any shard of that server, so the courier reads no piece. | One from the program, which a tenant could forge. |
| Admission | One for batches and one for prefetches. Demand reports what it takes through rings. Single reads take no lock, and a tenant with more than 16 under way has the rest sent as a batch. | One for all, whose lock a prefetching thread could hold. |
| Threads | Separate ones for single reads, batches and prefetches, each kind dividing the servers. | Dividing the jobs, which gives one job one thread. |

| 128-byte sealed rows, each run | one miss, over bare TCP's | batches of 16 from 4 threads, over memcached's |
|---|---|---|
| the old agent | 1.85 | 2.49 |
| one courier for single reads | 1.42, 1.35, 1.30 | 1.58, 1.69, 1.50 |
| four | 1.51, 1.23, 1.53 | 0.87, 0.78, 0.73 |
| four, in one bad turn | 5.95, 6.59, 5.56 | 1.99, 2.11, 1.99 |

The bad turn used the build that gave 1.53 a minute later. Other clusters had probably claimed the cores, and a courier with none sleeps at once. I did not confirm that.
Polling has its price: those batches took 1.3 to 1.6 times memcached's CPU.

## Sleeping costs more than polling

I expected couriers of batches to sleep between events, and so save CPU. A server sends an answer in fragments of 16 KiB, and the courier
slept after nearly each: 53,000 wake-ups in one run, against 4,600 when it polled. Uniform ids, ns a row, with 1 and 4 threads:

| couriers of batches | 4,096 rows of 128 B | 256 rows of 512 B | 4,096 rows of 512 B |
|---|---|---|---|
| 2 on claimed cores, sleeping at once | 153, 50 | 630, 252 | 237, 226 |
| the same, polling for 30 µs | 138, 44 | 471, 169 | 210, 157 |
| **the same, polling for 100 µs** | 122, 46 | 279, 164 | 206, 146 |
| 4 on claimed cores, 100 µs | 113, 38 | 352, 153 | 187, 261 |
| 2 that roam, 100 µs | 121, 40 | 322, 158 | 171, 150 |
| 1 that roams, 100 µs | 139, 52 | 329, 222 | |
| 4 that roam, 100 µs | 127, 52 | 445, 151 | |
| the same, but only while an answer is due | 202, 53 | 812, 265 | |
| 4 that roam, 100 µs, copying each fragment out of a buffer | 133, 46 | 493, 165 | |

"Let couriers of long answers poll between fragments" is the step from the first version. Receiving in place gained nothing that the noise
didn't hide, since it takes a system call for each fragment. Only fragments of 12 KiB or more are received that way.

Roaming was as fast here, but a prefetch courier that roamed waited for a core for 27 to 42% of the time, behind threads that were polling.
With a claim it waited for 5 to 7%.

## More threads than cores

The flood drill on 16 cores filled only 35 to 40% of its link, where the old agent had filled 89%. Each node now had three polling threads in
place of two, and the server's bulk threads waited for a core for half of the time. A prefetch courier and the agent's main thread both do prefetch work,
so nothing forbids them one thread. With `bulk_threads = 0` they share it. With that and one demand thread fewer in the server, the link was 88% full and the
worst p99 ratio 1.07. Once the plan of cores counted the new thread, the drill held as it is: 95% and 0.90.

Two drills did not hold. In the incast on one node the p99 ratio was 4.3, with a control of 3.4. Forced to full rate on these 16 cores, before the changes above, it was
22 and 28, where the old agent held at 0.8 with half the traffic. With 900 tenants the share error was 1.5 and 0.9, and the old agent's 0.15, on a host that withheld up to 2.5 cores.
With 2 and 30 tenants it was 0.005 and 0.010. I found the cause of neither.

## Partitions are gone

They divided a lock that reads no longer take. A hundred scanning jobs took in 18.2 Gb/s with one partition and 9.8 with four, since each brought its own
couriers. With two lean partitions it was 20.6, and one gave 17.9 to 23.2 over later runs. **The old agent took in 26.7 in the same turn, so this case has become slower.**
I did not try partitions that share their couriers, nor a machine with cores for all threads.

## What a tenant could still do to others

Reading the courier again showed two ways. Naming the wrong shard earned a refusal that marked the server as silent for the whole node. And a batch of garbage held back
all prefetches for bytes that never came. `PiecesThatAServerRefusesCostOtherTenantsNeitherThatServerNorTheLink` covers both.

I first dialled every line at its first use. `DaemonsWithNoDescriptorLeftGoOn` failed, so the lines for demand now come with the link.

## Checks

`LostCoreTest` stops every thread that is not for demand, 40 times in a flood, and requires single reads and batches to finish meanwhile. With a bulk thread's core
taken for 3 ms in every 15, a bystander's p99 went from 91 to 108 µs in one run, but from 65 to 176 µs in another on a busier machine. Five bugs planted in the couriers are caught by the simulator. A sixth, a message that asks for no
epoch, survived 600 seeds, and only a unit test guards that field.
