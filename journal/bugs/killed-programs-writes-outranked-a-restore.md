# A killed program's writes outranked a restore

**Found by.** Independent testing of absences, of writes and of the core.

**How it showed.** A table was restored and read back right. Then rows changed with no writer: a moment later, when a dead trainer's packets arrived, or at the next rolling restart.

**Cause.** There were three.

- A restore left an equal block alone if its shard had not changed since the snapshot. But a server that returns as a backup keeps an unfinished version of any age, and shows it when it next leads.
- A primary asked about a late add only if it was itself restoring that region. It wasn't when the rows passed through the node, or for the count in a state's first block.
- A write that had been asked about before the restore was applied on that answer.

**Fix.** Only a version of the shard's present epoch is left alone. An add or a step is asked about whenever another program has overwritten its block since it was sent, or the shard has changed. A write is asked about again if a restore has begun since the question.

The first plan was to tell the primaries of every restore. That needs the library to know every path, and to tell each new primary again. The overwrite itself reaches the right primary by construction, and also covers `load_state_dict` and `fill_`.
Asking after any overwrite in the *region* would have asked about most steps of a keyed table, whose index is swapped all the time. So overwrites and adds have a table of blocks each.

**Test.** `EndedProgram.ItsAddLandsOnNoLaterOverwrite`, `RestoredBlock.OutranksAnUnfinishedWriteFromBeforeTheSnapshotEvenIfItIsUnwritten` and `RestoredBlock.TakesNoWriteWhoseProgramWasKilledAfterItsAgentHadAnswered`, each with a planted bug. `late_writes.pml` and `table_restores.pml` have the rules.

**Cost.** The first restore after a shard has changed writes all the table's blocks there, and any restore gives unwritten blocks zeros, within the table's reserved room. A server has up to 4 MiB more of notes.
Old and new were run alternately on a very busy machine. Setting 4,096 rows took 8.9, 10.2 and 6.7 ms before, and 8.7, 7.5 and 7.8 after. Adding took 8.9, 8.6 and 7.2, and then 8.3, 6.9 and 7.7. Restoring an unchanged table of 64 MiB took 73, 64 and 57 ms, and then 56, 51 and 55. All of that is within the noise.
