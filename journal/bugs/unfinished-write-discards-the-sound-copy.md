# An unfinished write let a damaged block outrank its sound copy

**Found by.** Independent testing of the fixes to mending, three times over, and then by the simulator.

**How it showed.** On three servers: write a block, pause its backup, start an update of a row in it, and pause the third server 0.18 s later. The update gives
`FF_WRITE_UNKNOWN`. Flip a bit in the primary's copy, and resume both. The block gave `FF_CORRUPT` for good in 7 of 9 runs. So did a block whose only write had failed.

**Cause.** A sound copy is used only if its server is known to have all that was acknowledged in the damaged version's epoch. But a primary gave a block a new epoch by itself,
so there was a time when no other server was. The guess by reading was that `Mender::take` then refused the copy. A trace of the real daemons showed that it never got so far:
the old backup had the very same bytes as version 1.2, was made the filling backup, and was sent the damaged 2.2 before it was asked.

The simulator had missed the whole kind, since it excused every `FF_CORRUPT` once bits flipped. Seeds from 2,000,000,000 on now flip one copy of a block at a time, mostly of
unfinished writes, beside every fault but a loss of memory, and every block must be readable afterwards. 74 of the first 1,000 failed.

**Fix.** Every version now has a second server that can vouch for its epoch.

| step | seeds that still failed |
|---|---|
| A primary seeds a backup that is filling, or may not have seen the epoch, before it raises a block's epoch. It replicates no damaged block, and asks for a new epoch if it can't mend one that is being written. A server answers with zeros for a block that it never had. | 37 of 2,000, all first writes |
| Unwritten blocks are seeded too, and a server that can vouch for one keeps it unwritten when it is sent the damaged one. | 2 of 3,000 |
| The audit waits for a suspicion that is on its way, as it does for the others. | 3 of 4,000 |
| A server with no blocks of a shard still offers it, where it forgot that it had been a copy. | 0 of 12,000 |

Dropped on paper:

| option | why not |
|---|---|
| Note each block's last acknowledged epoch | It must be saved and travel with the block, so formats and the wire change. A primary also doesn't know of writes that ended on receipts. |
| End no fill while a base is down | A dead base would leave the whole shard with one copy. |
| Keep a second local copy of an unfinished block | 4 KB for each row in flight, and no help with a damaged saved file. |
| Apply the unfinished patches to whatever the backup has | A whole block that is late on a closed link could be read, and then be changed. |
| Skip the seed for blocks that the fill has passed | The backup keeps only one fill's progress, and loses it when the fill starts again. |

**Test.** `StrandedWrite.*` and `MendableSeed/TrialsFrom.Hold`. Without seeds 8 cases of the first fail, without the zeros 4, and without the new epoch 2.
`DamageUnderAWrite.IsMendedFromAFillingBackupThatHadPulledTheBlock` required its add to fail. That add now waits for its seed and succeeds, and the test requires that.

**Cost.** During a fill, each block's first write takes a round trip for its seed. For a block that has yet to be pulled that replaces the whole copy that followed its patches.
For other written ones it is 4 KB more to the backup. After any other change of a shard only the first writes pay. Heartbeats have one more list.

**Caused by the fix.** Independent testing found three bugs in the first version.

| how it showed | cause | fix |
|---|---|---|
| During a fill, four scatters of 32,768 rows, one to a block, failed after 10 s, and so did another job's write. | A write awaited its first seed, and each waking walked all the blocks that were left. All seeds stood in one line. | It awaits its last, and a small write's seeds go first. The scatters took 1.6 to 2 s on a busy machine, and 0.2 to 0.7 s before there were seeds. |
| Blocks that a primary had mended stayed damaged on a slow backup. | They were passed on as seeds, and those still in line were dropped once the backup had taken one. | Those are always sent. So is one that was in line for a write when its block was mended, which was found by reading and has no test. |
| At 0.5 Gb/s, four to seven of eight such scatters to unwritten blocks still failed after 10 s. | Each row of 8 bytes sent 4 KB of zeros first. | Such a seed is a `ReplicatePatches` with no patch. The scatters take 3.2 s, and 2.5 s in 0.2.0. A new message would have ended upgrades of one server at a time. A 0.2.0 backup misses this one and is sent the zeros, and smaller scatters succeeded beside one. |

The tests are `Mending.SeedsUnwrittenBlocksWithoutTheirBytes`, `Mending.ABatchThatWaitsForSeedsStaysOneAndHoldsUpNoSmallWrite` and `Mending.ABackupThatIsSlowGetsEveryBlockThatItsPrimaryHasMended`. Seeds are charged to no tenant.
A written block's seed still has all its bytes, even if the backup has pulled it, so scatters to that many written blocks time out in the same way. That is open: in the expected failure `Mending.AScatterToWrittenBlocksDoesNotTimeOutDuringAFill`, a scatter that succeeds before the fill gives `FF_WRITE_UNKNOWN` during it.

**Whole writes of damaged blocks.** A damaged block can't be seeded, so a whole write of it raised its epoch on the primary alone, and after more damage there the old copy was refused. Independent testing showed it in 3 of 3 runs.
Such a write now waits until the servers that are up have answered, and the mended block is seeded. In 2 of 2 runs the write timed out and the block was kept. The cost is that wait, in which the write can time out if one of them is cut off.
`StrandedRepair.LeavesTheOldBackupsCopyGoodIfTheBlockIsDamagedAgain` still failed then, for another bug: its second flip undid the first, and a block that was marked as damaged but had the right bytes was never mended. It now is.
`StrandedRepair.LeavesItGoodIfAnotherBitIsDamaged` flips two different bits. Both fail without the wait.

**Left open.** The write can't wait for a server that is down, which may be dead: `StrandedRepair.LeavesItGoodIfTheOldBackupIsDown` is an expected failure.
By reading, a mend from an earlier epoch with another version also raises the epoch on the primary alone. It could keep the sound copy's own version, but then two seeds of one epoch need versions that differ. That was not built.
