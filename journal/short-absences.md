# Short absences

**The problem.** A pause of one second copied 2.5 servers' contents. The controller named a new backup for each of the server's shards, which pulled everything.
The server came back, freed its blocks, and was given its share again by the balancer. A clean restart did the same after it had saved and loaded them.
Those moves were still under way when the manual's rolling restart stopped the next server, and the merges that followed made calls time out at 8 of 10 steps.

**The choice.** The protocol had nearly all the parts. A filling backup already takes new writes at once, and a removed copy already stays a base, so that the two together have every acknowledged write.
So the stand-in is an ordinary filling backup that doesn't pull yet, and the returning server is an ordinary choice of the next backup. `spec/reconfiguration.pml` allowed both before this change.
The one new rule is that a fill leaves out a block whose version and checksum the backup has listed. [The protocol](../docs/design/protocol.md#short-absences) has the rules, and `spec/absences.pml` checks them.
Most of this was first built in b8856dd9, which never landed.

| how to find what changed | |
|---|---|
| Send the blocks of a later epoch than the server's last full one. | Not built. It needs a proof for each way in which a block gets a version: seeds, provisional versions, blocks from disks and from old saves. |
| A hash for each extent. | Not built. With 1% of the blocks written at random, 27% of the extents differ. |
| The backup lists what it has, in 24 bytes a block. | Chosen. It costs 0.6% of the data, and leaves out only what would have changed nothing. It also shortens merges, and fills that a new epoch starts again. |

**The bound.** While a dead server is awaited, its old blocks have one copy. 3 s adds little to the 68 s that a full server's rebuild takes under load.

| how long to await a server that has announced a save | |
|---|---|
| 5 s for each GiB, up to half an hour, as in b8856dd9. | Refused. A server that loses power while it saves looks just the same, and its blocks would have had one copy for all that time. One that is stopped for good would leave its shards one failure from an outage. |
| The same 3 s as any other. | As in 0.5.0. One that returns later still takes back each shard of which it has more than its stand-in, so the cost grows with the time away. But a server of 512 GB saves and loads for longer than its rebuild takes, and is copied whole as before. |
| For as long as it shows that it is saving or loading, and for a reboot once its save is whole. | Chosen: see [restarts](restarts.md). |

**The disks.** A server that is down keeps no segments, so others fetched its share of the sealed files. That is put off too. Counting the absent server's disk
would have weakened what `sync` promises, and waiting for it would have held `sync` up. So a `sync` tells the servers that it waits for to go ahead.

**Left in b8856dd9.** Its [detector of slow servers](slow-servers.md), its probation of servers that flap, and its rule that one controller can't evict a server that the others hear. None is needed for this.

## Figures

Eight real servers held 128 MiB each, on links so slow that this takes 134 s, as 420 GB do at 25 Gb/s. Other reads took 40% of the links, and three jobs added and read rows.
Saving and loading took only as long as 128 MiB do. The machine was busy (a load of 60 on 32 cores), the build was at `-O1`, and each figure is from one run. Those for 0.4.0 are from earlier runs.

| event | 0.4.0 | now |
|---|---|---|
| A pause of 1 s | 2.5 servers' contents copied, balanced after 150 s | 0.01, after 1.9 s |
| A clean restart | about 2 | 0.01, after 1.5 s |
| Each server in turn, away for 2 s | timeouts at 8 of 10 steps, 65 to 90 s a step | no error in 8 steps, 3 s a step, 0.15 copied in all. The longest call took 0.6 s. |

## What went wrong

These were found in b8856dd9's time, but for the last two.

- **Listed blocks were first left unchecked**, since a rotten block then seemed no worse than one that the scrubber has yet to reach. Two of 8,000 seeds with mendable damage ended in `FF_CORRUPT`.
  A server that had left the shard had a rotten block, and became the backup again. The primary's copy rotted next, and the base with the last sound one was released, since a fill was taken to have found all damage. Both ends now check each block.
- **Blocks that listed any write were sent again**, so that the write's claim would travel. An idle agent's last writes stay listed, and in one test that was every block. Only writes with a claim count now.
- **A restarted server fetched its sealed files from its peers**, because it began to load before it had listed its own folder.
- **A fill that waits for that loading never ended** in one of 9,000 seeds. A server that stood in for a shard's sealed blocks did not load its own, and nothing made it look again when the primary came back.
- **Awaiting a server that is kept out for a broken path** failed four tests of `Delays`. Only silent servers are awaited.
- **Seed 733 failed when the work was carried onto 0.4.0, and absences were not the cause.** The map had not changed once in that trial. After steps in doubt, a row had had 121 steps and its state 120.
  With the audit changed to read again, the state caught up after 187 ms and the trial passed. That is [the state that lags a step in doubt](bugs/state-lags-a-step-in-doubt.md).
- **An expected failure began to pass, though its bug remains.** Its pause of 0.4 s no longer moves anything. [A longer pause and twice the data](bugs/overload-turns-a-fault-into-timeouts.md) still show it.
