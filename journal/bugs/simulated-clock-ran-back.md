# A simulated host's clock ran back

**Open.** It is a fault of the simulator.

**Found by.** The simulator, at seed 23191 of a run of 100,000. edbd1d6d fails there too.

**How it showed.** A write began at 3,229,854,221 ns and ended at 3,224,177,796 ns. Its client then read its own value, which the checker took for a read from before the write. In the client's own order the history is right.

**Cause.** Not established. `Host::accept` takes a packet's arrival as the next due time even if that is past. A guess: an idle host, whose time is stale, is made to send by a direct call from another host.

**Test.** `sim_seeds 23191`.
