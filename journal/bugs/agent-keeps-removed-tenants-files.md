# An agent kept a descriptor and two files for each removed tenant

**Found by.** Independent testing of long churn.

**How it showed.** With 400 descriptors, the 338th tenant that had ever attached got `FF_INTERNAL`, with no other job running.

**Cause.** Nothing ever closed or deleted a tenant's roll and its roll of heirs.

**Fix.** When a process attaches, the agent deletes the rolls of removed tenants that no process has a lock on. So they never outnumber the tenants that were there at one time.

**Test.** `test_an_agent_keeps_nothing_of_removed_tenants`.

**Cost.** One look at the map for each roll, at each attachment.
