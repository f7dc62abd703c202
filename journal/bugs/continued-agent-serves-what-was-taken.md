# A paused agent, once continued, serves what was deleted or revoked meanwhile (open)

**Found by.** Independent testing of [the fix for paused agents](revocation-leaves-open-handles.md).

**How it showed.** A sealed region was deleted while its reader's agent was paused. A read that began afterwards waited, and got the region's bytes when the agent was continued, in 6 of 6 rounds.
After a revocation, reads succeeded for a second. The bytes are that version's own. Release 0.2.0 also served them during the pause.

**Cause.** Nothing notes that the vigil has lapsed. The agent answers from its cache before it reads the map in its socket, renews the vigil at once, and checks rights up to a second later.

**Fix.** None has been tried. After a lapse it could hold sealed hits back until a server or a controller has answered and the rights have been checked, with a short limit so that an outage stops nobody.

**Test.** The expected failure `test_a_continued_agent_serves_nothing_that_was_deleted_meanwhile`.
