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
