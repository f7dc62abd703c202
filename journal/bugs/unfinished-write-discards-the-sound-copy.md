# An unfinished write lets a damaged block outrank its sound copy

**Open.** No fix has been tried.

**Found by.** Independent testing of the fixes to mending.

**How it showed.** On three servers: write a block, pause its backup, start an update of a row in it, and pause the third server 0.18 s later. The update gives
`FF_WRITE_UNKNOWN`. Flip a bit in the primary's copy, and resume both. Once the cluster had settled, the block gave `FF_CORRUPT` in 7 of 9 runs, and in 2 of 9 before e4d409d.
With one pause, or with no flip, 3 of 3 passed.

**Cause, by reading.** The retry in the new epoch goes through `Commits::add_unchanged`, which raises the block's epoch, but the new backup never gets it. The old backup
covers only the epoch before, so `Mender::take` refuses its copy, and the damaged one replaces it. The primary doesn't remember that nothing was acknowledged in the later epoch.

**Test.** None. The same steps in the simulator read the block correctly, at 54 choices of the second pause, the timeout and the order of resuming.

**Perhaps related.** With bits flipped in one server only, a recorded load got 21 to 227 passing `FF_CORRUPT`s a run beside pauses, cuts and restarts, and 3 with no other
fault. Its final reads were right. That was not traced.
