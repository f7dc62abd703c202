# A new rack's first server made `ok-to-stop` refuse all the old ones

**Found by.** Independent testing of the fix that made `ok-to-stop` count promised room, which caused it.

**Cause.** It counted only room that keeps copies in different racks, and one new server has little of that.

**Fix.** If the copies can't be apart even before the stop, it counts room whatever the racks and hosts.

**Test.** `Needs.TheFirstServerOfANewRackHoldsUpNoStop`. The reproduction was seen to fail without the fix.

**Cost.** None.
