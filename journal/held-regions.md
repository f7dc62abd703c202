# When a region may be freed

## Proof that an agent is dead

A controller in its own PID namespace deleted a paused agent's private regions. It asked for the pid of the lock's holder, and took 0 for "nobody". The
kernel also gives 0 for a holder in another namespace, and the code gave 0 for any failure to open the file. Testing the lock's type would have passed
the reproduction, and left two cases: a node that has moved to another host leaves a free lock behind, and so does a copied folder. So the agent locks a
file of its own, and writes its incarnation and the file's inode there. Anything but a free lock on exactly that file is "unknown".

The deletion also names the incarnation that was seen dead, so it does nothing if the agent has started again meanwhile.

## Private regions across a restart

Registering used to delete all that the node's earlier jobs had. Now a job keeps the name that it got when it first attached, and the new agent
ends the jobs that don't return. Moving each region to a new owner would have cost a commit for each, and a race with the reaper.

## Readers of a replaced version

| option | cost |
|---|---|
| Keep each old version for a fixed time | A slow reader still fails, and a fast publisher fills its quota. |
| Keep it until every agent has said that it doesn't use it | No write on open. But one dead node keeps *every* old version until it is given up on, and the room is never free at once: a program with a quota for two versions fails at the third. |
| A record for each handle | A late copy of a hold, arriving after its release, stays for ever. |
| One record for each node, listing all that it has open, with a sequence number | A commit when a node first opens a sealed region, and one when it last closes it. |

The last was built, and the others were rejected by these cases. A version that nobody holds goes in the commit that replaces it, as before. The price is two syncs of etcd's disk:
to open and close a sealed region that nothing else on the node has open took 2.1 and 2.4 ms, and takes 10.8 and 11.8 (medians of 200, on a busy shared disk).
Letting a hold linger for a second would hide that from loops. But the room would then not be free when the close returns, which is the fault of the second option.
With a full etcd, such an open fails too.

Half of the open's extra time was not the disk, but a second call to a controller: a connection, a challenge and a read of etcd. The open now brings the node's record along, and the
controller adds the region to it in the same step. If the node made another record meanwhile, the hold is sent again by itself. Medians of 200 in ms, on ten cores:

| a region that nothing else on the node has open | open | close |
|---|---|---|
| shared, or sealed in 0.1, whose readers lost it to a publisher | 2.1 to 2.6 | 0.1 |
| sealed, two calls | 6.3 | 4.0 |
| **sealed, one call** | 4.5 | 4.3 |

What is left is one commit each. Neither can go without breaking a promise: an open that returned first could lose its version, and a close that did would leave a publisher without room.

A first version marked the node's record as stale whenever an open lost the race with a publisher. Later closes then left their commit to a
timer, and the test with four readers and a publisher found a version still there after the last close. A deleted id in a record is harmless.

## Nodes that vanish

On another host nothing proves a death. Private regions then stay, as they can't be replaced. A replaced version has a successor, and losing it gives an
error and no wrong answer, so it goes when no controller has had a link to the node for `reap_after_ms`. A paused agent keeps its link. A
controller that hears only a minority of the servers does not count that time.

Replacing a region was the documented way to cut off a reader. Deleting the name now takes all its versions, so that there still is one, and so that a
grantee can't pin the owner's quota.

## The other places that delete

| place | its evidence |
|---|---|
| A removed tenant's regions | Its record is gone, and [the digest](whose-etcd.md#current-and-whole) shows that a commit did it. |
| A job's private regions | Its socket closed while the agent was not stopping. A clean stop used to count as every job's end. |
| A delete by name | The name is resolved once, and the id is deleted. |
| A server's copies, when its id joins empty | Not while the old process is still heard at another address. |
| A shard's reset | Every copy's id has joined again without its data. |
