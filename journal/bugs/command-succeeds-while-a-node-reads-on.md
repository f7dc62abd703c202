# A revocation or a deletion succeeded while a cut-off node read on

**Found by.** Independent testing of the fixes to revocation.

**How it showed.** With a node cut off alone, or cut off with a server by a firewall that rejects, the commands ended with 0. Its jobs read the region for as long as that lasted.

**Cause.** A silent node was taken for paused, so that its vigil would lapse, unless a server was silent too. And a refused connection was taken for a daemon's end.

**Fix.** The controller names the silent nodes that have a sealed region open which the change concerns, and the command asks each at its admin port. It succeeds only if the agent has the map, is known to have ended, or takes the connection and says nothing, as a paused one does.
The controller could not do that within a call's time. For an operator's call, a refusal shows an end only on loopback, or if the server's last heartbeat said that it would stop.

A revocation used to concern every node on which the tenant had any sealed region open. It now concerns only those with the regions that it names.

**Test.** `CutOffTest.NoCommandSucceedsWhileANodeThatIsCutOffAloneMayServe`, and the three of `FirewallTest`. The first replaces an expected failure that required the command to succeed, and keeps its expected failures for the node's reads.

**Cost.** The commands fail, with the change made, if such a node is switched off, or its agent has stopped on another host with the region still open. A paused agent adds 1.5 s to a revocation.

**Not chosen.**

| option | why not |
|---|---|
| The same for a program's delete or publish | One dead host would fail every program that deletes what it had open, and a program can do nothing about that. |
| An agent that hears nobody lets its vigil lapse | Cached sealed blocks must outlast all other daemons, and behind a firewall it can't tell their end from a cut. |
| A stopping agent records that in the catalog | It would spare the commands a node that was stopped cleanly, but each stop would wait for etcd. |

**Left.** The node itself still serves: [the attempts at that](revocation-leaves-open-handles.md) did more harm. The command still succeeds in these cases. The first two are from review of the code, and the others from independent testing of the fix.

| case | test | why it is left |
|---|---|---|
| The agent is paused as well as cut off. | `CutOffTest.ACutOffNodeThatWasPausedDuringARevocationServesNothing` | The command can't tell it from one that is only paused, for which it must succeed. An agent that waited for news without end would stop open regions in an outage. |
| It confirms the map to the controller, and then can't ask whose right has ended. | `UnaskedTest.NorBecauseTheNodeHasConfirmedIt` | Not tried: asking every holder, which would make each revocation wait up to a second, and need every admin port. |
| Its admin port has no host in the cluster file, so the command knocks at its own loopback. | `CutOffTest.ARevocationHoldsOnACutOffNodeWhoseAdminPortSeemsLocalAndClosed` | Not tried: trusting loopback only if the node's life sign is in this host's folder. |
| The job has a replaced version, whose hold lapses after `reap_after_ms` of silence. | `CutOffTest.ARevocationHoldsOnACutOffNodeWhoseHoldOnAnOldVersionHasLapsed` | Not tried: keeping a lapsed hold's name for the commands. |

**A map that came through a server** also passed for a revocation in force. The agent now reports the count that it has enforced, and the command waits for that, for two calls' time and one more for each controller.
The test is `UnaskedTest.ARevocationDoesNotSucceedBecauseAServerHasPassedOnTheMap`.

**Since then** [an agent serves only under a permit](../ending-rights.md).
