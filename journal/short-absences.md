# Short absences

**The problem.** A pause of 0.6 s copied 502 MiB for a server that held 256. The controller named a new backup for each of its shards, which pulled everything.
The server came back, freed its blocks, and was given its share again by the balancer. A clean restart did the same after it had saved and loaded them.
A server that was cut from one of three controllers was evicted and rebuilt five times in a minute.

**The choice.** The protocol had nearly all the parts. A filling backup already takes new writes at once, and a removed copy already stays a base, so that the two together have every acknowledged write.
So the stand-in is an ordinary filling backup that doesn't pull yet, and the returning server is an ordinary choice of the next backup. The Spin model allowed both before this change.
The one new rule is that a fill leaves out a block whose version and checksum the backup has listed. [The rules](../spec/rules.md#short-absences) have the details.

| How to find what changed | |
|---|---|
| Send the blocks of a later epoch than the server's last full one. | Not built. It needs a proof for each way in which a block gets a version: seeds, provisional versions, blocks from disks and from old saves. |
| A hash for each extent. | Not built. With 1% of the blocks written at random, 27% of the extents differ. |
| The backup lists what it has, in 24 bytes a block. | Chosen. It costs 0.6% of the data, and leaves out only what would have changed nothing. It also shortens merges, and fills that a new epoch starts again. |

**The bound.** While a dead server is awaited, its old blocks have one copy. 3 s adds a tenth to the 25 s that a full server's rebuild takes at best.
A server that has announced a save has its blocks on its disk, so it is given the time to save and load them too.

**The disks.** A server that is down keeps no segments, so others fetched its share of the sealed files. That is put off too. Counting the absent server's disk
would have weakened what `sync` promises, and waiting for it would have held `sync` up for minutes. So a `sync` tells the servers that it waits for to go ahead.

## Figures

`fairfetch drill faults --case absence` counts fills, whole blocks sent to backups, lists and sealed files, as a part of what a server holds. In one run on a busy machine, a pause cost 3.1%, a cut 1.1% and a clean restart 1.7%.
None of 1,071,314 reads was wrong, and none of 72,099 writes was lost. That run came before both ends checked the listed blocks.

Before this change, under the profiler, a rebuild ran at 1.15 GiB/s, and a lone server loaded at 1.78 GiB/s, which was 48% of the rate of reading its files.
`BlockStore::overwrite` had 21% and 47% of the CPU time, since GCC 12 made its `std::ranges::copy` of constant bytes a loop of single bytes. Neither has been timed since.

## What went wrong

- **I first left listed blocks unchecked**, reasoning that a rotten block is then no worse than one that the scrubber has yet to reach. Two of 8,000 seeds with mendable damage ended in `FF_CORRUPT`.
  In the one that I traced, a server that had left the shard had a rotten block, and became the backup again. The primary's copy rotted next, and the base with the last sound one was released, since a fill was taken to have found all damage. Both ends now check each block.
- **Blocks that listed any write were sent again**, so that the write's claim would travel. An idle agent's last writes stay listed, and in one test that was every block. Only writes with a claim count now.
- **A restarted server fetched its sealed files from its peers**, because it began to load before it had listed its own folder.
- **A fill that waits for that loading never ended** in one of 9,000 seeds. A server that stood in for a shard's sealed blocks did not load its own, and nothing made it look again when the primary came back.
- **Awaiting a server that is kept out for a broken path** failed four tests of `Delays`. Only silent servers are awaited.
- **Counting a server's lapses from the maps** let it back early, since one controller of three had not seen some of them. Each controller now counts the silences that it noticed itself.
- **The simulator's time could go back.** Two of 15,000 seeds were not linearizable, and in one a write ended before it began. A node's call made an idle controller send its map by a clock that was behind. No packet now arrives before the time that any host has reached.

## Shards that stayed lost

After disks came back late, a few shards stayed in `lost_shards`. A save leaves out its sealed blocks, and a server deletes the files of shards that have gone to other keepers, so the save could no longer show that all of the shard was back. That cause was found by reading.
One candidate kept those files while a save might need them, which can't help if the save turns up after they have gone. Instead the server now fetches such a file from whoever has it.
