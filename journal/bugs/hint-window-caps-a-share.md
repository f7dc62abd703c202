# The hint window capped a heavy tenant's share

**Found by.** Independent testing of the link.

**How it showed.** At weights of 8 and 1 the heavy tenant got 23% too little and the light one 180% too much. Six jobs in place of one got the exact share.

**Cause.** Hints asked for and unread could not exceed probation, which waste shrinks to 64 blocks. That is less than a round trip holds, so the tenant's queue at the server ran dry.

**Fix** (8388f5e). Blocks in flight don't count against probation, up to the most that probation may ever take: an eighth of a large cache, and a third of a small one.
If the reader stops and all arrive, eviction spares them as it already did wanted hints.

**Test.** `HintWindow.DoesNotCapTheShareOfAPromptReader` in the simulator. Before the fix it got 40.6% of the link for 50%. With real processes on idle cores both tenants were within 0.5% in 2 runs of 2.

**Cost.** A reader that stops can displace up to that part of its own cache. The incast drills lost nothing of their hot sets.
