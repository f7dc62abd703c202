# An open unsealed file gave `ENOENT` after its unlink

**Found by.** Reading the mount's code.

**How it showed.** A read of an open file failed with an error that programs take for a file that never was.

**Cause.** A writable region has no versions, and goes with its name.

**Fix.** The mount refuses, with `EBUSY`, to unlink or replace one that is open there. A read of a region that was deleted in any other way gives `ESTALE`.

At first that test failed once under load, with `EBUSY` after the close. The unlink waited for the file's release, but the file let go of its name a moment after that had ended. It now does both in one step.

An open file can't outlast `ff_delete` or `region delete`. Those promise that no call on the region succeeds once they have returned, and that its room is free.

**Test.** `test_the_mount_takes_none_from_a_program_that_has_it_open` and the next, in tests/python/test_mount_tables.py.

**Cost.** Such an `rm` fails, where it succeeded.
