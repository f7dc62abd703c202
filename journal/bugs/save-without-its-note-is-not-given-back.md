# A save in a new folder gives nothing back, after a stop at its server's admission

**Found by** independent testing of the salvage fixes.

**How it showed.** Servers were stopped before they heard of their admission, since etcd was slow, and then started empty in new folders. With their saves copied there, 64 of 64 blocks stayed lost, in 3 runs of 3. If they join first, all come back.

**Cause.** The era names the incarnation that never joined, and only the old folder's `server-N.owner` ties the save to it (`origin_of` in saved_file.cpp).

**Fix.** [The save names that incarnation itself](../postscripts.md).
