# Regions as files

DuckDB over Parquet files ran through fsspec, which costs 1.7 times even on local files. Polars couldn't read our URLs, and nothing could be written.
A mount serves every engine unchanged. The hard part is that regions have versions, and the kernel caches names, sizes and pages.

## One inode for each version

libfuse's path interface gives a name one inode for good. The kernel keeps one size and one set of pages for an inode, so a reader of the old version and a reader of the new
would share them, and truncating the file for a rewrite would take a reader's mapped pages away. That was rejected on paper.

With the low-level interface each version is an inode, and so is each file that is being written. Nothing that the kernel has of a sealed version can then be old, and its attributes are cached for ever.
Names are never cached. That costs a request for each part of each path, and each is an `ff_open`, which is what makes an open see a replacement from another node.
A cache of names with a short life would be faster, and wrong for that long.

Two things needed a way round.

- **An open for writing arrives on the version's inode.** The mount answers `ESTALE` and notes the thread. The kernel then looks the name up again, and that thread is given a new inode. The first try forgot the note
  after one lookup, and every overwrite failed: the kernel looks a changed name up twice, once to find that it changed.
- **Files with `direct_io` can't be mapped shared** unless the first reply sets a flag of Linux 6.6, which Debian's libfuse 3.14 can't set. The reply is changed on its way out, through libfuse's hook for custom I/O.
  The alternative, reading through the page cache with readahead off, makes every read 4 KB.

## Writing

A sealed region is written once, and programs seek, so a file gathers in `$TMPDIR` and each close publishes all of it. Streaming into a growing hidden region would save the local copy, but a close by a forked child
would then have to seal it, and the next write copy it back. That was not built.

A test with a full cluster found that a file whose close had failed with `ENOSPC` was still shared with the next writer, because the kernel releases a handle later than it closes it. The next small append then failed too.
Changes that a publication has refused now count for nobody else.

A folder that only names imply would vanish with its last file, and `rm -r` would fail. So `unlink` first gives the folder a name of its own.

## Folders with `put` and `get`

One file took 14 ms, nearly all of it commits. Files now go in batches of 128 that share each call to the controller, on six threads.

## A full `$TMPDIR`

A write that ran out of room failed as a whole, but its first part stayed in the draft. It replaced old bytes, or showed in place of zeros once the file was extended. A draft now makes one `pwrite`, and reports what that took.
Both cases of `test_a_write_that_runs_out_of_room_leaves_only_what_it_reports` failed before, first because `SIGXFSZ` killed the mount, and then with the wrong bytes.

## A killed mount

libfuse's `auto_unmount` left the folder dead in three of four kills under queries on two cores, and in none of six on sixteen. The likely cause is that it unmounts only on `ENOTCONN`, and a mount that is still dying gives `ECONNABORTED`.
A child of our own now takes both for dead, and removed 18 of 18 on two cores.

Once it is removed, a program that goes on writing by path fills the bare local folder, as after any unmounting. Leaving the dead mount in place would stop that, but the manual promises to remove it.
A read-only folder doesn't stop root, and an immutable one couldn't be removed, so neither was built. The next mount refuses a folder that isn't empty, which shows such files.

## Speed

The columnar program makes 115,000 requests. On this VM a `getattr`, which only looks in a map and replies, took 22 µs, so waking threads is much of a request's cost. These are single runs on 16 cores, beside other work,
after [cached opens](cached-opens.md). Runs of one build differed by up to 1 s. Local files took 3.6 to 3.8 s.

| change | before, in s | after |
|---|---|---|
| pyarrow's `posix_fadvise` made the kernel fetch 1.4 GB of pages that direct reads never use. Refusing them | 10.8 | 10.1 |
| **Hinting them instead** | 10.8 | 9.6 |
| Idle threads poll, while others wait in `read`, and so are still woken | 9.4 | 9.0 |
| **Up to three poll for 100 µs, and the others wait outside the kernel's queue** | 10.6 | 8.6 |
| The same, with all the data in the job's cache | 7.5 | 5.5 |

The run of 10.8 s was being profiled, and the run of 10.6 s had the hints, so their gain in time is not established.
With no misses at all, the mount takes 1.5 times the local time, which is the target with three quarters of the data far away. The kernel's queues for each core, over io_uring, might lower that, but are switched off on this machine, and libfuse 3.14 lacks them.

One thread read a large file at 58% to 70% of 25 Gb/s, and at 30% to 37% in some runs. Hinting 8 MiB ahead gave 37% to 44%. Started reads into the mount's own buffers, which save a copy, gave 61% to 66%. Neither was kept or committed.
The mount's two copies and the pinning of their pages take about 0.26 ms for each MiB, one request after another, and the target leaves 0.37.

## DuckDB's hang on a list of URLs

`read_parquet(urls, union_by_name=True).sum("a")` hung through fsspec. The main thread was in `TaskExecutor::WorkOnTasks`, under `Relation::Bind`, and DuckDB's workers were waiting for the GIL in `PythonFilesystem::Read`.
It hung in the same place with fsspec's own memory filesystem. The workers need the GIL before any of our code runs, so we can't mend it.
