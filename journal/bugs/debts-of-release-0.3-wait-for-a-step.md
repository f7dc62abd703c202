# After an upgrade, `state_dict()` lacks steps that 0.3.0 still owed (open)

**Found by.** Independent testing of upgrades.

**How it shows.** The daemons of 0.3.0 were stopped during training. After the upgrade, the state lacked one or two steps for up to 1,830 of 8,000 rows, in 5 runs of 5. A row's next step mends it, and a snapshot is right.

**Cause.** A primary [pays old debts by itself](saved-state-lacks-a-step.md), but needs the length of the state's blocks for that, which 0.3.0 didn't save.

**Fix.** None has been built. These were weighed:

| option | why not |
|---|---|
| Derive the length from the debt | It also depends on the table's rows in a block, which the debt doesn't give. A wrong guess would write another row's state. |
| An empty step before each `state_dict()` | There is no such call: a zero gradient moves Adam, and setting the states that were read would undo others' steps. It would also write every block for every checkpoint. |
| Take the shape from the state's first read or from the catalog | This is the way to go. The state's blocks must be withheld until then, which changes the servers' protocol and its models. |

**Test.** `SavedDebt.SoIsOneOfRelease030` is expected to fail. `SavedDebt.IsPaidWithoutAStep` is its control.
