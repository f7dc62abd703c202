# On a starved host the map never came to rest

**Found by.** A run of the tests under the thread sanitizer, with a load of about 100 on 32 cores.

**How it showed.** `FaultDrill.WhatWasSyncedOutlastsPowerCuts` said "no region is synced" in 2 runs of 7. Writes of up to 2 MiB took over their second, and the map had reached epoch 481 with shards still moving.

**Cause.** The optimised drill shows the same on one core, at the lowest priority beside a busy loop. Its controller's log has servers that are suspected in turn, and back within a second. Each time half of the shards move out and back again, which takes dozens of maps and more of the same core.
The controller doubted its own hearing only while most servers were silent at one moment. It learnt nothing from their being silent one after another.

**Fix.** It remembers how late each server's heartbeats have been, up to `suspect_ms`, and forgets that evenly in 30 times as long. It waits for four times what most servers have, if that is longer than `suspect_ms`. One stalling server, or half of them, changes nothing.

**Wrong turn.** The drill's writers first got up to 16 times their timeout, and the sanitized test four times the cluster's. That hid the fault, and is undone.

**Test.** `SlowServer.StaysThoughSilentForTooLongIfAllStallInTurn` made 122 maps in 16 s without the fix, and makes none with it.
The starved drill is weaker evidence, since each loss of power empties the controller's memory. With its first timeouts it passed three runs of three both ways, with 6, 5 and 2 suspicions before, and 2, 5 and 3 after.

**Cost.** For up to 7 s after most servers were late, as after a controller was cut off, a silent server is suspected after up to four times `suspect_ms`. A killed one is noticed at once, as before, and so are complaints.
