# A missed row counted twice in the agent's metrics

**Found by.** Independent testing of the read path.

**How it showed.** 203 reads by `table[i]` gave 405 in `tenants_reads_total`, so the manual's hit rate was wrong.

**Cause.** The agent counts a short call's reads from the events that it gets for the predictors. The library reported them in its own counts too, as it did rows that were then read from whole blocks.

**Fix.** The library reports only the reads that make no event.

**Test.** `test_a_row_that_is_missed_counts_once`.

**Cost.** None.
