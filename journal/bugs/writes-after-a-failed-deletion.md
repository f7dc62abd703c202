# A deletion that had failed took later writes with it

**Found by.** Independent testing, with a proxy that held up a commit on its way to etcd.

**How it showed.** `ff_delete` gave `FF_UNAVAILABLE`. The program wrote the region, which was acknowledged. Then the commit arrived.

**Cause.** Only a controller can void such a commit, and writes need no controller.

**Fix.** The error says that the change may yet take effect. On the caller's node, calls on a writable region that a deletion or a renaming in doubt concerns wait until a controller has answered about it, which settles the outcome.

Other nodes, and a region that a publication in doubt would replace, are not covered. Stopping every node's writes would take an acknowledgement from each before every commit. An etcd lease on the commit was rejected: an election extends leases, and the caller would have to outwait one.

**Test.** `LateCallTest.NoWriteIsAcknowledgedWhileItsNodesDeletionMayYetLand`.

**Cost.** That region is unavailable on that node until the controllers are back.
