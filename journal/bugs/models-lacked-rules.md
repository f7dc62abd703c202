# The models lacked the rules for writes in doubt, pauses, sealing and deletion

**Found by** review of the tests. Several bugs were in just those places.

**Fix.** `unknown_write.pml` and `regions.pml` are new, and `coherence.pml` has a read that goes through a paused agent. All hold, and each of the 19 new rules causes a
violation when it is taken out. Two of those are bugs that the code had: a clock that is read before the request, and a write that is cut short with no mark.

**Test.** `spec/check.py`.

**Cost.** Under a minute of one core.

**Left.** No model has damage, a full server or the catalog. Taking out the rule that a fill ends only under a map as new as its source's can show nothing in `regions.pml`,
where any map that ends a fill also has the earlier deletion, so it is not among them.
