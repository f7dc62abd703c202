# An optimizer's state lags a step that is in doubt

**Open.**

**Found by.** The simulator, at seed 3089 of a run of 100,000. edbd1d6d fails there too. Seed 82993 gave the same message, and was not traced.

**How it showed.** An audit read a row that had had 47 steps, and then its state, which had had 46. The last steps had ended with `FF_WRITE_UNKNOWN`.

**Cause.** A row's version commits before its debt is paid. A primary refuses reads of the state only for debts from before its map, or whose payment has failed, and not while a payment is under way.
With the audit changed to read again, the state had 47 steps after 23 ms, and the rest of the trial passed. So nothing is lost, but the manual says that a row's state has the same steps as the row.

**Fix that is left to try.** Hold a read of a state's block while any committed debt is owed to it. That changes the protocol, so it needs the Spin model too.
Letting the audit wait would only hide the gap.

**Test.** `sim_seeds 3089`. CI doesn't run it, since a seed's history changes with the code.
