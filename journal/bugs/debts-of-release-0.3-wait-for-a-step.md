# After an upgrade, `state_dict()` lacked steps that 0.3.0 still owed

**Found by.** Independent testing of upgrades.

**How it showed.** The daemons of 0.3.0 were stopped during training. After the upgrade, the state lacked one or two steps for up to 1,830 of 8,000 rows, in 5 runs of 5. A row's next step mends it, and a snapshot is right.

**Cause.** A primary [pays old debts by itself](saved-state-lacks-a-step.md), but needs the length of the state's blocks for that, which 0.3.0 didn't save.

**Fix.** The primary refuses all reads of a state to which it has such a debt. With each lease it asks the agent for the length of the state's blocks, and an agent that has the state open answers. The debt is then paid as any other in arrears.
A reader has the state open and holds a lease, so its first read waits a quarter of a lease for the question, and then for the payments. These were weighed too:

| option | why not |
|---|---|
| Derive the length from the debt | It also depends on the table's rows in a block, which the debt doesn't give. A wrong guess would write another row's state. |
| An empty step before each `state_dict()` | There is no such call: a zero gradient moves Adam, and setting the states that were read would undo others' steps. It would also write every block for every checkpoint. |
| Send the length with every read | All reads would pay for one upgrade. |
| Ask the catalog | Servers have no access to it. |

**Tests.** `SavedDebt.OfRelease030WithholdsItsStateUntilItIsPaid`, `OwedState.IsPaidBeforeItIsReadAfterAnUpgradeFromRelease030` and `spec/steps.pml`. The first replaces an expected failure that looked into the server's store with no reader, where nothing can tell the length.
