# Waiting for a proof of life kept shards from merging

**Found by** independent testing of the [fix for dead hosts](a-dead-hosts-pair.md). Release 0.8.0 had it with named racks only.

**How it showed.** Servers 0 and 1 shared a host. Server 2 was stopped cleanly, and 0 died. When 2 came back, 129 of 256 shards stayed out of use until 0 was restarted or forgotten. If 2 came back before its disk was mounted, they stayed lost, though its save had every write.

**Cause.** While the proof was awaited, the shard had no backup for one map, which made it `solo`. That lasts until a fill ends, and the fill was put off for the stopped server. A solo shard doesn't merge beside a primary that is only suspected, so its stand-in could not show that it had taken no write either.

**Options.** Clearing `solo` once the new backup is fenced needs a new report from servers. Asking no proof of hosts would bring a loss of data back.

**Fix.** A suspected copy keeps its place until the partner has given its proof, and is then replaced in one step. If the partner falls silent instead, the other copy goes on alone, as before.

**Tests.** `TwoHosts.*`.

**Cost.** Where only one rack or host is left, reads of writable blocks can wait for one more map and heartbeat, as writes did already. Not measured.

**Left.** A shard whose merge ends while its next partner owes the proof is still solo until its next fill ends.
