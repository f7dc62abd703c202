# A lone server on its host filled up under an admitted region

**Found by.** Independent testing of the control plane.

**How it showed.** With three servers on one host and one on another, the first write of a region that took 95% of `room_bytes` gave `FF_FULL`.

**Cause.** Every shard gets a copy on the lone host, but room was counted as if all four servers shared the copies.

**Fix.** Room is counted by hosts (copies-share-a-host-unsaid.md). Here the lone server's death would raise the room, so the state before any death
counts too. The same mistake arose when a small server on a second host joined a one-host cluster: the balancer moved shards there by their present
size, whatever had been promised. While the hosts can't hold everything apart, it now moves only as many as would fill three quarters of that server.

**Test.** `FitsOnTwoHostsBeforeAndAfterAnyDeath` and `ASmallSecondHostTakesOnlyShardsThatCanGrow` in tests/controller/promised_room_test.cpp. Both
failed with the new conditions disabled.

**Cost.** Such a cluster of 256 MiB servers promises 230 MiB, not 346.

**Left open.** A repair after a death chooses by what servers hold, not by what was promised, so it may still crowd a host that was too small when it
joined.

**Since then** [that repair has been fixed](repair-crowded-a-small-host.md).
