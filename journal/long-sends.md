# Packets' headers, and a sender that may sleep

**Problem.** Beside a backlogged flooder the main job's links were 60% full, and servers believed in a slow path a quarter of the time. A server has two cores there, and its thread for prefetches took one of them.

Figures are real processes on an EPYC VM, with token buckets of 4 Gb/s between namespaces, one run each. A link's use is the bucket's own count, which has always included headers.
The switches and the script are in daecba0d.

## The floor

With only the flooder and the probe, on two servers of two cores:

| one server | link | cores for the flood | bytes a packet |
|---|---|---|---|
| Bare TCP (the parameter server), two runs | 99 to 100% | 0.18, 0.31 | 57,000 |
| 0.6.0, two runs | 93, 97% | 0.97, 0.99 | 11,700 |
| With headers counted, and echoes in their data's send | 97% | 0.99 | 13,700 |
| With long sends too | 97% | 0.57 | 23,600 |

Packets include acknowledgements and the probe's answers. The last two rows had three flooding nodes, and the third had other work on the server's cores.
Half of the thread's time was sends of about 12 µs, in which the sender also pays for the bridge and the receiver's TCP. Copies were 4%, and most of the rest was polling. So the lever is the number of sends and wake-ups, and not the cost of a byte.
A turn was due every 3 to 6 blocks, which is 25 to 50 µs, and a thread can't sleep through that.

## The limits were real

I expected late threads to be the cause, and meant to time echoes from their send. But the first trial of longer sends had limits in 11 and 13 of 16 looks, all between 3.3 and 3.6 Gb/s, on an otherwise idle server.
The pacer ran at 98.5% of `link.gbps` in payload, and a bucket that counts TCP's headers carries 95.6%. Whenever a sender kept up, it built a true queue, and `RateControl` found it.
Under a limit the pacer sends a block or two at a time, which took more than the core had. So the link fell further, to 82%.

A host now asks the kernel for the segment size of its connections to other hosts, and takes Ethernet's, IP's and TCP's 90 bytes off its rate. Nodes do the same. In the main job, limits went from a quarter of the looks to 1 of 52. By itself that left the links at 60%.
Echoes are still timed from their pick.

| not chosen | why |
|---|---|
| A lower constant for all links | It would waste 5% of links with jumbo frames, and of emulated ones. |
| The interface's MTU at start | A host has several, and peers' names may not resolve yet. |

## Leeway

The pacer keeps bulk traffic within the wire's burst of 64 KiB, so that reads find no queue. Within that, longer sends leave less slack for a late thread. Beside two tasks that each take 40% of a core:

| the sender | link | its cores |
|---|---|---|
| Polls | 97% | 0.99, and the tasks share the other core |
| Sleeps, with turns of 10 blocks in the same burst | 70% | 0.54 |
| Sleeps, with turns of 15 blocks and 16 more on the wire | 86% | 0.66 |

The machine was overloaded, and the kernel then doesn't look for an idle core when it wakes a thread. So I judged the whole main job on 32 idle cores. Steps still ran on the prefetches' thread there, which is why training loses what the flood gains.

| more blocks on the wire | links | flood, Gb/s | training | serving | graph | columnar | probe's p99, ms | worst share |
|---|---|---|---|---|---|---|---|---|
| Prefetching off | 36% | | 14.3 | 8.2 | 4.6 | 13.6 | 1.92 | |
| None | 60% | 3.8 | 15.6 | 8.5 | 5.6 | 13.9 | 2.27 | 1.5% |
| 16, only at moments when no core is idle | 65% | 5.6 | 19.4 | 9.5 | 5.0 | 14.1 | 3.22 | 2.1% |
| **16** | 71% | 6.2 | 18.1 | 8.1 | 4.6 | 12.0 | 1.73 | 1.7% |
| 16, still polling | 70% | 6.1 | 18.1 | 8.8 | 4.7 | 13.0 | 2.14 | 1.7% |
| 16, with short time slices | 69% | 6.2 | 19.5 | 8.8 | 4.5 | 12.6 | 1.72 | 1.6% |
| 32, with short time slices | 76% | 7.9 | 23.2 | 8.7 | 4.8 | 12.6 | 1.87 | 7.2% |

Batches get the long sends too, which took their thread from 0.33 of a core to 0.28, and its wait for a core from 0.36 to 0.27.

**The rule.** A server that has lacked an idle core in the last 3 s may leave up to a second burst on its wire. That is limited to a third of the round trip which one echo in twenty on the demand lane exceeds, and under 40 µs it is nothing.
A read takes at least as long as such an echo, so the leeway is a small part of reads' p99 even on a wire that absorbs none of it. That round trip is measured under load, so this is a bound in practice and no proof.
The thread then never polls for its turn, and leaves new prefetches in their sockets until then. Servers with idle cores, paths with a limit, and the simulator are as before.

Sleeping frees half a core, so without the memory of 3 s the rule switched itself off half of the time: that is the third row. The rows with a number have that leeway fixed, which the rule gave whenever it was on.

| not chosen | why |
|---|---|
| Leeway by the sender's own lateness | A thread that polls is never late. It is the others that wait. |
| Leeway by the path's noise alone | It would spend p99 on jittery paths whose servers have cores enough. On paper. |
| Measuring the burst that the path absorbs | A cable absorbs none, and its server needs long sends as much. On paper. |

A server's work for small rows was also charged in bytes of a link of 25 Gb/s, whatever its own rate, and the pacer left the wire idle for them. It is now charged in time. That was not measured alone.

## What stands in the way

The flood still costs two to three times bare TCP's CPU. Quick reads earn less than the whole leeway, and a server's allowance for one node may end a send early.
I suspected nodes' requests of 8 blocks, but 16 (f9dd7155) changed nothing in three runs each: 0.56 to 0.60 of a core against 0.56 to 0.59, and 0.43 against 0.44 beside the two tasks. A flooding node's agent takes 0.9 of a core either way.
When other threads want both cores, the sender waits for one (0.23 of a core beside the two tasks, with the link 78% full).
It has no short time slices, since it would then take its core from writes, which are demand.
