# A write went on after a backup had been restored

**Found by.** Independent testing of keyed tables.

**How it showed.** A program was paused in a long write. The cluster was restored from a backup, and another program gave the table new ids. The rest of the first write then landed on those ids' rows, and on the index.

**Cause.** Rows' numbers were checked before a call's first batch and after its last. The next agent took the batches in between.

**Fix.** An agent tells a returning process whether its map has been undone. A call or a step that had written before then sends nothing more, and gives `FF_WRITE_UNKNOWN`. So does any write to a keyed table whose places were found before then, its index included. An agent's ordinary restart ends no call.

**Test.** `test_a_step_that_a_restore_from_a_backup_divides_writes_no_more`.

**Cost.** One comparison for each request. Not measured.
