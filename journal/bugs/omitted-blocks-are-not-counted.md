# Blocks that a save left out counted for nothing

**Found by** independent testing of copies and saves, in two ways.

**How it showed.** Blocks of a synced region read as zeros, after an older save had been given back as if it were a full copy. And after clean stops of a full cluster, shards stayed degraded for good.

**Cause.** A save leaves out the sealed blocks that the disk has, and the server's holdings counted only its memory. So a restarted backup that had yet to load them seemed to have taken no write, which made the base's save pass for current.
It also seemed to have room. Other shards' blocks then took the room of its own, which it could never load, and a server with such gaps feeds no fill.

**Fix.** In the shards in which a server has a part, the omitted blocks count among its holdings, and the store keeps their room for the loader. The count alone would not do, since reports are late and only guide the controller.
The controller also keeps the holdings of a server that is resuming, where it used to take that for empty until its next map.

**Tests.** `Omissions.*`, the random restarts of `Saves.*`, and `saves.pml`, with planted bugs.

**Cost.** One subtraction wherever the store's room is asked for. Not measured.
