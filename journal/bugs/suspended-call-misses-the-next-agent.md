# A program that was suspended while it reserved far memory died when it was continued

**Found by.** Independent testing of `run`.

**How it showed.** A job was stopped while it waited for a new private region. Its agent crashed and was back in a second. Continued 12 s later, the job ended with `SIGBUS`.

**Cause.** Reads and writes make up for time in which their thread was stopped. Calls that need a controller did not: this one found its socket closed and its deadline past, and never tried the new agent.
A call that expired at an agent that was paused too failed in the same way.

**Fix.** Those calls, and attaching, wait in steps of 50 ms and notice a stall as reads do. One that began before the deadline puts it off, by a timeout at most. A call that may be repeated is then sent again.

Having only the pager try twice would have been shorter, but any `ff_create` or `ff_open` had the bug, and a dead agent would have taken twice as long to show.

**Test.** `StoppedCaller.StillGetsItsRegion`, with a crash and without.

**Cost.** A waiting call wakes 20 times a second.
