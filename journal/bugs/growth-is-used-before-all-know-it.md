# A node called appended rows out of range

**Found by.** Independent testing of appends under partitions.

**How it showed.** Node 2 lost its path to the controller. Node 0 made a table grow, and waited for node 2. Node 1 had heard of the growth, so its own append returned at once.
For 0.25 s, node 2 then called the table damaged, and the appended bytes out of range.

**Cause.** An agent with a permit took the size that it knew for the present one. That holds only for growths whose calls have returned. The rule came with this release's fix for growth that needed a controller.

**Fix.** Only a controller can say that a shared region is too small. The library tells its agent what size it needs, and the agent asks a controller if it knows of less.
Making each appender wait for the growth was weighed. It would have made an append into spare room need a controller.

**Test.** `WithoutControllersTest.ASharedRegionIsNotSaidToBeTooSmall`.

**Cost.** An offset past a shared region's end takes a call to a controller, and gives `FF_UNAVAILABLE` if none answers, as in 0.3.0.
