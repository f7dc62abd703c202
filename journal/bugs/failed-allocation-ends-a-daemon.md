# A daemon ended if it could not allocate memory

**Found by** review of the code, and after a first fix by tests that put a limit on running servers.

**How it showed.** Under a limit on its data or addresses, a server died with all its blocks. The same load does that to both copies.

**Cause.** The state machines allocate all along, and can't be left half way through a step. Nor can Abseil's maps, so catching is no cure.

**The first fix** gave each thread that moves data 8 MiB from its own heap, which a failing `new` freed. It left out whatever was not on that list: the mapping for a thread's
first splice, the admin threads, and the first thread while it saves. A scrape of `/metrics`, a first batch of sealed reads or `cluster down` still ended a server.

**The rule now.** No allocation of a daemon fails, unless it is large and its caller has said that it can bear that (a link's buffers, a new job's tables). `malloc` itself is wrapped.
What the heap refuses comes from 64 MiB that were mapped at the start, and what that can't serve waits. Once less than 48 MiB is left and no further part can be mapped, the daemon is
*short*: it loses each link as soon as it is used, an agent refuses jobs, and a controller refuses to read or change its records. To its peers that is a daemon that is cut off, which the protocol bears.
`Ledger::adopt` needed no change, since nothing in it can fail for want of memory any more.

| option | verdict |
|---|---|
| Catch the exception and refuse the request | Not built. A half-made commit could answer wrongly. |
| Count the server as full | Not built. Reads, write logs and buffers allocate too. |
| A reserve for each thread, freed by `new`'s handler | Built first, and removed. See above. |
| A mapping that is given back when an allocation fails | Not built. It gains nothing if the limit was lowered below what the process has. |
| Blocks of glibc's main heap that are freed then | Not built. By glibc's design as we know it, a thread whose first allocation can't make a heap has none, and never tries the main one. |
| Replace `new` alone | Not built. OpenSSL, `fopen`, MessagePack and the registration of a `thread_local` call `malloc`. |
| Wrap `malloc`, with Boost's best-fit allocator over the reserve | Chosen. `new` and `delete` of 64 bytes take 13.5 ns, against 8.1 ns without the wrapper (best of 30 runs, on a busy machine). |

What is drawn may live on, such as a store's extents. So a shortage ends when enough has come back or when another 64 MiB can be mapped, and needs no timer.

**Wrong guesses.**
- That a daemon could always wait. With every allocation failing, servers of a large capacity waited for ever at their start, for two lists of 57 MB. A daemon that has yet to serve has nothing to lose, so it now ends with the cause.
- That a failure to start a thread was already handled. A sweep of 18 limits, of two kinds, on each daemon showed agents and controllers that hung and ignored `SIGTERM`. The suspect was Asio's `thread_pool`, whose
  constructor can fail after some threads have started. With a pool of ten lines in its place, a sweep in steps of 20 MiB finds no hang.

**Found by reading, and not by a failure.** An agent maps tables while it serves, when a predictor starts over or a cache's door grows: they now fall back on the heap. The first thread's stack grows on demand, which
a limit on addresses forbids: it is grown at the start. `parallel_for` threw if a thread could not start: the caller now does the work.

**Tests.** `DaemonMemory.EveryAllocationOfEveryDaemonMayFail` preloads an allocator that fails every call, and takes a cluster through loading, scrapes, a server's loss and fill, a save and a restart.
`DaemonMemory/AtALimit.*` lower real limits of both kinds, or set them before the start. `Starved.*` use up the heap and the reserve of each kind of daemon.
On the code before, the first test failed, and so did six of the eight at a limit. The other two are the first fix's test. `DaemonsWithNoDescriptorLeftGoOn` passed there too, and `Starved.*` were not run on it.
The first preloaded library of `Starved.*` took `ENOMEM` after a successful `malloc` for a draw on the reserve, and so never made an agent short. All of these are skipped under a sanitizer, whose own allocator ends the process. `ReserveTest` runs there too.

**Left.** The kernel ends a daemon when the host or its control group runs out. A step that needs more than the reserve has waits with the daemon's lock held, so that a save then waits for the limit to be raised too.
