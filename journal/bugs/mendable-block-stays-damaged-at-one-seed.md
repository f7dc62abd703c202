# A former primary kept its damaged block over the sound one of a fill

**Found by.** The simulator: 1 of 10,000 seeds from 2,000,000,000, at 41fe11d. Earlier runs of 2,000 had missed it.

**How it showed.** `sim_seeds 2000006522` ended with `FF_CORRUPT` in the audit of a row. Its faults are stalled lanes, partitions and flipped bits, on three servers whose shards keep moving.

**Cause.** The guess was a mend that raised a block's epoch with no seed. A trace showed otherwise. A primary was left with an unfinished write, version 22.1, and lost its part. A bit flipped there.
It came back as the filling backup, was sent the sound 22.0, and kept its own as the higher version without checking it. The shard then counted as having two copies, and the next flip hit the only sound one.

**Fix.** A backup checks a block of an earlier epoch before it keeps that over the one that it is sent. If it is damaged, the primary's replaces it. In a merge the higher version may have been acknowledged, so it is kept and mended.

**Test.** `StrandedRepair.AnOldPrimaryThatIsFilledGivesUpItsDamagedBlock` and `Trials.ASeedThatOnceLeftARepairableBlockDamagedHolds` failed without it. None of 20,000 seeds from 2,000,000,000 fails now.

**Cost.** One checksum for each block that is newer at a filling backup than at its primary.
