# An agent kept the meters of every removed tenant

**Found by.** Independent testing of the core.

**How it showed.** 130 tenants each ran a job and were removed. The agent's `/metrics` still had series for all, and its memory had grown by about 50 KB for each.

**Cause.** Nothing erased `AgentThreads::meters_`, `counts_of_leavers_`, `CourierThread::meters_` or `Node::loads`.

**Fix.** The map shows which tenants have been removed. When the agent tidies up, it drops the meters and counters of those whose last job has left. The node's count of corrupt blocks keeps theirs.
Dropping them at a tenant's last job would have reset the counters of every tenant that runs one job at a time.

**Test.** `test_an_agent_forgets_a_removed_tenant`.

**What remains.** Each courier keeps a few words for each tenant that it has served.
