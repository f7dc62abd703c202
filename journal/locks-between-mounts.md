# Locks between mounts

**The problem.** Each mount granted locks by itself. Two nodes could both open a DuckDB database, and one's commit was lost with no error. A lock must be granted only if it holds.

## Options

| option | outcome |
|---|---|
| Refuse every lock | HDF5, DuckDB and SQLite would stop working on one node too. |
| A table of locks in the controllers, tied to the agents' leases | Not built. It would give ranges, queues and the detection of deadlocks, but needs new verbs, stored records and recovery. |
| One name for each file, taken as by `O_EXCL` | It has no shared locks, and HDF5 takes one for each file that it reads. And the catalog removes names whatever they mean by then, so a mount that wakes late would remove its successor's. |
| **A name for each claim, and then a listing** | Kept. Of two that conflict, at least one sees the other. A name is never used twice, so a late removal is harmless. |

A claim is on the file's id, which follows renamings and replacements. A new file has none, and two nodes commonly create one lock file at once, so its claim is on its path. Every lock looks for claims on both, and a claim on a path gets a second name once the file has an id: at an `fsync` or a renaming, or else within 2 s.
At first, locking a new file published it empty, to get an id. But DuckDB locks each file that it writes, so other nodes would have met empty Parquet files.
A mount has at most one shared and one exclusive claim for each kind of lock on a file, however many of its programs hold or await one. So ranges count only within a mount, and a mount whose programs always have a waiter keeps the others out.

## A dead mount

Published regions outlive their maker, so a mount with claims sets the time of one more region every 2 s. One that is in another's way is watched for 15 s, by the watcher's own clock, and then loses that claim. A slow answer from the catalog starts the watch again, since the holder may have been out of reach too.
The wall clocks only spare the watch, so that a lock that doesn't wait mostly fails at once. They never take a lock away.

The holder may only have been stopped. So before each write or publication of a locked file it looks its claim up, which is a cached opening, and gives `EIO` if that has gone. As on NFS, that protects the locked file alone, and not others that the lock stood for. Nor does it stop a publication that was already under way.

## What it costs

Medians in µs, of three alternate runs on a machine with a load of 57 on 32 cores:

| | 0.8.0 | now |
|---|---|---|
| `flock` and its unlocking | 37, 43, 29 | 42,300, 42,800, 38,900 |
| DuckDB's `COPY` of 1,000 rows to a new Parquet file | 53,600, 52,400, 51,100 | 101,500, 100,100, 92,000 |
| `stat` of a file two folders deep | 42, 37, 42 | 52, 48, 35 |
| Opening and reading it | 137, 135, 107 | 144, 162, 145 |
| A write of 4 KB | 19, 19, 16 | 18, 22, 18 |

The last three rows include [the check of folders](bugs/mount-takes-a-folder-for-its-successor.md). A lock takes up to four listings, and three changes to the catalog. Keeping a claim for a while after its last lock would save those in a loop, but another node's lock that doesn't wait would then fail though the file is free, so that was not built. The main job's columnar program writes such files, and was not measured.
