# Blocks that only one copy had kept a shard without a backup

**Found by.** The fault simulator: seed 66893 of 100,000, and seed 1000004699 of 20,000 with damaged memory.

**How it showed.** "Copies were not restored". In a cluster of very small servers, a shard stayed with one copy for good, so its writes waited, although
another server had exactly the room for it.

**Cause.** The controller took a shard's size to be the most that any server reported, and charged every copy that much. A former primary keeps the blocks
of writes that it applied and never replicated. No fill copies those, so the others were charged for room that they would never use.

**Fix.** A shard's size is what its primary reports. Only for a merge, or with no such report, is it still the most. Each server is charged that size, or
its own if that is more (src/controller/room.cpp).

**Wrong guess.** That the trial was wrong to expect a copy, since these clusters hold more than admission would allow. But the trial judges by the servers'
own stores, and they had the room.

**Test.** `ShardTest.ACopyNeedsRoomOnlyForWhatThePrimaryHas` and `ShardTest.AnotherCopysSpareBlocksTakeOnlyItsOwnRoom`. Both seeds pass.

**Cost.** None in time. A primary that was filled a moment ago may have reported too little, and a fill that then falls short is given up and placed again.
