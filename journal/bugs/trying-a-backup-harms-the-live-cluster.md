# Trying a backup beside the live cluster stopped the live one

**Found by.** Independent testing of the operators' tools.

**How it showed.** A restored copy ran with its own etcd, folders and addresses, and one server unstarted. The live cluster's reads and writes then
timed out for good.

**Cause.** The copy's map had that server's live address. The live server took the copy's higher map, which did not name it, and fell silent. A
cluster id would not help: a backup has the same.

**Fix.** A dialler names the incarnation that its map has at the address, and a server refuses any other (80ec9c5).

**Test.** `Incarnations.AServerHearsNobodyWhoWantsAnother`. It fails with the fix's lines reverted. The original sequence was rerun on the real
programs.

**Cost.** None.

**Left.** A backup that is taken while a server keeps running names its live incarnation. A copy with the same secret can still reach that one, so
give a copy a secret of its own.
