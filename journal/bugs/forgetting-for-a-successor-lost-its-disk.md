# A synced region read as lost while servers rejoined at new addresses

**Found by.** Independent testing of the operators' tools.

**How it showed.** All daemons were killed, and `cluster up` started them. For 20 to 50 ms, reads of a synced region gave `FF_DATA_LOST`. So they did in a deployment whose servers moved with their folders, once the operator ran the `forget` that `status` asked for.

**Cause.** A server at a new address joins only once its predecessor has been forgotten. A forgotten server's disk counted as gone, though its successor was about to bring it.

**Fix.** The map notes whether a successor was waiting when a server was forgotten. Reads then wait for it as for any server that is down. If it never comes, `status` asks for a second `forget`, which ends the wait.
Admitting all successors in one map was the other option. It would let one slow server hold up the rest, and would not outlast a controller's restart.

**Test.** `DiskFaults.ReadsWaitForTheSuccessorOfAForgottenServer`, with a planted bug, and `spec/searches.pml`.

**Cost.** A byte for each server in the map.
