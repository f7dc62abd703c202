# A revoked job writes when its node's cut heals

**Found by.** Independent testing of the fixes to revocation, in 8 of 32 trials.

**How it showed.** A grant was revoked while a node was cut off. As the cut healed, the job read and wrote for about 0.1 s. With `lease_ms = 2000` and a controller that hung, a paused agent's job did so for 3 s.

**Cause.** Only a lapsed vigil holds back leases until the jobs' rights are checked, and for a fixed 3 s. An agent that was cut off has kept its vigil.

**Fix.** None yet, and none was tried. The same hold could begin when a lease that has run out is renewed under a map with unchecked revocations, and last as long as the calls to controllers do.
That would hold every tenant of the node, as did [the clearance](revocation-leaves-open-handles.md), which stopped bystanders.

**Test.** The expected failure `UnaskedTest.ARevokedJobWritesNothingUnderANewerMap`. In place of the race, its agent gets the map and can't ask.

**Cost.** None.

**Since then** [the map itself ends rights](../ending-rights.md), and that test passes.
