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

## What testing found

**Under a recorded load.** Nine runs of 40 to 90 s recorded 13.7 million events. Their faults lowered a limit on data, addresses or descriptors 462 times, on one daemon, all daemons or a program, among kills, drains, restarts and full stops.
A preloaded hog took up to all of the reserve, so that daemons logged 125 shortages and 19 waits. In three runs every allocation came from the reserve. No write was lost, no refused one landed, and no read was wrong.
The checker objected to four runs, and the logs explain each:

| what it saw | cause |
|---|---|
| A program got `FF_LIMIT`. | It was at its limit. The checker knows no such fault. |
| An agent ended with status 0. | It was paused when the shell that had started the run ended, and got `SIGHUP`. A paused `sleep` does too. |
| Replaced versions vanished from their readers. | A full stop took 12 s while an agent was short, so two nodes were unheard for longer than that run's `reap_after_ms` of 8 s. The guarantee excludes this. |
| An agent ended with status 1, and named the limit. | The limit came 44 ms after its start, before it served. |

With all five daemons at each of four limits, threads among them, a trial ran `put`, `drain`, `forget`, a server's restart, `cluster down` and `up`. Both regions were whole each time.
A server with no descriptor for its save says so and keeps its blocks. If it can't even accept a call, `cluster stop` waits until the limit is raised.

**Sweeps of the limits on starts and commands** found more:

| fault | cure | test, which failed before |
|---|---|---|
| A controller died of `SIGSEGV` if one of its last threads could not start. Its constructor started them, so no destructor stopped the others. Steps of 20 MiB had passed over this. | It starts them afterwards. | `ADaemonThatStartsWithTooLittleEndsWithTheCause`, in steps of 8 MiB |
| Every daemon crashed under `ulimit -s 512` or less, while it grew its stack. Before the reserve, 64 KiB were enough. | It grows the stack only where the limit allows. | `test_a_daemon_starts_with_a_small_stack` |
| `cluster down` with 5 descriptors succeeded and stopped nothing. A lock file that could not be opened passed for a daemon that had ended. | The error is passed on. | `test_a_stop_that_lacks_descriptors_does_not_pass_for_done` |
| Commands said only "Resource temporarily unavailable" or "std::bad_alloc". | They name the limits. | `test_a_command_that_can_start_no_thread_names_the_limits` |
| By reading: a server that could open no socket took its predecessor for ended. | It asks again. | `AKnockWithoutADescriptorRulesNobodyOut` |
| By reading: a server started its admin threads after it had begun to serve, and ended without a save if that failed. | They start first. | None: the gap is a fraction of a millisecond. |

**The wrapper** is linked into `fairfetch` alone, and not into the libraries or `fairfetch-lab`. Reading found no fault in its alignment, or in moving an allocation between the heap and the reserve.
An agent and two servers together call `malloc` 1.65 times for a block that is written, 0.8 times for one that is read in a batch, and 0.04 times for a row. At 5.4 ns each, that is 9 ns of the 19 µs that a written block took on a busy machine.
