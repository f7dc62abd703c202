# A table of many named columns no longer took appends

**Found by.** Independent testing of upgrades.

**How it showed.** With 66 long names, each append raised that the dtype filled the header. Release 0.3.0 took them.

**Cause.** Claims had become longer, and 19 bytes were kept for the length to grow, all within the 2,048 bytes of one swap.

**Fix.** If a claim doesn't fit, the header drops the spaces after its commas. The length needs no spare bytes, since it grows only as a longer claim goes.

**Test.** `test_a_dtype_that_nearly_fills_the_header_leaves_room_for_a_claim`.

**Cost.** None.
