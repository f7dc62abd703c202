# A write of unknown outcome could replace a later, acknowledged one

**Found by** the developers: the guarantees admitted it. A write that timed out could lie in a socket, in a server's queue or in a paused
agent's ring, and be applied at any later time.

**Cause.** Nothing told a server that the writer had stopped waiting. A later write in the same slot of the same node did, by chance.
A write that a primary has already applied was never the trouble: every later one outranks it.

**Fix** (f4f612f, 3cd2edc). `FF_WRITE_UNKNOWN` is given only once no primary will apply the write. That orders it before every write that
begins afterwards, on any node, with nothing kept for each block.

| the write is given up by | what stops it |
|---|---|
| Its deadline at the agent | Grants carry the server's clock, and the write carries its deadline by that clock, less the drift that leases allow for. |
| The agent, early: a reset, or a refusal after a retry | The agent names it to the servers, and waits until it has stopped vouching for it. |
| The library: the agent is dead or paused, or the call's deadline has come | It marks the ticket, reads until when the agent has vouched, and waits until then. The agent puts that time off, and then looks at the marks. |

Two other designs were dropped on paper. A term of one lease on each write needs no vouching, but on a slow link writes would expire in the
queue and be sent again without end. A deadline in the ring's record fails for batches, which shorten it after the request has gone.

**Tests.** `UnknownWrite.*` in the simulator, with drifting clocks and the later write on either node. On the code before, seven of the eight
cases of a replaced write failed. The eighth, a restarted agent's own write, reused the slot. `UnknownWriteTest.*` in tests/client has a paused
and a killed agent. The first showed the replaced write on the code before. The second needs the new term, so it could not show anything there.

**Cost.** 28 more bytes in a write, with the region's shape. After an agent's death, or when the library gives up first, the status comes up to
one lease later. A write's timeout is at least a fiftieth of a lease. The speed was not measured.

**Left.** Like leases, this needs clocks that run within 1%. A process that is killed is told nothing, and its last writes may be applied until
its agent has noticed.
