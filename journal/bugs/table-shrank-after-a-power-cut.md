# A table shrank after a power cut, and gave its ids out again (open)

**Found by.** Independent testing that followed the guide.

**How it showed.** A program appended five rows after a checkpoint. After a power cut and a restore, another program's append got the same ids, and the first read those rows as its own.

**Cause.** The length is only in the header, so the restore took the snapshot's.

**Tried.** A table whose header was lost took all its room as rows. That [caused a worse bug](power-cut-made-rows-of-spare-room.md), and was undone. [planning-restores.md](../planning-restores.md) says what is left to try.

**Test.** `test_no_id_is_given_out_again_after_a_power_cut` is an expected failure.
