# The transport: threads, the lock, and when to poll

Figures are from a 32-core AMD EPYC VM over loopback, with `data_path` unless they say otherwise. The VM's cores sit on
several dies, and a pair of threads lands near or far by chance: a cache line takes 31 ns or 165 ns, and a bare TCP
round trip 7.8 or 12.6 µs. Every comparison here was therefore run alternately, several times, and near runs were
compared with near ones. One early run showed the transport at 1.9 times bare TCP. It had compared a far pair with a
near one.

## One lock, and system calls outside it

A state machine is one object, so one lock guards it. Threads decode before they take the lock and write after they
drop it. The demand thread raises a flag while it waits: others then don't try for the lock, and the holder lets go
between two messages. A demand round trip beside 20 to 28 Gb/s of bulk took 15.7 µs, against 15.1 alone (p99 32 and 31).

Handshakes, name lookups and strangers are on a thread of their own. A link closes in one way only: its sockets are shut
down, and the thread that reads each sees the stream end. That removed every cross-thread "please close" message.

The limit of this design shows in the agent. Its bulk thread, planner and demand thread all touch the same tables, so
each hold of the lock starts with cache misses at 165 ns each, and one job's prefetches top out well below its link.
Profiles show 10 to 20% of the bulk thread waiting for the lock and about 35% in the tables. More threads on the same
lock don't help. State split by job would.

## Reading a hot socket directly: not kept

Round trip, p50 in µs, seven runs each:

| | near | far |
|---|---|---|
| bare TCP, spinning in `recv` | 7.7 | 12.4 |
| spinning in `epoll_wait` (kept) | 9.6 | 14.8 |
| spinning in `recv`, socket still in epoll | 8.6 | 14.6 |
| spinning in `recv`, socket taken out of epoll | 8.3 | 13.9 |

That gains a microsecond with one connection, which is 3% of a miss at 10 µs of delay. A node has a connection to every
server, and a round of empty `recv` calls on four of them would cost about what epoll does. The trial was a few lines
that polled one fixed connection, and was not committed.

## Misses sent by the reading thread: not kept

`tools/data_path/direct_reader.cpp` is a working prototype for sealed regions: the thread owns links to the servers,
sends the request, spins in `recv` and checks the checksum. docs/data-path.md has it beside the agent's path in the same
run. I expected it to win by about 4 µs, since it saves two hand-overs between cores and has no cache to fill. On a
loaded machine it took 18.7 to 24.9 µs against the agent's 19.9 to 26.8, and won in two runs of five: the socket calls
and the server are most of a miss, and where the threads land decides the rest.

It loses on everything else. Each tenant would need the cluster's secret, or servers a credential system of their own.
Connections would grow from nodes × servers to threads × servers. A paused tenant would hold up writers, because
invalidations would go to it. And the agent would not see the fetch, so it could neither merge it with a prefetch in
flight nor count the block against the node's link.

## Spinning, yielding and sleeping

Wrong three times, in three directions.

1. **Spinning on a busy machine.** The first version spun whenever the cores had been counted as enough. With
   neighbours at a load of 20 on 12 cores a miss took 4.1 ms, a time slice: a spinning thread has used up its share,
   so it waits its turn, while a sleeping one is run when woken. `base/crowding.h` now notices lost time (a long step
   together with an involuntary switch), and the thread sleeps for the next 500 ms. The same test gave 41 to 47 µs.
2. **Sleeping on two cores.** Five daemons and a job on two cores, three runs each (commit `39e00a7` has the switches):

   | after work, poll and yield for | miss p99, µs | write p50, µs | the demo with prefetching (one run), s |
   |---|---|---|---|
   | nothing | 89 to 154 | 133 to 136 | 8.0 |
   | 50 µs | 82 to 90 | 82 to 84 | 5.3 |
   | 300 µs (kept) | 79 | 61 to 62 | 4.6 |
   | 50 µs, with a 100 µs scheduler slice | 83 to 119 | 83 to 158 | not run |

3. **Yielding with 520 daemons.** With 300 µs always, the scaled full-size cluster made 900,000 context switches a
   second and its throughput fell from about 270,000 blocks/s to 108,000. Each daemon polled after every message for a
   next one that was milliseconds away. `PollWindow` now polls on a shared core only while 80% of recent idle spells
   ended within the window.

Leases, heartbeats and maps never open the window, which keeps an idle daemon well under 1% of a core.

## The emulated wire

Holding frames at the sender would have put a timer, and a write for each release, on the server's busiest threads.
Instead the sender charges its token bucket, stamps the wait on the frame and writes at once. The receiver adds the
one-way delay and holds the frame in the buffer that it arrived in. Only durations cross the network, so this works
between machines. The price: a throttle doesn't change the wait of frames that are already stamped.

With the emulator off, the first backlog counted each socket's unsent bytes. One paused node would then have looked like
a full wire and stopped everyone's prefetches. It now counts only bytes in the host's shared queues (`SO_MEMINFO`). That
has not been measured on a real network card.

## First touches

A write to a new huge page zeroed 2 MiB under the lock: a third of the demand thread's samples while loading. The
server's idle main thread now populates 32 MiB ahead. With another node writing 20,000 new blocks a second, reads over
200 µs fell from 19, 21 and 26 a second to 13, 14 and 22. That was on a loaded machine, so the gain is not well proved.

## Two details of the emulated wire

At a node's bucket, a bulk frame that a held-up thread made late may use time for which the bucket has since been idle. Demand frames may not, and the total never
passes the rate. A long delay between daemons on one host counts from when the frame was sent, so that the receiver wakes once for it, as for a real wire, and never polls.
