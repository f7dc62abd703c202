# A step ended in doubt with no fault under way

It was a false alarm of the simulator.

**Found by.** The simulator, at seed 33401 of a run of 100,000. edbd1d6d fails there too.

**How it showed.** All faults had been mended, the shards had been reset after a loss, and balancing was moving them. The audit's step of all rows then gave `FF_WRITE_UNKNOWN`, though it had 10 s.

**Cause.** The step's rows had been lost, so it would have given `FF_DATA_LOST`, which the audit accepts. A new map came while it was on its way, and the agent sent it again. A retry that is refused is reported as unknown, since the first try may have been applied.
Breakpoints showed that order: `take_back` from `on_map`, and then `note_failure`. It is not [the simulator's clock](simulated-clock-ran-back.md).

The agent is right. Another write may have brought the block back on the old primary just before the first try, and that copy's versions can still return in a merge.

**Fix.** The audit accepts `FF_WRITE_UNKNOWN` for its step only if one of its own reads has just found a row of that step lost, or the row's state.

**Test.** `Trials.SeedsThatRetryAStepOnLostRowsHold`.
