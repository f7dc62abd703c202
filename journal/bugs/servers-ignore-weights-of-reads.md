# Servers ignore weights when reads fill their links

**Found by.** Independent testing of a node's link.

**How it showed.** Tenants of weights 3 and 1, whose batches filled one node's link, got equal shares in about half of the runs, and exact ones in the rest.

**Cause.** Printing the servers' `path_limit_bytes_per_second` beside each second's shares showed what decided it. Shares were equal just while the servers had taken the node's full link for a slow hop.
The queue then stands at the servers, and not at the node. A server has one scheduler for reads and one for the rest, and each new map gave its weights only to the second.
So on any server whose link was full of reads, all tenants had weight 1.

I first suspected the node's admission, and then the routing between two busy copies. Neither had a part in it.

**Fix.** `DemandReads` takes the weights from the map that the server has published, before it queues a read.

**Test.** `DemandWeights.ReadsThatFillTheLinkShareItByTheMapsWeights` got 0.97 to 1 without the fix. On an idle 32-core VM the real case went from 1.16 to 2.87, with both servers limited throughout. A second run gave 3.10.

**Cost.** A look at the map's epoch for each request.
