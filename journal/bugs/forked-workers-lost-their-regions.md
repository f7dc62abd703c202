# Forked workers lost regions that they had inherited

**Found by.** Independent testing of names, lifetimes and limits.

**How it showed.** With no fault, a worker got `FF_NOT_FOUND` for a prolonged region or a sealed version that it had open. That happened if its parent closed the region just as the worker joined, if the parent left a job that the worker had yet to join, if the worker closed its descriptors before `ff_inherit`, or if it took over 5 s to inherit. It also lost a copied model's state once its parent dropped the optimizer. With 4,000 regions open the fifth fork did take that long, and idle workers stalled other tenants' openings.

**Cause.** Until it joins, a worker holds its regions by locks on the tenant's file of heirs.

- The agent looked at the roll and then at the heirs, and a joining worker moves its lock the other way.
- A worker locked no byte for its job.
- A lock that could not be taken was passed over.
- Python's parent waited 5 s for its child's locks, and then went on as if they were there.
- A private table was prolonged, and its state was not.
- There was one lock for each region and worker, and the kernel goes through all of a file's locks for each.

**Fix.** No lock is added to a roll during a look. A worker locks its job's byte. It finds the file through its parent or the agent's folder if need be, and otherwise `ff_inherit` fails. Under Python the parent takes the locks within `fork`, and the child gets them with its copy of a mapping, so nobody waits. A private state is prolonged as its table is. A worker locks runs of ids, 32 at most, and bridges the shortest gaps if it has more.

A first fix (89c0029d) had such a worker join at once, and Python's parent put its closes off until the child had answered. But `ff_inherit` then waited, and a parent that ended first still left nobody to hold the versions.

I also weighed one lock that names the parent's link and its last handle. The agent would have to keep every handle's span across its own restarts, and a worker's closes still wouldn't show.

**Test.** `Roll.ARegionIsHeldThroughoutWhileHeirsJoinAndFork`, `Roll.AnHeirHoldsScatteredRegionsByAFewLocks`, `Roll.AHoldThatAnHeirBringsToTheRollIsNeverMissed`, the last four of `ChildLocksTest`, `test_a_copied_models_state_lasts_as_long_as_its_table`, and `test_a_worker_keeps_a_version_that_its_parent_closes_at_once`, whose child is now held up until its parent has finished.

**Cost.** A worker with over 32 runs also keeps those of its tenant's regions that lie in the bridged gaps and are in use on its node, until its first call or its end. They are older than the fork, so that room is bounded. With 4,000 regions open a fork takes 0.01 to 0.02 s, where it took 0.2 to 5 s (one run, on a busy machine).
