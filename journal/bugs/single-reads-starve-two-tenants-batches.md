# Single reads starve batches at a node, once two tenants have some

**Found by** independent testing of the link's fixes. Release 0.2.1 has it too.

**How it showed.** Tenants read single blocks on 8 threads each, and two others on that node read batches. The batches got 1 to 2% of the link at 0.2 and 1 Gb/s, and timed out at 0.1 Gb/s, in 4 runs of 4. With both batch readers in one tenant they got 65% or more.

**Cause.** By the source: with two tenants a batch waits for the node's pacer, which single reads keep overdrawn. The server's scheduler has a floor for batches, and the node's admission has none.

**Open.** No fix has been tried. The simulator shows it too: at 0.2 Gb/s the batches of two tenants get 1.2% of the link, and those of one get 91% (`BatchFloor.TwoTenantsBatchesKeepAFifthOfANodesLink`).

**Since then** [programs fetch their own missed blocks](../block-misses.md), and that test passes.
