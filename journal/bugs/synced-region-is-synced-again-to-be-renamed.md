# A region that `job.sync()` has covered can't be renamed while a server is down

**Found by.** Independent testing of the replacing of synced regions.

**How it showed.** A program stored a checkpoint under a new name and called `job.sync()`. One of two servers died, and renaming it over the last one gave `FF_TIMEOUT`. Both stayed whole. Release 0.3.0 renamed it.

**Cause.** The catalog records the end of one region's sync, but only the beginning of a tenant's or an operator's. So the renaming syncs again.

**Fix.** A tenant's or an operator's sync records, when it ends, how many seals it has seen on the disks. A region that had its name by then needs no sync of its own. One that was sealed while hidden does, since no such sync covers it. The old counts marked beginnings, so they still protect names but prove nothing.

**Test.** `test_a_synced_successor_is_renamed_while_a_server_is_down`.

**Cost.** One more member in a tenant's record and in the counters.
