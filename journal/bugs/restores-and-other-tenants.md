# Restores failed a table's other tenants, and a forced checkpoint could not be restored

**Found by.** Independent testing of the [new planner](../planning-restores.md).

| how it showed | cause | fix |
|---|---|---|
| One step of a grantee made the owner's reported checkpoint unrestorable, even after a power cut. | The plan refused every table with another tenant's state. | The owner's restore deletes such states, so they start afresh. |
| With the right to write taken away for the restore, the grantee's Adam kept the moments of a blow-up. | That state was ignored. | The same. |
| After a power cut and a restore, a grantee could add no id to a keyed table. | All its blocks count as given out, and only the owner can add more. | None yet: see below. |
| A guest with `*` read a revoked table in its earlier checkpoints. | A copy had only the exceptions of the moment when it was made. | A grant or a revocation of a table changes its snapshots' exceptions too. |
| A remade table got an exception that had been lifted. | The same. | The same. |
| A renaming ended a grant on a copy, but an open handle went on reading and writing. | It counted a lost grant only by the entries, and ignored the copy's exceptions. | The renaming of a copy counts one for every tenant with an entry for it. |
| `checkpoint --force` of a half rebuilt keyed table pruned the last good checkpoint. | Only a restore looked at the snapshot's generation. | A checkpoint does too, and is refused. |
| A remade region that held a .npy file had other blocks. | It was padded, though its original was not. | A copy is padded only if the caller gives it as a table of rows. |

**When the states are deleted.** The owner can't name them, so the catalog does it. Taking the marks is too early, since the restore can still be refused then, and giving them back looks just like finishing. So every restore renews its marks once it writes, and that commit deletes the states. If another appears meanwhile, the restore is planned again.

**A fix that was undone.** In 75612c24 the owner's restore grew each rebuilt keyed table by the snapshot's spare room. But the first growth after a loss waits for all servers to see a new map, so a restore of 300 tables took 48 s instead of 4.3 s (one run each, on a busy machine). It needs one growth for all the tables, or to know which have grantees.

**What is left.** A grantee's restore deletes no state of the owner's, so it is refused if there is one. A rebuilt keyed table has no room for a grantee's ids until its owner adds one. An exception that is lifted after its table's deletion still comes back with the table. A copy that a restore must pad names no source, so it gets no exceptions. Each has an expected failure.
One commit changes about 48 snapshots, the latest first. Older ones are withheld for as long as their table exists, and each repeat of the command changes as many more. Snapshots of snapshots, and those of an earlier table of the same name, keep the exceptions that they were made with.

**Tests.** `test_checkpoint_grantees.py`, `test_none_is_kept_of_a_keyed_table_that_is_being_rebuilt` and `test_a_remade_region_has_the_blocks_that_were_checkpointed`.

**Cost.** One more batch of commits, and one more of lookups, for each restore. A grant on a writable table looks at each of its owner's regions. Neither was measured.
