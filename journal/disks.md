# Sealed regions on disk

A server saved its blocks only when it was stopped cleanly. Killing all servers lost everything, and if one of them then did not boot, the cluster stayed down.

## The design

Only the last option of each row was built. The others were rejected on paper.

| question | rejected | built |
|---|---|---|
| What is a file? | A log for each server, which needs compacting when regions are deleted. A region's whole part of a shard: that can be 8 GB, so it needs an index, and writes and transfers that can be resumed. | About 4 MiB of one region and shard, always read, checked, sent and written whole. |
| Who knows where the copies are? | The controllers, for which 120 full servers would be over 20 million entries. | Nobody. The map says where they belong, each server reports how far it has got, and one that needs a segment asks around. |
| How does data come back? | Through the eras, as a save does. An era is recovered only when all its blocks are back, and a disk has no writable ones. It also needs a primary that can commit, so it could not serve a shard that waits. | Beside the protocol. Shards are reset as before, and a sealed block that would read as lost is first looked for. |
| Where does a stand-in keep blocks? | In the shard itself, where it may still have a version from before the seal. | In a shard that no map has, which it can drop at any time. |
| A third copy, or parity? | Parity, which takes less disk. A repair would need several segments of other servers at once, and they move with their shards. | A third copy. |

Unwritten blocks of a sealed region are zeros and are stored nowhere. So every rule comes down to one question: when may a missing block be taken for zeros?
The answer is only where the server's role gives it the whole segment, or it has loaded the whole file.

Loaded blocks are marked doubtful. Otherwise a save that turns up later could end the era while only the primary had loaded them, and the backup would serve zeros. That was found by reasoning, and no test has shown it.

## What the simulator found

- After a power cut the controllers first went on if half of the shards' *holders* showed that they had crashed. 4 of 20 seeds hung: early in a recovery three servers can hold every shard, and two of them were the destroyed ones. It now counts all servers.
- A server first believed the files that it found when it started. 14 of 1,000 seeds then failed, all in the same way: a disk had rotted while its server was away, `sync` counted it, and two more disks were lost. A file now counts only once this process has written or checked it. None of the 1,000 fails.

## What a real file system showed

`fairfetch drill faults --case power`, on ext4 that is shut down without flushing: 8 rounds, 57 synced regions and 525,162 blocks read, with none wrong or lost. Without the `sync`, 4 of 27 regions were lost in two rounds.

## Speed

A table of 1 GiB, on 16 cores of a VM whose other cores and whose one disk were busy, so the runs scatter widely. Three runs each, in turn.

| four servers | before | with disks |
|---|---|---|
| `store`, in s | 1.62, 1.05, 0.57 | 0.52, 0.48, 0.46 |
| p99 of single rows in the 0.7 s after the seal, in µs | 69, 47, 87 | 97, 54, 164 |
| The same later | 42, 42, 24 | 39, 67, 54 |
| From the seal until `sync` has seen 3 GiB written, in s | | 2.7, 2.6, 2.3 |

Nothing is written before the seal, so the difference in `store` is not of this change. The p99 while the servers write was 1.15 to 1.9 times as high, and the idle runs differ by as much, so that needs a quiet machine.

A lone server loaded 1 GiB in 1.41 s, and answered its first read after 20 ms. Reading its files alone gave 1.7 GiB/s, so that is 42% of the disk's rate, and the aim of 70% is **missed**.
My guess was that too few reads were under way. With twice as many it took 1.85 and 1.49 s, so that was undone. A profile puts a third of the time in the kernel's clearing of fresh pages,
a fifth in the sums that the first read of a row had asked for, and 15% in copying blocks under the server's lock. Reading files straight into frames would save the last.

## What testing found

Real daemons, 3 to 16 servers, went through about 230 rounds of 24 kinds of fault, while readers checked every block. The regions had unwritten blocks, some were snapshots, and they were replaced and deleted between rounds.
The faults were kills of everything, files that were cut short, swapped, damaged or deleted, two servers destroyed, clean stops, drains and restored backups, also with a second fault during the recovery.
Of about 4.9 million blocks none was wrong, and none that had been synced was lost. In 63 more rounds that followed damage to every disk, blocks read right or failed, and never as zeros. Clusters that two earlier commits had saved opened whole.

- `sync` advises loading a lost region again, but went on failing while any program had the old version open. A replaced version's loss now fails only its own `ff_sync_region`.
- All four first runs filled an etcd whose quota was 16 MB, since each new controller counted its bytes from zero. Choosing commits by their size and number was only a chance, and one of two runs still filled it.
  Controllers now ask etcd for its size at every 256th commit, and the same run lasted all its 45 rounds. The tests of both fixes failed before them.
- In 6 of 84 rounds in which two or three servers got their disks late, a few shards still counted as lost 15 to 30 s later, though all written blocks were back. In two of those, a table that an earlier round had lost may explain it.
  My guess is that rule 4 deletes a file which a save still needs. Sparing those files gave 0 of 34, but larger regions, which should have made it certain, did not make it more frequent. So that change was left out.
  The guess was right, and [the fix](bugs/late-saves-lacked-their-files.md) asks other servers for the file.
