# Restarting servers of real size

**The problem.** 0.5.0 awaited any absent server for 3 s. One of 512 GB saves, reboots and loads for minutes, so each restart still copied 2.5 times its contents.
The manual said to go on once no shard was degraded, while shards were still moving, and `/ready` answered as soon as a server had joined. An orchestrator that killed the next server then lost 3.8% of the writable blocks.

## How long to wait

A server has no links while it saves or loads, so it tells the controllers at their admin ports, twice a second. Each note earns 3 s more. So one that is killed or loses power while it saves is rebuilt as soon as any other.

A reboot is silent, and only the server's last note can cover it. That note says that the save is on its disk, so from then on each old block has two copies again, one of them out of reach.

| the wait after a save | |
|---|---|
| A fixed ten minutes, as Ceph has. | Refused. A small server is rebuilt in seconds, and would leave its shards one failure from an outage for no gain. |
| An operator's flag, as Ceph's `noout`. | Not built. It is a setting that someone forgets to set, or to clear. |
| Four times what the server's link needs for its contents, and 15 minutes at most. | Chosen. Giving up costs about 2.5 such crossings, so the wait stays in proportion to what it may save. It is 9 minutes for 420 GB at 25 Gb/s. |

That wait is in the map. Any controller may end a wait, and controllers share hosts with servers, so one that has just been restarted would otherwise end it after 3 s.

**A rack's servers don't stop at one moment.** Stand-ins for the first are chosen on the later ones, and those shards then have two bases. 0.5.0 put off only fills with one, so it would have copied them whole.

## When it is safe to stop

`ok-to-stop` has no rules of its own about copies, room or racks. It applies the controller's `repair` to the present map with those servers down, and looks at the result.
Before that it requires their groups to be at rest, which includes what `rebalance` would do next: moves begin 0.6 s after a return, and a check in between would find nothing moving.

`/ready` asks a controller the same about all shards, since the shards that a killed server has left with one copy are being rebuilt on other servers. Once it has said yes it doesn't ask again,
so that one server's death doesn't make all others unready.

## Second copies before third ones

After a loss, a shard's new third keeper fetched its sealed files over the same links as the rebuild, and writable blocks had one copy for all that time. It now waits until its group has no shard with one copy, or a `sync` needs it.
The files that it puts off are in the primary's memory and on its disk, and the fill takes them to a second disk.

## Figures

Eight real servers held 128 MiB each, on links so slow that this takes 134 s, as 420 GB do at 25 Gb/s. Other reads took 40% of the links, and three jobs added and read rows. Saving and loading took only as long as 128 MiB do.
The machine's load was 80 to 140 on 32 cores, and each row is one run. No call failed in any.

| event | away | blocks written a second, of 65,536 | copied for each server, in its contents | longest call |
|---|---|---|---|---|
| One restart | 180 s | 10 | 0.03 | 0.1 s |
| Three in turn | 30 s | 320 | 0.16 | 0.2 s |
| All eight, by the manual | 5 s | 320 | 0.05 | 0.4 s |
| Four racks of two, by the manual | 5 s | 320 | 0.04 | 0.2 s |

`ok-to-stop` held each step back for 2 to 8 s. A rack of two that fell silent was safe again after 202 s while third copies competed, and after 160 s with them put off.

## What stands in the way

Each block that is written during an absence crosses the network whole, twice: to the stand-in, which has nothing to patch, and back to the returning server. So 0.05 of a server's contents allows only 2.2% of its blocks to be written meanwhile.
A table in training has most of its blocks written within minutes. The remedy is a stand-in that keeps only the changed sectors, and a fill and a merge that lay those over the base's block. That changes what a copy is, in every rule.

A `sync` counts no absent server's disk, so the first one during an absence copies that server's share of the files.
