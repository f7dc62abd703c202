# An optimizer's state lagged a step that its row showed

**Found by.** The simulator, at seed 3089 of a run of 100,000. edbd1d6d fails there too. Seed 82993 gave the same message, and was not traced.

**How it showed.** An audit read a row that had had 47 steps, and then its state, which had had 46. The last steps had ended with `FF_WRITE_UNKNOWN`.

**Cause.** A row's version commits before its debt is paid. A primary refuses reads of the state only for debts from before its map, or whose payment has failed, and not while a payment is under way.
With the audit changed to read again, the state had 47 steps after 23 ms, and the rest of the trial passed. So nothing is lost, but the manual says that a row's state has the same steps as the row.

The gap was wider than those two seeds suggested, and needed no doubt. A step is paid only once all of its blocks are committed, but each row can be read as soon as its own block is. A cached state stayed good until the payment, too.
The simulator had compared a state with its row only in its audits. It now demands of every read all the steps that any earlier read has shown, and reads a state just after its row. Without the fix it then fails within 21 seeds, where it had taken 3,089.

**Fix.** A step counts itself into each block of the state as it makes its debts, and out when its payment has ended. Readers leave such a block to the machine, where they wait, and later steps wait behind them.
The step's commit also invalidates the state's sharers, and waits for them. It leaves them sharers, since a second step on another block of rows would otherwise find none, and commit while a cache still had the state.

| option | why not |
|---|---|
| Put each committed debt in arrears | That inserts into trees for every block of every step. It comes after the row can be read, waits for no cache, and refuses readers for as long as training goes on. |
| Keep the row unreadable until its state is paid | Rows are read all the time, and states seldom. Every hot row would be unreadable for twice as long. |
| Set a flag, and let the first reader clear it | A step would pay nothing, but a checkpoint would send every block through the machine's lock. |

The count takes the last free byte of a block's bookkeeping. At 255, further steps wait until it is back at 0.

**Cost.** Steps of 4,096 rows ran as fast as before, within the noise: see [the table](a-killed-programs-write-came-late.md). A read of a state now waits for a step under way, as a read of a row does. A step on a state that some node has cached invalidates it twice.

**Tests.** `OwedState.*`, `Steps.AReadOfAStateWaitsForNoStepThatCameAfterIt` and `spec/owed_states.pml`. `Steps.AMapThatLeavesAShardAloneWithholdsNoneOfItsStates` had read the old state during a step. It now shows that the read waits for that step's own payment, and is not refused.
