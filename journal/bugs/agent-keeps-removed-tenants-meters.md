# An agent keeps the meters of every removed tenant (open)

**Found by.** Independent testing of the core.

**How it showed.** 130 tenants each ran a job and were removed. The agent's `/metrics` still had series for all, and its memory had grown by about 50 KB for each.

**Cause.** Nothing erases `AgentThreads::meters_`, `counts_of_leavers_`, `CourierThread::meters_` or `Node::loads`. No fix has been tried.

**Test.** `test_an_agent_forgets_a_removed_tenant` is expected to fail.
