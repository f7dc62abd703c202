# A stalling server was kept out though its memory or its disk was needed

**Found by.** Independent testing of the rule for servers that stall.

**How it showed.** One server was stopped for 160 ms in every 200, and was marked down. Its `drain` then never ended. Among four servers, nor did another's, and one bad disk failed every `sync`. In a nearly full cluster from which a server had been drained, writes failed for as long as it stalled.

**Cause.** The rule asked only for two other servers. It counted neither the room that a drain had used up nor the three disks that a segment needs. And a server that was marked down freed no files, even in a drain.

**Fix.** It stays in unless the others have room for two copies of every region and enough sound disks, and no segment waits for a server that is down. Its return can end such a need, so a server whose disk was needed stays until it has stopped stalling. A draining server frees its files even while it is marked down, which also serves one that is kept out for a broken path.

**Test.** `StallingKeeper.*`, `CutOffKeeper.CanBeDrained` and `Stalls.TakeNoServerOutWhoseRoomIsNeededSinceADrain`.

**Cost.** In those cases the stalling server slows every tenant, and `status` names it.
