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

## A backup of a running cluster

Such a backup names the live incarnations, so a program on the copy could write to the live servers if the secret was the same.

**Fix.** A hello lists the dialler's controllers, and a server refuses one that has none of its own. A copy with its own addresses has none.

**Test.** `TrialCopy.ReachesNoLiveServer`.

**Cost.** A hello is 64 bytes longer. If every controller moves at once, daemons with the old file and the new can't link until all are restarted.

**Not chosen.** Dialling only the addresses in the daemon's own cluster file: a server could then not be added or moved without restarting all others.

**Left.** With the same secret, a copy's server that has no saved data finds the live one at its id's old address, and waits for it to end. That harms nothing.
