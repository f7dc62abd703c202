# After an agent's restart, an idle program keeps other tenants' replaced versions

**Found by.** Independent testing of agents' restarts and quotas.

**How it showed.** An agent was restarted cleanly, and one tenant's program stayed attached and made no call. Another tenant closed its sealed region of
8 MiB and replaced it twice. The old version kept its share of the quota of 20 MiB, and the second replacement got `FF_FULL`. One call by the idle
program ends that.

**Cause.** A new start inherits the node's holds, which name no process. `NodeClaims::sweep` keeps them all while the roll shows any process of an earlier
start, since the roll doesn't say what that has open. `Reaper::reap_dead` has the same test.

**Fix.** The agent locks a byte of the roll for each sealed region that a process has open, and the node's record says which tenants and processes hold each.
`Roll::is_held` judges one version for one tenant, for the agent and the reaper alike, so no tenant's locks count for another. A process that closes a region while its
agent is away unlocks the byte itself, since it may never come back. One hold now replaces the separate lists for earlier starts and for heirs.

**Test.** `ClaimsTest.AnIdleProgramKeepsNoVersionOfAnotherTenant`, which was an expected failure, and `AVersionGoesThatIsClosedByAProgramWhichNeverComesBack`.

**Cost.** Each process's first open and last close of a sealed region make one commit, where only the node's did. If that fails the call still succeeds, unless it is the
tenant's first on the node. The agent tests a few locks a second for each held version.

**What failed.** Storing a process's close at the next sweep saved a commit. But with the roll lost within that second, the process kept the version until it ended.
