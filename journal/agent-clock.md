# A program's clock is not its agent's

**Problem.** A hit on a writable block compared the program's `CLOCK_BOOTTIME` with a lease that the agent had written by its own. A time
namespace shifts one and not the other. A reader 30 s behind a paused agent read a block 3 s after a newer write was acknowledged. One
that was ahead could never hit. The offset can also change after attaching, by `setns` or at a restore, and nothing announces that.

**Chosen.** The agent hands each process a `timerfd` that ends at a fixed reading of the agent's clock. The time that it has left is the same
in every namespace, and runs while the agent is paused. Each thread measures its offset with it. A leased hit then also reads
`CLOCK_REALTIME_COARSE`, which no namespace shifts, and measures again if the two clocks have jumped apart. A jump smaller than the coarse
clock's lag can't be seen, so programs take leases to end two ticks early: 8 ms of 500 at 250 Hz. Hits on sealed blocks skip all this.

These were reasoned about, and not built:

| option | why not |
|---|---|
| Measure the offset once, or refuse to attach in a namespace | Misses a later change. |
| Read `/proc/self/timens_offsets` | It describes the namespace of future children, which after `unshare` is not the process's own. |
| Notice a jump in the one clock | Going back by d after idling for t looks like idling for t − d. |
| Keep leases by the wall clock | A step back beside a paused agent gives the same stale read. |
| The time stamp counter | Not portable, and need not count through a suspend. |
| Read the timer at each hit, or each tick | A system call for each hit of a thread that reads seldom. |

**What is left.** A change goes unseen only if the wall clock steps by the same amount at the same moment, or the kernel's tick is late by as much.
A restored program may hold frozen copies of the timer and the leases, so a measurement also requires the socket to be open.

**Cost.** One more call into the vDSO for each leased hit, and for each batch of rows. On a busy machine `job_costs hit` can't resolve it: three alternate
runs of three gave 104 to 235 ns for the release (median 199), and 178 to 236 (207) for this code. In their profiles the vDSO's part of a hit rose from 16 to 20% to 17 to 21%.

I suspected that call of more, since the lookup's own part had risen from 8 to 15%. The cause was elsewhere: `Lessors` had become bit-fields, which g++ put together
on the stack and loaded back whole. Such a load can't be forwarded, so it waits for all the stores of the block's copy.

| the lookup's part of a hit | |
|---|---|
| Forcing `look_up` inline, which pushed `copy` out of line | 15%, with the event |
| Flattening `try_hit` | 21%, with the event |
| That, and carrying the lessors as a word (chosen) | 9 to 11%, with the event, as in the release |
