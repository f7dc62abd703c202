# Writable mappings on the mount

**The problem.** The mount's rule is that bytes which a program has written are published, or one of its calls fails. Shared mappings of a file that was being written broke it in five ways, all with no fault:

1. A direct read pins the pages of its buffer. If those are a mapping's, and the kernel drops them meanwhile, the bytes land in pages that are no longer the file's. It drops them all at each `open` without `keep_cache` and at each `mmap` of a direct opening.
2. The mount dropped them too, to keep within `--local`.
3. An unlocking published none of the pages that were still dirty.
4. Nor did a renaming, so zeros replaced a whole file.
5. What was written after the last `close` was published only after `munmap` had returned, and a failure then reached nobody.

## Options

| option | outcome |
|---|---|
| Keep drafts in the page cache: no `direct_io` for openings that can be mapped, `keep_cache`, and no drops | Built, as the commit "Try keeping drafts in the kernel's page cache". It ended 1 and 2: 0 wrong bytes of 32 MiB, and of 64 MiB. But the kernel also drops every page when `ftruncate` changes the size. Once the four workers also extended the file, 7.5 MB of 33.6 were zeros again, with no error. 3 and 4 still failed. |
| The same, and fetch dirty pages with `FUSE_NOTIFY_RETRIEVE`, which drops none | Not built. It could end 3 and 4, by comparing every cached page at each unlocking, but neither 5 nor the loss at `ftruncate`. |
| Pass `mmap` through to the draft's file in `$TMPDIR` | Not built. It needs `CAP_SYS_ADMIN`, a copy of the file at each opening, and a comparison of all of it at each close. 5 would stay. |
| Give the pages, and refuse their write-back | `msync` would fail, but `munmap` can't. |
| **Refuse to map a file that is open to read and write** | Kept. |

5 decides it. `munmap` waits for the pages' writes, marks none as the last, and can't fail, so no design that gives a writable page can keep the rule.

## How it is refused

As for a region that is not sealed: a backing file that can't be mapped makes `mmap` give `ENODEV`, and a mount without the privilege refuses each page, which is `SIGBUS`.
The kernel doesn't say how a page will be used, so a read-only or private mapping of such an opening is refused too. Readers that open the file by name get its published version, and map that as before.

The backing file was a namespace's file in /proc. With it every opening for writing gave `EIO`, since the kernel opens the backing file with the program's flags. It is now an unlinked message queue.
That takes no `O_DIRECT`, and all openings of an inode must agree on a backing file. So the first opening decides, and one that only writes, or has `O_DIRECT`, gets none.

A reader that follows the writer of a new file shares its inode, and may get pages while nobody can map them writable. The kernel drops those at the next `mmap`, so a later writer finds none.

## What it costs and saves

`numpy.lib.format.open_memmap`, `numpy.load` with `r+`, `torch.from_file(shared=True)`, LMDB and SQLite's write-ahead log no longer work on the mount. For a mount without the privilege the refusal is a crash, which the mount's output explains.

Writers no longer have to share an inode. So callers outside the mount's PID namespace no longer make readers follow a rewrite, and [the `EIO` of a busy mount](bugs/mount-drafts-and-their-readers.md) went with the code that caused it.
