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

**Seeds of written blocks.** In 0.2.1 they had all their bytes, even if the backup had pulled the block, so a scatter to 2,048 such blocks timed out at 0.1 Gb/s. They now go as versions and checksums, up to 256 to a message,
and only those that the backup lacks are sent whole, a round trip later. `Mending.AScatterToBlocksThatTheNewBackupHasPulledDoesNotTimeOutInAFill` failed without that.

| option | why not |
|---|---|
| A `Replicate` with no bytes | Built. The wire has no such frame. |
| The seed of an unwritten block, with another base | A backup of 0.2.1 would take it for zeros. |
| One message for each | Built. A scatter sent 2,051 messages, where its test allows 16. |
| A patch that adds 0 | If its answer is lost, the backup has the version that the next write will make. |

Blocks that the backup has yet to pull stay open: `Mending.AScatterToWrittenBlocksDoesNotTimeOutDuringAFill`. A write must have two copies before it is acknowledged, and the 1,900 blocks of that test take its link 0.6 s, twice its timeout.
Before there were seeds, they followed their missed patches whole.

**Whole writes of damaged blocks.** A damaged block can't be seeded, so a whole write of it raised its epoch on the primary alone, and after more damage there the old copy was refused. Independent testing showed it in 3 of 3 runs.
In 0.2.1 such a write waited until the servers that were up had answered, and the mended block was seeded.
`StrandedRepair.LeavesTheOldBackupsCopyGoodIfTheBlockIsDamagedAgain` still failed then, for another bug: its second flip undid the first, and a block that was marked as damaged but had the right bytes was never mended. It now is.
`StrandedRepair.LeavesItGoodIfAnotherBitIsDamaged` flips two different bits. Both failed without the wait.

**Provisional versions.** The write could not wait for a server that was down, and a mend to another version also raised the epoch on the primary alone. One rule now covers both, and the wait is gone:
the new bytes stay in the damaged block's epoch, doubtful, until the backup has them. `StrandedRepair.LeavesItGoodIfTheOldBackupIsDown` and `StrandedRepair.LeavesItGoodIfTheBlockIsMendedDuringAMove` failed without it.
The first needed one more thing. A new epoch made the primary forget which blocks its backup had yet to confirm, and it released the old backup. It now remembers them, and replicates them again.

| dropped on paper | why |
|---|---|
| The next sequence of the old epoch | Another server may have an unfinished write of that version, with other bytes. |
| Send the block once, and not as doubtful | A promoted backup would serve it, while the old primary's could still be undone by a mend. |
| Send the write to the backup first | It could surface there after the primary had served the old bytes. |
| Undo to the backup's damaged version, and mend that | A filling backup may have none. |

It costs a second 4 KB and a round trip for each such block, and for a doubtful one that is settled beside a full backup.
