# At one simulated seed, a block that should be mended stays damaged (open)

**Found by.** The simulator: 1 of 10,000 seeds from 2,000,000,000, at 41fe11d. Earlier runs of 2,000 had missed it.

**How it showed.** `sim_seeds 2000006522` ends with `FF_CORRUPT` in the audit of a row. Its faults are stalled lanes, partitions and flipped bits, on three servers whose shards keep moving.

**Cause.** Not traced. A block that is mended during a move gets a new epoch with no seed, which is a known way to lose it, and may be this one.

**Fix.** None has been tried.

**Test.** The expected failure `Trials.NoMendableBlockStaysDamagedAtASeedThatFails`. Seeds shift with the code, so the case needs a script of its own once it is traced.
