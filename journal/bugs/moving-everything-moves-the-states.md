# Moving all files into a folder parted tables from their optimizers' states

**Found by.** Independent testing of the clients.

**How it showed.** After `mv("*", "archive/", recursive=True)`, a new optimizer started from zero, and snapshots had no state.

**Cause.** A table finds its state by the name `.state/ID.RULE`, which could be renamed as any other.

**Fix.** `ff_rename` refuses such a name. fsspec's `mv` leaves states where they are, since they follow their tables by id, and raises if it has nothing else to move.
Hiding the folder from fsspec was rejected, since a program may keep files of its own there, which a recursive copy would then miss.

**Test.** `test_a_state_keeps_the_name_by_which_its_table_finds_it`, which failed before the fix.

**Cost.** A program's own file with a name of that form can't be renamed either.
