# Whether the cluster can do without a server

Four callers each had their own list of what a server is needed for, and independent testing of absences and copies found a hole in each.

| caller | had not counted | what followed |
|---|---|---|
| Complaints | anything but two servers | One node's broken path emptied a rack, filled the cluster, or took the last copies away from every node. |
| `ok-to-stop` | promised room, failing disks, voters | Loads, syncs or deletions failed after it had agreed. |
| A drain | full racks, and a target that stops during a move | It went on into one rack. |
| `status` | racks that are down | It showed no shard in one rack when all were. |

## One function

`find_need`, in `controller/needs.h`, compares the servers as they are with those that would be left. How they leave decides what counts:

| | copies | room | racks and hosts | voters | disks |
|---|---|---|---|---|---|
| A clean stop | yes | yes | no: the save keeps the copy | yes | yes |
| Kept out | yes | yes | yes | no: it still votes | yes |
| Kept out, and unusable as it is | unless a merge serves them | no | no | no | no |
| A drain | no: it serves until the end | yes | unless `--together` | no: it gives up its vote | no: it waits, and `status` says so |

One list for all would refuse to stop one of two racks, which the manual allows. It would also keep a server that nobody can reach, since it is its rack's last, and so turn a risk into an outage.
A server is unusable if a peer or most nodes can't reach it, since calls then stop on most nodes whether it stays or not. Of a cut between two servers, the end that can be spared goes first.

A cleanly stopped server could give up its vote, so that a rack with most of the servers could be stopped. But nothing in the map shows for long that its process has ended, and a wrong guess would let a node serve what was revoked. So `ok-to-stop` refuses.

## Fresh evidence

A controller counts no time while it is paused, and the heartbeats that it then reads may be of any age. So `ok-to-stop` counts a server only once it has answered a question that was sent after the call, and `status` only once it has answered one since the controller's last pause.
`/ready` and `ok-to-stop` look two rounds of balancing ahead, since a round that adds shards moves none.

## Drains

A drain brings no copies together while any other server that is neither drained nor forgotten would keep them apart, be it down or full. `--together` needs no place in the map for that, since it is only ever needed when no such server exists.
Until it has ended, its server takes shards that a failure would otherwise bring together, and takes one back if the move's target goes down. `status` names a drain that waits, and a path that is broken.

Shards that share a rack because the others are down count in `shards_in_one_rack`, and are a problem. They don't count as degraded, since programs wait for `balanced` after a rack's loss.

## Tests and cost

`BrokenPath.*`, `Stopping.*`, `DrainAmongRacks.*`, `ControllerTest.AfterItsOwnPauseOnlyAnAnswerShowsThatAServerLives`, and `test_absences.py`.

A node with a broken path now goes without that server's writable blocks for as long as the server is needed. `ok-to-stop` sends each server one message. Neither was measured.
