# A save that fails, and a load that fails

**Problem.** With 256 MiB in three servers, another writer filled the disk just after `cluster down` began. Each server had stopped its
host, failed to write, and exited: every block was lost. The check for room before the stop can't help, as it is only a forecast.
Separately, a read error on a saved file set the stream's `badbit`, the reader asked only `good()`, and so called the file cut short. It was set aside, the server
joined empty, and the map then said that the shards were lost, so the sound files were no use afterwards.

## After a failed save

| option | trouble |
|---|---|
| Stay stopped, and retry until it works | The data is safe but out of reach. If the cause lasts (a file size limit, a dead disk), it can't be drained or copied out. |
| Save under the machine's lock, with the links open | Peers wait for timeouts, where a closed link fails over at once. The admin endpoint needs the lock too, so nobody can ask why. |
| Load the blocks into a new `Server`, as a restart would | Twice the memory. |
| Serve again, and retry on a timer | Each try drops every link, and the server would stop by itself long after the operator had changed their mind. |
| **Close the links and stop calling the machine. On failure, tell it that the links closed, and go on** | Kept. To the protocol it is a pause and a reset of every link, which it already survives. |

Only the last was built. It needed no change to the state machine: `Host::pause` and `resume` are 15 lines.

One failure must not be followed by more service. If the rename happened and the folder's sync failed, a file may exist that names the
running incarnation. A later write and then a crash would let that file be resumed without the write. So after a sync failure, or EIO from the
rename, the server keeps its blocks but stays paused until a save succeeds. No test reaches this branch: it needs a disk that fails one fsync.
For the same reason a complete `.partial` file is never loaded: it may come from a failed save after which the server went on.

A full disk also swallows the log line that says so. `down` therefore asks the server (`POST /save_state`). The same call lets `up` wait for the saves
of a `down` that was killed. It used to count those servers as running, start the rest, and then wait in vain.

systemd had two limits: the unit's hour, and `JobTimeoutSec=30min` on `reboot.target` and `poweroff.target`, which no unit can override. The package
lifts both. The cost is that a reboot waits for ever on a server whose disk stays full. That was checked in the installed files, not in a reboot.

## What counts as evidence

| place | took as a fact | now needs |
|---|---|---|
| Setting a saved file aside | Any failed read, and any section that it couldn't parse | Bytes that were read, and fail a checksum or end early |
| Starting with no file | `exists()` was false, as for a link to an unmounted disk | No directory entry |
| An earlier `.damaged` file | It could be replaced | It is kept |
| A daemon is not running | Its lock file couldn't be opened, or the holder's pid was 0, as from another PID namespace | The kernel says that nobody holds the lock |
| Wiping an etcd member | Its two stamps differed, which a read error or a failure between the two writes also caused | Stamps that were read and are written in a safe order, and a quorum that has removed the member |
| `cluster up` rewrites the cluster file, and `--erase` deletes | The folder was theirs | A file that `up` wrote. Only the cluster's own names are deleted, so a user's `logs/` keeps its files |
| `drain` says that a server can be stopped | It held no shard, as also just after a restart | The same map shows it draining |

Left as it was: if both copies of a shard have files that are missing or truly damaged, the servers join empty and the shard is lost for good.
A missing file is what every crash leaves, and refusing to start then would keep a cluster down after any one crash.
