# A forked worker lost what it had inherited, in five ways

**Found by.** Independent testing of names and of limits.

**How it showed.** With no fault, a worker got `FF_NOT_FOUND` for a region that it had open, or that its job had prolonged.

**Cause.** Each has its own.

| case | cause | fix |
|---|---|---|
| The parent closed a prolonged region as the worker joined. | The agent looked at the roll and then at the heirs, and the worker's lock moved the other way between the two. | No lock is taken over during a look. A controller, which can't prevent that, looks at the roll again. The first fix covered only the sweep, and the reproduction showed that a close has a look of its own. |
| The job's last other process left before the worker's first call. | An heir locked its regions, but not its job. | It locks that too. |
| The child had closed its descriptors. | It could take no lock, and `ff_inherit` succeeded all the same. | It joins at once, and reports a failure to. |
| The child took over 5 s to inherit. | Python's fork then returned as if it had. | The parent's closes, in any thread, take effect only once the child has answered or ended. |
| The parent dropped a copied model's optimizer. | The private table was prolonged, and its state was not. | Both are. |

**Fix.** See the table. To wait for a slow child without limit would have hung the parent of one that a debugger stops.

**Test.** `Roll.AHoldThatAnHeirBringsToTheRollIsNeverMissed`, `ChildLocksTest.AWorkerThatNeverJoinedKeepsItsJobAlive` and `AWorkerThatHasClosedItsDescriptorsKeepsAVersionToo`, `test_a_worker_keeps_a_version_that_its_parent_closes_at_once` and `test_a_copied_models_state_lasts_as_long_as_its_table`.

**Cost.** Each fork takes one more lock for each job. Not measured. A parent that ends while its child has been held up for over 5 s still leaves nobody to hold its versions.
