# A snapshot that shares its table's frames

**Problem.** A snapshot of 3.4 GB took 3.9 to 4.7 s on 16 cores of a busy VM. For nearly all of it, each server's warmer was in the kernel, zeroing pages for the copies. Copying on more threads would have waited for the same pages.

## Design

A block of the snapshot takes its source's frame, which counts its users. Both are marked as lent, as if the network had the frame, so the rule that was already there gives the next write of either a new one.

| question | choice | what was given up, on paper |
|---|---|---|
| How does the backup learn of it? | A patch of 24 bytes names the source's version. A backup that lacks that version, or finds it damaged, reports a miss and is sent the block whole, as for any patch. | A message of its own would have needed its own commits, seeds and retries. |
| What if the source is written while the patch waits for its turn? | The copier holds the frame. The pool has 1,024 more, so that no write fails for want of those. | Keeping the mark's old sectors until each answer could fail a snapshot for lack of room. |
| Whose are the frame's sums, which depend on the block's key? | The source's. Once a snapshot's rows are read, the pass that derives sums first moves its blocks to frames of their own. | Sums that ignore the key would no longer catch a block that points at the wrong frame. |
| May the last user write in place? | No. | The network or the kernel may still have the frame from a user that has gone. |

A shared block counts towards the capacity as any other, so its write always finds a frame. Both servers still check each source against its checksum.
One flipped bit now damages both blocks at that server, and each is mended from the other copy.

## Figures

| | copying | sharing |
|---|---|---|
| The training program's checkpoint, 3.4 GB | 3.9, 4.7, 4.6 s | 0.49, 0.55, 0.47, 0.47 s |
| 1 GiB that nobody is writing | 513, 539, 651 ms | 134, 132, 130 ms |
| Then 20 adds of 30,000 uniform rows, which otherwise take 160 ms in all | 360, 375, 353 ms | 1,098, 902, 932 ms |
| The longest of those | 52, 40, 47 ms | 90, 99, 85 ms |

So sharing only moves the cost for a table whose every block is written soon, and saves it for the blocks that are not. The training program ends with its checkpoint, and so never pays.

**A wrong guess.** At first every unchanged block was shared. Beside two busy writers that made a snapshot no faster, 800 ms against 713, and one call took 223 ms against 57. The writers now needed the fresh pages.
So a table that has been written since the cut is copied as before. `tools/time_snapshots.py` then gave a longest call of 109 ms for 26 tables of 40 MiB, and 64 ms for one of 1 GiB.
Copying alone gave 181 and 91 ms in the same turn, so the noise is as large as that effect was.

`SharedFrames.StayAsTheyWereAtBothCopiesWhenTheSourceIsWritten` fails if either server leaves the source unmarked. Its first version caught neither bug, since listing a server's blocks marks them all as lent.
