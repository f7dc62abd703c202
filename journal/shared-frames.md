# A snapshot that shares its table's frames

**Problem.** A snapshot of 3.4 GB took 3.9 to 4.7 s on 16 cores of a busy VM. For nearly all of it, each server's warmer was in the kernel, zeroing pages for the copies. Copying on more threads would have waited for the same pages.

## Design

It was first built in b8856dd9.

A block of the snapshot takes its source's frame, which counts its users. Both are marked as lent, as if the network had the frame, so the rule that was already there gives the next write of either a new one.

| question | choice | what was given up, on paper |
|---|---|---|
| How does the backup learn of it? | A patch of 24 bytes names the source's version. A backup that lacks that version, or finds it damaged, reports a miss and is sent the block whole, as for any patch. | A message of its own would have needed its own commits, seeds and retries. |
| What if the source is written while the patch waits for its turn? | The copier holds the frame. The pool has 1,024 more, so that no write fails for want of those. | Keeping the mark's old sectors until each answer could fail a snapshot for lack of room. |
| Whose are the frame's sums, which depend on the block's key? | The source's. Once a snapshot's rows are read, the pass that derives sums first moves its blocks to frames of their own. | Sums that ignore the key would no longer catch a block that points at the wrong frame. |
| May the last user write in place? | No. | The network or the kernel may still have the frame from a user that has gone. |

A shared block counts towards the capacity as any other, so its write always finds a frame, or is retried until the readers of a replaced one have finished.
The pool keeps as many spare frames as are shared, so the writes after a snapshot reuse the pages of the one that was deleted before it. Both servers still check each source against its checksum.
One flipped bit now damages both blocks at that server, and each is mended from the other copy.

## Figures

A table of 1 GiB on four servers, all on 12 quiet cores. Each figure is for three snapshots in a row, each of which replaces the last. 20 adds of 30,000 uniform rows write 90% of the blocks, and otherwise take 200 to 250 ms.

| ms | copying | sharing | and with `memcpy` for the disks |
|---|---|---|---|
| A writable snapshot, which goes to no disk | 490, 526, 492 | 189, 197, 227 | |
| The next 20 adds | 271, 268, 276 | 436, 456, 454 | |
| The 20 after those | 261, 249, 266 | 309, 309, 288 | |
| A sealed snapshot | 1,000, 1,624, 394 | 184, 213, 227 | 145, 175, 224 |
| The next 40 adds | 1,549, 1,542, 1,839 | 1,714, 1,892, 1,889 | 1,337, 1,321, 1,189 |
| The longest of those | 75, 78, 94 | 98, 99, 82 | 73, 92, 59 |

With 3.4 GB, a first sealed snapshot took 393 ms. A second took 943 ms, while the files of the first were still being written.

So a table whose every block is soon written pays about 2 µs for each block at each copy, once, which is what the snapshot has saved. A table with cold blocks pays less, and one that is written no more pays nothing.

**Most of what writers pay after a sealed snapshot is not the sharing.** The servers then build its files for three disks, on the thread that applies writes. A profile gave 11% of all CPU time to two calls of `std::ranges::copy`,
which GCC 12 makes a loop of single bytes when the source is constant. Those are `memcpy` now. What is left is a copy and a checksum for each block and disk, still under the server's lock. Building the files on the disk's thread, from lent frames, would end it.

**The floor.** Both copies check each source against its checksum, so each server reads its part of the table once, at about 3 GB/s. Without that check a checkpoint could be damaged from the start, and nobody told.

**A wrong guess,** in b8856dd9. At first every unchanged block was shared. Beside two busy writers that made a snapshot no faster, 800 ms against 713, and one call took 223 ms against 57. The writers now needed the fresh pages.
So a table that has been written since the cut is copied as before. `tools/time_snapshots.py` then gave a longest call of 109 ms for 26 tables of 40 MiB, and 64 ms for one of 1 GiB.
Copying alone gave 181 and 91 ms in the same turn, so the noise is as large as that effect was.

`SharedFrames.StayAsTheyWereAtBothCopiesWhenTheSourceIsWritten` fails if either server leaves the source unmarked. Its first version caught neither bug, since listing a server's blocks marks them all as lent.
