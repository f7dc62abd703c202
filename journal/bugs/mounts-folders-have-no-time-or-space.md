# The mount's folders kept their time, and had no free space

**Found by.** Independent testing of the clients.

**How it showed.** Python missed a module that had just been written there. `df` showed 0 bytes free.

**Cause.** A folder's time was when the mount first saw it, and libfuse answered `statfs` with zeros.

**Fix.** The mount's own changes set the time. The free space is that of `$TMPDIR`, through which every file passes.

**Test.** tests/python/test_mount_attributes.py.

**Cost.** None.

**Other nodes' changes.** The catalog has no record of a folder. But a program can only have a listing that this mount has given, so `stat` lists a folder again only if it has been listed since its time last changed.

| option | outcome |
|---|---|
| Always give the present time | Not built. `tar` fails on a folder whose time changes while it reads. |
| Compare only folders of up to 1,000 names, and move the others' time after each listing | `tar` 1.34 failed on those. |
| Compare all, and move the time on at a lookup once that has cost about 30 listings | It made queries slow: see below. Without that limit, `realpath` of each file in a large folder would take quadratic time. |
| **Do that only while the folder is open, and otherwise move the time on at the first `stat` after a listing** | Kept. `tar` has the folder open for as long as it cares. Python lists again after each `stat` that follows a listing, which costs it what the comparison did. |

A compared `stat` took 2.8 ms against 0.08, on a machine with more busy threads than cores. There, a query over 20 folders of one tiny file each took 462 ms against 196 in DuckDB, 219 against 116 in pyarrow and 206 against 118 in Polars (medians of five, before the limit on comparisons, which such queries don't reach).
Comparing only open folders, and listing once where a folder has no trained table, took that cost back. These are medians of 15 such queries in ms, with the three builds in turn, on a machine as busy:

| engine | 0.4.0 | comparing all | now |
|---|---|---|---|
| DuckDB | 253 | 884 | 249 |
| pyarrow | 132 | 508 | 135 |
| Polars | 135 | 359 | 126 |

The price is a time that moves though nothing has changed, so `rsync -a` sets its copies' folders' times again, and `make` rebuilds what depends on a listed folder. A counter of changes for each folder, which agents cached as they do names, would end that. Under `--allow-other` the kernel would have asked for each part of every path, so the mount now checks other users itself.

**Files' times.** They were kept in the inode, so a file looked new once the kernel had forgotten it. They are now kept by version, with inode numbers that listings can give too. That was still the time at which the mount first saw the version. So `rsync -a` from one folder of a mount to another saw both files in one second, and silently skipped every file that had kept its size, as checkpoints do.
The catalog now records when each version is published. Making the mount's own times differ was rejected: a thousand shards of one size would be a thousand seconds in the future. An unsealed region has the time of its last lookup, since rsync would skip a table whose rows had changed.

**Times that programs set.** They were not kept, so `rsync` still skipped a file that changed, and kept its size, in the very second in which it was copied to the mount.

| option | outcome |
|---|---|
| Keep the time in the mount | Not built. Another node, or the next mount, would skip the file as before. |
| Publish the file again with its time | Not built. `rsync` sets it after the close, so every file would be copied twice. |
| Overwrite the time of publication | Not built. `st_ctime` would go back too, and programs use that to notice such copies. |
| **A time of its own in the version's record** | Kept. It is one commit, of which nodes hear as of a renaming, so it is as fresh as a name. |

A file with unpublished changes gets its time just after its publication, so for a moment, or after a crash in between, it has the time of that. `test_times_are_those_of_a_local_file` compares two mounts with a local folder.

**Still open.** The free space ignores the cluster and the quota, for which no job can ask. Its test is expected to fail.
