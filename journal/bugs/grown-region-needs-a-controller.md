# What an open region had grown by needed a controller

**Found by.** Independent testing of reads, and of histories while the controllers hang.

**How it showed.** One job appended to a table that another had open. With the controllers paused two seconds later, `len(table)` and reads of the new rows gave `FF_UNAVAILABLE`.

**Cause.** The news of a growth had only the size, so the agent asked the catalog where the new blocks were when they were first used.

**Fix.** The news has the stretches that the growth added, and the agent takes them at once. Sending all of a region's stretches each time would have made the news, and the recalls in a map, grow with the region.

**Test.** `WithoutControllersTest.WhatAnotherNodeAddedToARegionCanBeUsed`.

**Cost.** One more field in the news and in a map's recalls. An agent that has missed a stretch asks the catalog, as before.
