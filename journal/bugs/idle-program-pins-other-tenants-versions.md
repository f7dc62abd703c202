# After an agent's restart, an idle program keeps other tenants' replaced versions

**Found by.** Independent testing of agents' restarts and quotas.

**How it showed.** An agent was restarted cleanly, and one tenant's program stayed attached and made no call. Another tenant closed its sealed region of
8 MiB and replaced it twice. The old version kept its share of the quota of 20 MiB, and the second replacement got `FF_FULL`. One call by the idle
program ends that.

**Cause.** A new start inherits the node's holds, which name no process. `NodeClaims::sweep` keeps them all while the roll shows any process of an earlier
start, since the roll doesn't say what that has open. `Reaper::reap_dead` has the same test.

**Still open.** No fix was tried, for lack of time: a wrong one would delete a version under its reader. A process could lock a byte of the roll for each
sealed region that it has open, and the agent drop each inherited hold whose byte is free. Until then, `region delete --id N` frees the room.

**Test.** `ClaimsTest.KnownIssueAnIdleProgramKeepsNoVersionOfAnotherTenant` is an expected failure. It also checks that the version goes once the idle
program makes a call.
