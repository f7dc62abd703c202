# A revocation waited for the agent's backlog of deletions

**Found by.** Independent testing of revocations.

**How it showed.** A program with 2,000 private regions ended during its agent's restart. While the next agent deleted them, another tenant's job on that
node read on for 16.6 s after its grant was revoked. The manual promises 2 s.

**Cause.** One loop checked the jobs' rights and tidied up, and `NodeClaims::retry` deleted the whole backlog, at one commit a region, before it returned.
A stop waited for it too.

**Fix.** Tidying up has a thread of its own, so none of its calls delays the warden. `retry` ends at a stop, after the deletion that is under way, and the
next start finds the rest in the catalog. Ending each `retry` after 200 ms was proposed and not tried: with a pause of a second between turns, the
backlog would last six times as long. The reproduction now gives 0.8 s, and its control 0.9 s.

**Test.** `CleanupBacklogTest.ARevocationDoesNotWaitForIt` puts a relay before the controller, which drags the deletions out until the job has been
refused. Against the old agent it failed, with no refusal in 60 s. `NodeClaims.AStopDoesNotWaitForTheRestOfABacklog` uses the new interface, so it was
not run on the old code.

**Cost.** One more thread in each agent, which wakes once a second.
