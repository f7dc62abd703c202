# A clean restart of an agent held up snapshots for a writer's timeout

**Found by.** Independent testing of upkeep.

**How it showed.** Every write had succeeded and the writer had ended, yet a snapshot gave `FF_TIMEOUT`.

**Cause.** A stopping agent could stop between two writes of one call. The next agent finished the call, but only the first could end its claim. The first guess was that only a last report was missing, but a test with single writes passed without any fix.

**Fix.** A stopping agent lets open calls and steps end, for up to 5 s, while other jobs work on. It then tells the servers which calls have ended.

**Test.** `test_an_agent_that_stops_ends_its_claims`.

**Cost.** A stop takes 5 s longer if a program stays within a step. The claim of such a step still lasts for its job's timeout.
