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
