# An agent stayed linked to the wrong servers after they swapped addresses

**Found by.** Independent testing of the operators' tools.

**How it showed.** Two drained servers came back with each other's addresses. A running agent's reads timed out from then on, while `status` was
balanced.

**Cause.** The agent had redialled the old addresses. It closed links to replaced servers only under a map that also changed a shard.

**Fix.** A dialler names the incarnation that its map has at the address, and a server refuses any other (80ec9c5). The agent also closes such links
under every map.

**Test.** `Incarnations.AServerHearsNobodyWhoWantsAnother`. It fails with the fix's lines reverted. The original sequence was rerun on the real
programs.

**Cost.** None.
