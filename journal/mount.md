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

## Why Polars was slow on another machine

Polars took 5.4 to 5.8 s through the mount on an idle machine of 32 cores, and 2.4 s on 16 cores of a busy one. A log of the kernel's requests showed why. Polars maps each file and advises the kernel of its columns.
One machine's kernel asked for those in 9,000 requests, and the other's in 256,000, most of them for one page. Its kernel seems to cut advice short when readahead is off.
Reads pass the kernel's cache by, so its readahead reaches only mappings, and **it is now 128 KB**. The predictors still see every `read` as it was made. The test of a mapping that is read in order had a major fault for each of its 391 pages before.

Single runs on the idle machine, in seconds. Local files took 0.97, 1.41 and 1.46.

| change | DuckDB | Polars | pyarrow |
|---|---|---|---|
| None, just after `put`, while the servers write their disks | 3.32 | 5.80 | 3.59 |
| None, later | 2.42 | 5.68 | 2.96 |
| **Short reads take whole blocks, and the empty pages of refused advice are dropped** | 2.31 | 5.42 | 2.80 |
| That, and a ceiling of 100 Gb/s in place of 25 | 2.33, 2.51 | 5.45, 5.57 | 2.68, 2.89 |
| The last, and four times the mapped pages | | 5.61 | |
| The same ceiling, and **readahead for mappings** | | 2.55 | |
| The same ceiling, and daemons that yield when idle, have short time slices and poll for 1 ms | 2.39, 2.46 | 5.60, 5.30 | 2.69, 2.55 |
| The last, and **a quarter of the cores poll for 400 µs**, where three threads did for 100 | 2.26 | 3.93 | 2.24 |

The bold ones stay. Longer polling raised the mount's CPU time from 18 to 27 s in that run. My guesses had been the ceiling, and pages dropped before their use, and both were wrong.
The target of 1.5 times local is still **missed**. DuckDB makes 81,000 requests, and waking the program alone takes 10 to 13 µs for each. Of those, 18,000 ask for attributes, most likely because each read makes the kernel forget the time of access.
Letting the kernel keep folders' names would save half of the lookups. It was not built, since a file that took a folder's name could then not be opened for writing until that ran out.

## One large file

The fall from 69% to 32% of the link is a matter of the first runs after a load. On 16 busy cores the first run gave 28% while the disks were written, 41% to 47% after a `sync`, and later ones 55% to 62%.
In a first run the job's fresh cache took 1.2 s to warm, and the reader caught up with that. On the idle machine the first two runs gave 27% to 38% in each of four clusters, even after a `sync`, and later ones 49% to 65%. I did not find what slows those two throughout.

Each MiB takes about 170 µs to copy out of the cache, 160 to copy into the program and 75 in the program, and the target leaves 370. So one thread now copies the next cached blocks while another replies.

| % of 25 Gb/s | without | with |
|---|---|---|
| 16 busy cores, two servers, daemons that poll for 1 ms | 64, 66 | 70, 72 |
| The idle machine | 54 | 49 |
| The same, with servers that poll for 1 ms. The mount polled for 400 µs in the second run only. | 54 | 60 |

So it gains only where a second thread is polling. With all that stays, 16 busy cores gave 56%, 59%, 66% and 63%, against 48%, 59%, 48% and 59%. The target of 90% is **missed**.
With one thread for prefetches, that thread is the limit, at 2 µs a block: a quarter of its time went into sends, many of which wake a server, and most fragments had two to four blocks.
Giving the predictor a file's reads in the order of their times, whichever thread made them, gained nothing.
