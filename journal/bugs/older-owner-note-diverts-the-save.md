# An older owner's note diverted a server's save

**Found by.** Independent testing of the fixes to deployments, before they were released.

**How it showed.** Older `server-N.owner` files were copied into a running cluster's folder. `down` reported a failure, and each server saved to
`server-N.data.stray`. The next `up` started empty, so reads gave `FF_DATA_LOST`. `down --erase` left those files behind.

**Cause.** A server took any other owner for its successor, even its own predecessor.

**Fix.** The note lists the last 1,000 owners, and a server keeps its place against any of them. `--erase` deletes stray files. One that a foreign note has
diverted is [taken back](start-without-the-disk-deletes-saved-data.md) if its shards were reset for want of it.

**Test.** `test_older_notes_of_owners_divert_no_save`, which was an expected failure.

**Cost.** A note grows by 9 bytes a start, to 9 KB.

**Not chosen.** A counter of starts. A new cluster in an emptied folder begins at 1, so a stray server would take it for older, and displace its data.
