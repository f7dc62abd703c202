# Many adds to one row took time by their square

**Found by.** Independent testing of how calls scale.

**How it showed.** A million adds to one row in one call took 20 times as long as 100,000.

**Cause.** A block takes 64 KB of patches in a round. Each round went through all the adds that had to wait, three times, and copied them to a new pile.

**Fix.** They stay where they lie, already sorted, and the next round gets only their bounds.

**Test.** `WritePlans.SpendNothingInARoundOnTheAddsThatMustWait`. With rows of 256 bytes, on a busy machine, the caller's CPU time for 10,000, 100,000 and a million adds fell from 0.021, 0.34 and 3.5 s to 0.017, 0.07 and 1.0.

**Cost.** None.
