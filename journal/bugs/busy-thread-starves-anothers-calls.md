# A busy thread starved another's calls, and closes waited for controllers

**Found by.** Independent testing of reads, and of histories while the controllers hang.

**How it showed.** While one thread called `ff_grow` in a loop, another's `ff_refresh` waited through about a hundred of those and gave `FF_UNAVAILABLE`. With the controllers paused, a read took 8 to 12 s under a timeout of 1 s, since Python's collector closed 20 tables inside it.

**Cause.** A process's threads take turns on one socket. The thread that ended a turn took the next before the one that waited had woken. Each close waited a whole timeout for its turn.

**Fix.** Turns go in the order in which they were asked for. A close waits only until the present turn is 250 ms old, and is then left for the end of that turn.

**Test.** `TurnsTest`.

**Cost.** Beside a slow call, a close takes effect after it has returned. A refresh or a pin still waits for the calls that are ahead of it, even if those wait for a controller, since the agent answers each process in order.
