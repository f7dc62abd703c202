# Mending a damaged saved file flooded the links

**Found by** independent testing of replication.

**How it showed.** A server started from a file that was cut to a tenth. For 14 to 22 s links closed, sound servers were suspected and reads failed, where the bytes
to mend were 2 s of one link.

**Cause.** Every damaged shard was asked for again at each heartbeat, and each request was answered in full, past the link's scheduler.

**Fix.** `MendSource` sends one block for each turn, as a fill does, and takes a repeated request once. A server asks each peer for eight shards at a time.
A block that a call waits for is asked for by itself, and goes ahead of the rest. A primary no longer sends its backup the blocks that came from there.

A first draft took a request for a repeat only if it had the same cursor, but a repeat grew by as many blocks as had been mended meanwhile. The asker now keeps its cursor.

**Test.** `Mending.SendsEachBlockOnceAndHoldsUpNoRead` in the simulator. Before, 55 of its 64 reads failed.

**Cost.** Mending gets a rebuild's share of the link.
