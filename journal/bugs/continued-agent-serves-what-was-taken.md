# A paused agent, once continued, served what was deleted or revoked meanwhile

**Found by.** Independent testing of [the fix for paused agents](revocation-leaves-open-handles.md), and of the catalog.

**How it showed.** A sealed region was deleted while its reader's agent was paused. A read that began afterwards waited, and got the region's bytes when the agent was continued, in 6 of 6 rounds.
After a revocation, calls succeeded for a second. On a writable region they read the owner's newer bytes, and overwrote them.

**Cause.** Nothing noted that the vigil had lapsed. The agent answered from its cache before it read the map in its socket, renewed the vigil and its leases at once, and checked rights up to a second later.

**Fix.** While the vigil has lapsed, the agent takes no request from a ring, and no lease. It reads the clock after it has seen the request, since it may be paused anywhere. It renews the vigil once a server has granted
a request that was sent after waking, which shows that the map is current, and rights have been checked as of that map. With no new revocation that needs no controller. After 3 s it goes on regardless, so that an outage stops nobody.

The warden now looks ten times a second, and still checks at most once a second. So a revocation also takes effect within 0.1 s of a short pause's end.

**Test.** `test_a_continued_agent_serves_nothing_that_was_deleted_meanwhile`, which was an expected failure, and `test_a_continued_agent_serves_nothing_that_was_revoked_meanwhile`.

`HandlesTest.EachOpeningHasTheRightsOfItsOwnTime` wrote through a handle just after its grant was narrowed, and so counted on the warden being late. It then failed in 3 of 31 runs. It now gets that read-only opening without narrowing the grant, and checks the narrowed one afterwards.

**Cost.** One more reading of the clock for each miss or write. After a pause of over 4.8 s, calls wait for one or two watches of 0.1 s, or for 3 s if no server answers, or if there was a revocation and no controller does.

**Left.** An agent that wakes cut off serves on after those 3 s, like any that is [cut off](revocation-leaves-open-handles.md).

**Since then** [an agent serves only under a permit](../ending-rights.md).
