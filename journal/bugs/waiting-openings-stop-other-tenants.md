# One tenant's waiting openings held up every tenant

**Found by.** Independent testing of the fix for [an old name after a new one](old-name-after-a-new-one.md), which caused it.

**How it showed.** One agent was paused, and a tenant replaced files that it had opened. On another node, 6 of 9 openings by an unrelated tenant then failed at a timeout of 1 s.
Beside 300 jobs of the first tenant that listed a folder, the other's openings took up to 1.6 s on any node. Both had taken 0.01 s.

**Cause.** An agent combines its openings into two calls at most, and both could be waiting for the silent node. At a controller, each such call kept one of 128 threads for 0.8 s.

**Fix.** An agent combines each tenant's openings apart. Only 32 calls wait in full at a controller. The others wait 50 ms there, and the rest at their callers.

**Test.** `test_those_that_wait_for_it_hold_up_no_other_tenant`, for openings and for listings.

**Cost.** A node can have two such calls under way for each tenant. In a crowd, a call waits the whole 2 s for a node that takes over 50 ms to confirm a change.
