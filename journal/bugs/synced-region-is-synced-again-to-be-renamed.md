# A region that `job.sync()` has covered can't be renamed while a server is down

**Found by.** Independent testing of the replacing of synced regions.

**How it showed.** A program stored a checkpoint under a new name and called `job.sync()`. One of two servers died, and renaming it over the last one gave `FF_TIMEOUT`. Both stayed whole. Release 0.3.0 renamed it.

**Cause.** The catalog records the end of one region's sync, but only the beginning of a tenant's or an operator's. So the renaming syncs again.

**Fix.** It is still open. The catalog should also count the seals whose sync has ended.

**Test.** `test_a_synced_successor_is_renamed_while_a_server_is_down` is expected to fail.

**Cost.** None.
