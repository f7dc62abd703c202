# An agent that was missed read the next cluster's regions

**Found by.** Independent testing of the operators' tools.

**How it showed.** A cluster was founded anew at the same addresses while one agent was paused. Its program's sealed handle then read another tenant's
new region.

**Cause.** A link named only an address, and shard epochs and region ids start again in each cluster.

**Fix.** A dialler names the incarnation that its map has at the address, and a server refuses any other (80ec9c5). Such an agent also can't hand its
map to empty servers now. Its complaints would have got the new cluster's servers suspected, so they carry the cluster's id.

**Test.** `Incarnations.AServerHearsNobodyWhoWantsAnother`. It fails with the fix's lines reverted. The original sequence was rerun on the real
programs. `ControllerTest.AnotherClustersAgentGetsNoServerSuspected` covers the complaints.

**Cost.** A hello is 8 bytes longer. An agent learns of a restarted server from a controller or another server, no longer from that server itself.
