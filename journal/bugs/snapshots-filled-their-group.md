# Snapshots filled their group

**Found by** independent testing of the catalog.

**How it showed.** The tenth checkpoint of a table gave `FF_FULL`, though it had been admitted, and seven servers of 14 were nearly empty.

**Cause.** A copy lies in its source's shards. A full group borrows room by moving shards, but the copier failed at the first refusal.

**Fix.** It waits for those moves for as long as an agent's write does.

**Test.** `test_snapshots_that_were_admitted_wait_for_shards_to_move`.

**Cost.** A snapshot that can't fit fails four leases later.
