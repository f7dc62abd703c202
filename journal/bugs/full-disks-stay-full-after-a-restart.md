# Disks that had filled up for an absent server stayed full

**Found by.** Independent testing of the disks that stand in for a failing one.

**How it showed.** Four disks were 83% full, and one server was stopped for 5 s, or its disk was read-only for that long. The other three filled up with its files. After its return they stayed full, and every `sync` failed.

**Cause.** A failing disk took its duties from a map in which it alone was mended. Beside other failing disks that made it a keeper of every shard, so it never caught up, and it freed nothing.

**Fix.** A failing disk tries only the share that it would have if all were sound, and any that the map leaves to it. It gives up the rest. It would then count as sound at once and fill up again, so while another disk is behind, the controllers let it rest first: for two leases, and twice as long after each relapse, up to 64. Once none is behind, all count as sound together.

**Test.** `TightDisks.*` in tests/sim.

**Cost.** While a disk stays bad and the others lack room for its files, each of them tries again about every 32 s. That takes two maps, and copies files until it is full. A mended disk may wait as long to be used, if another is still bad.

**What was weighed.** Counting only failures of a disk's own share would leave a `sync` waiting for a stand-in that is bad too. Rests that each server times by itself need never end together, and a disk that is sound alone gets every shard.
