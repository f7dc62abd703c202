# A shortened lease let a paused node read stale bytes

**Found by.** Independent testing of the operators' tools.

**How it showed.** `lease_ms` went from 20000 to 500, and the daemons were restarted in turn while an agent was paused. A write was acknowledged after
3 s, and the paused agent's program still read the old bytes.

**Cause.** A restarted server waited out its own lease, not the one that its predecessor had granted.

**Fix.** Each server's entry has its lease, and the map keeps the longest that may be running, which every wait uses (80ec9c5). The same write now
takes 21.6 s. A controller lowers the figure once the servers have been the same for that long. Agents always counted the lease that they were
granted, so hosts whose `timing` differs are safe too. Agents also renew by the shortest lease in the map: one that still had the long setting would
have let its leases lapse.

**Test.** `Successors.ALongerLeaseOfAPredecessorIsWaitedOut` and `ControllerTest.TheMapKeepsALongerLeaseUntilItHasRunOut`. They fail with the fix's
lines reverted. `Renewals.KeepUpWithAServerWhoseLeaseIsShorterThanTheAgents` failed before its change.

**Cost.** The first restart after a lease is shortened waits out the old one, also in a local cluster that gets a lower `--slowdown`.

**Not chosen.** A figure that only rises would make one start with `--slowdown 1000` cost 500 s at every later one.
