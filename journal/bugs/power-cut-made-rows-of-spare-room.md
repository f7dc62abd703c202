# A power cut made rows of a table's spare room

**Found by.** Independent testing of the new restores, before their release.

**How it showed.** Two tables of 1,000 appended rows came back with 2,024 and 33,768, so the next item's features and label got different ids, with no error.

**Cause.** So as to [give no id out twice](table-shrank-after-a-power-cut.md), a table whose header was lost took all its room as rows. That was thought to add an eighth, but spare room is at least 256 KiB.

**Fix.** That is undone. The table takes the length that the restoring handle knows, or else the snapshot's, as in 0.8.0. Another handle that knew it longer raises `IndexError` for a write beyond the end.

**Test.** `test_tables_that_grow_together_have_their_saved_length_after_a_power_cut`. The two tests of handles that knew a table longer are back from 0.8.0.

**Cost.** The older bug is open again. It needs a program that keeps ids from after the checkpoint, while this one hit every table that had had an append.
