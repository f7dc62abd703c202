# A node that was cut off from the controllers lost the versions that it was reading

**Found by.** Independent testing, with a recorded load under faults.

**How it showed.** A job read a sealed region that had been replaced. Its node lost only its paths to the controllers, for `reap_after_ms`, and the
region was deleted under it.

**Cause.** On separate hosts, an agent with no link to a controller counted as gone.

**Fix.** 0f1a991. The reaper also asks the servers who is linked to them, and decides nothing unless most answer. An agent keeps those links while any
region is open. Readers of sealed regions seldom ask for a lease, so a server goes by the name given in the handshake. A pause of the controller
counts as four leases at most. A node that no daemon hears still can't be told from a dead one, and its versions go.

**Test.** `ClaimsTest.AVersionStaysWithANodeThatOnlyTheServersHear`. It fails when the servers' answers are ignored.

**Cost.** While a node with replaced versions has no link, each controller calls each server once a lease. Controllers that can't reach the servers'
admin ports keep a dead host's versions.
