# After a reboot, `cluster up` waited in vain for its agents

**Found by** independent testing of [the fix for two agents](two-agents-spoke-for-one-node.md), which caused it.

**How it showed.** All daemons were killed and the boot id changed. Every `up` then failed after 63 s.

**Cause.** A new boot id made the agent's start a takeover, which waits for the old servers' votes. `up` forgot those servers only after its agents were ready.

**Fix.** `up` forgets them before it waits for an agent, which one that has lost its folder still needs.
For one release a new boot id was no takeover either. [It is again](two-agents-spoke-for-one-node.md).

**Test.** tests/python/test_takeovers.py.

**Cost.** None.

**What failed.** At first every wait for an agent forgot killed servers, also outside `up`, which broke three tests of `Successors`.
