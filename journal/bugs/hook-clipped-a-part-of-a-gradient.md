# A hook clipped each module's part of a shared table's gradient

**Found by.** Independent testing of the fixes to training, graphs and conversions.

**How it showed.** Two modules of one table each had a hook that clamped to 1, and the row took a step of 2.

**Cause.** The check for parts looked at the modules' `grad`s, which a hook's gradient has yet to reach.

**Fix.** A pass notes which modules brought a table's gradient, and whether a hook needed it whole. Whichever of those comes last raises.

**Test.** `test_a_hook_cannot_clip_a_part_of_a_rows_gradient`.

**Cost.** A callback at the end of each pass.
