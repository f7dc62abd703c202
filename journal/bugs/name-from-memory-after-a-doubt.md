# A name was opened from memory after a change of it had failed in doubt

**Found by.** Independent testing of the core.

**How it showed.** A controller died just after a renaming's commit. The caller opened the name to learn the outcome, and got the old version.

**Cause.** The node still had up to 2 s of its lease on names.

**Fix.** After a change in doubt, the node forgets that tenant's names, and a handle whose growth is in doubt asks a controller for its size. A controller's answer also voids a commit that is still on its way.

**Test.** `LateCallTest.AfterAChangeInDoubtNoNameIsOpenedFromMemory`.

**Cost.** Those openings wait for a controller.
