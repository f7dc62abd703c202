# A light flooder took every moment that a heavy tenant's node left

**Found by.** Independent testing of the link.

**How it showed.** At weights of 100 and 1, with the heavy tenant on one node, a 15%-accurate flooder got 163 to 391% over its share.

**Cause.** A node asked at the same pace at which the server sends, so the heavy tenant never had a request waiting, and each late turn went to the flooder.

**Fix** (569a8af). A node that has heard from only one server for 200 ms and 4,096 blocks asks up to half again as fast, unless it has found a slow hop. That server paces the answers, and the job's window bounds what waits there.

**What failed.** Starting a node out as having one server sent 12,701 blocks from the primary in `ALongScanStaysWithTheRelays`, over its bound of 12,288.
I did not build the other remedy, leaving the link idle for an absent tenant: any job that is held by its own hint window would idle it.

**Test.** `HeldRequests.KeepALightFlooderFromTheMomentsThatANodeComesLate`. With the faster pace taken out, the flooder got over 20 times its share. Real processes on idle cores: within 2% in 4 runs of 4.
With the other cores busy compiling: +55% and -1%.

**Cost.** Such a node's prefetches wait at the server in place of the node, where a tenant's jobs are served in order of asking.

**Left.** Longer stalls were [a bug of their own](stalled-nodes-share-goes-to-others.md).
A node that also uses a second server keeps the old pace.
