# A virtual machine whose clock stood still can read a stale block

**Found by.** The developers, by reasoning. It is **not fixed**.

**How it shows.** A program has a writable block cached under a lease. Its machine is frozen, and its clocks with it. The lease runs out at the servers,
and another node's write is acknowledged. The machine goes on, and the program reads the old block for what it takes to be the rest of the lease.

**Why no fix is possible while hits are local.** Take two runs. In the first, nothing is frozen and nobody writes. In the second, the machine is frozen
just before the read, and a write is acknowledged meanwhile. Up to the read's return, the machine's memory and every clock that it can read are the same
in both, and no message has come. So the library does the same in both. That leaves three choices:

| choice | what it breaks |
|---|---|
| The read asks a server first | Every read of a writable region takes a round trip, so nothing cached or prefetched is of use there. That is the product. |
| The write waits until the frozen node answers | One dead node blocks writes for ever, since the servers can't tell dead from frozen. |
| The read is served | The second run is stale. |

**What was considered, and not built.** Each needs the hypervisor to leave a trace of the freeze, which is the case that the argument leaves out.

| sign | why not |
|---|---|
| A step of the wall clock | The guest's agent or NTP makes it some time after the machine goes on, and the stale read comes in the first half second. |
| The time stamp counter | `CLOCK_BOOTTIME` is computed from it, so it stood still too. |
| The generation id of a restored snapshot | It does not change for a pause, and reaches programs only as a later event. |
| A clock of the host's, such as `ptp_kvm` | A call to the hypervisor for each hit, and a device that few guests have. |

**Test.** `FrozenClockTest` in tests/client/frozen_clock_test.cpp is an expected failure. It pauses the agent, lets a write be acknowledged, and sets
the agent's beacon back, which is how a thread learns its host's time.
