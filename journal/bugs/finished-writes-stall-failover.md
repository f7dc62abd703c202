# Writes that had long finished stalled a failover

**Found by** independent testing of the data path. Jobs added to many short rows and ended. Seconds later a server was killed, and another
node's reads stalled for a second or more.

**Cause.** A server forgot a write only when its agent used that slot again. After a burst thousands of slots stayed full, and the first fill
indexed them all in one hold of the lock.

**Fix** (f4f612f). After every 4,096 written blocks, an agent tells the servers below which id all its writes have ended, a quarter of a lease
apart until those have. Servers forget them under the same rule for maps as before, and refuse late tries of them.

**Test.** `WriteFlow.ServersForgetFinishedWrites`, which failed on the code before. In the original case the longest read took 36 ms, and 26 ms
in the control.

**Cost.** Up to eight small messages a second to each server, from a node that writes.

**Left.** A failover in the middle of such a burst still indexes its writes in one step.
