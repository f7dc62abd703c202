# Two writers of one file on the mount

Each publication is a whole version, and the last to close won. So of two nodes that changed different bytes, the second erased what `fsync` had confirmed to the first, and no call failed.
The rule is now that a confirmed write is never replaced by one that didn't see it. Where that can't hold, the call gives `ESTALE`.

## What a publication may replace

| option | outcome |
|---|---|
| Merge the changed ranges into the latest version | Not built. It keeps both nodes' bytes, but two increments of one counter would still give 1, in silence. |
| Every publication replaces only its base | Not built. Two nodes that each write a whole file would fail, though neither has read anything. |
| A draft that has been cut to nothing may replace anything | This was the first sketch, and it is wrong twice. `read`, `truncate(0)`, `write` is a change in place. And a writer that has emptied its file once stayed free to erase others' changes after each `fsync`. |
| **Only the first publication after `O_TRUNC`, or after `truncate` to 0 by name, may** | Kept. That caller has named the file just now and wants none of it. |

Many programs ignore what `close` returns, so each `write` also compares its base with the name's version. That is a cached open: 4 KB writes took a median of 101 and 105 µs in two runs, against 93 and 99 without it, on a busy machine.
A conflict that comes after the last `write` can only fail the `close`. The bytes are then kept in `$TMPDIR`, as those of an unmounting are, and the mount exits with 1. The same now holds for appends whose file another node has made too large to copy.
Each such file was at first whole, so a program that repeated a one-byte change after every conflict left a copy each time. Once its last opener has gone, the pages that nobody wrote now become holes, and what stays grows only with what was written.
Taking that room ahead is impossible, since the other node's size isn't known yet. Trying again in the background was rejected: a program that repeats a failed `close` would append its line twice.

An interrupted publication may have taken effect. Only appends used to settle that before going on. Now all do, since a repeat would otherwise conflict with its own first try.

## What the random trial found

tests/python/test_mount_random_conflicts.py has four processes on two mounts set their own bytes of one file, and repeat after `ESTALE`. It failed three ways after the scripted tests had passed.

- A conflict ended the draft, and another process's next fault on it gave `SIGBUS`. Such a draft now serves pages, and sets aside what they bring back.
- Refusing those pages made the kernel give `EIO` to whoever closed the inode next. They are now accepted, and `msync` or `close` gives `ESTALE`.
- One byte was lost in ten seeds. That was [an older bug](bugs/mapped-page-erases-a-write.md), which needs only one mount.

## Locks

A reader that opened a file, waited for its lock and then read got the version from before the last holder's change.

| option | why not |
|---|---|
| Refuse the lock | `flock FILE command`, and any program that locks one descriptor and then opens the file again, would fail though they are right. |
| Give the descriptor the latest version, as NFS does | Its inode has the old size and the old pages, so a program that trusts `fstat` would get a part. |
| Check every read under a lock | A library that holds a shared lock for as long as it reads would fail at any replacement, though an open file keeps its version. |

So only the first read after each grant is checked. Unlocking publishes, or the next holder would get `ESTALE` for as long as the writer kept its file open.

`fstat` gave the old size under a lock, so a holder that took the file for empty never made the read that would have failed. It now gives `ESTALE` too, but only to the process that has the lock, before it has read, and if a version of another size is published.
Refusing it for any newer version would break the common check that compares `fstat` with `stat` and locks again. Unpublished changes don't count, since `stat` by name then leads to the same inode.

Locks were known by name and by version, and a node that both rewrote and renamed a file left neither. No rule in the mount could help, since the catalog then looked just as after an `unlink` and a creation. Its lineages didn't either, because a renaming begins a new one.
Each version now records the first of those that it has replaced, which renamings leave alone, and every opening gets that with the region's other facts.

## Under faults

tests/python/test_mount_random_faults.py sets bytes, appends, reads and renames a folder of 4,200 names on two mounts, while agents, servers, the controller and the mounts are killed and paused. It has found no loss.

The trial with many syncs seemed to hang on a cluster with stretched timers. It waits for no lease. Servers hear of a seal with the answer to their next heartbeat, so each `fsync`, and each replacement of a synced file, takes one: 2.5 s there, and 50 ms by default.
