# A table that was opened during `store` was shifted for good

**Found by.** Independent testing of the Python package.

**How it showed.** While `store(writable=True)` loaded, another process opened the name with a dtype, and took the unwritten header for rows. Row 1000
read as row 984, and writing row 0 destroyed the header.

**Cause.** A shared region had its name from its creation, unless it was to replace another. Writing the header last only protected openers that gave
no dtype.

**Fix.** The new call `ff_create_hidden` leaves a shared region unnamed until `ff_publish`, which refuses a name that was taken meanwhile. The catalog
already made every region in those two steps, so the call only stops the agent from taking the second. `store` lost its clean-up by name, which could
have deleted somebody else's region.

**Test.** `test_the_name_comes_last` and `test_a_name_that_is_taken_meanwhile_stays_with_its_region`, in tests/python/test_store.py. Both fail with
the package of c4b46dc.

**Cost.** One more call in the C interface, and one more member in a region's record. No more commits than before.

`replace=True` would have hidden the region too, but would overwrite another's table. A new bit in `replace` would have changed the meaning of values that programs may pass today.
