# The same result as a plain run

**Problem.** Under `run`, a direct `madvise` left old bytes in evicted pages, and sound programs crashed or hung. I wrote 24 cases that pass in
a plain run (`tests/mapping/programs`), and the released version failed 21. Nearly all had one of two causes: the library guessed what the kernel had
done from the calls that it saw, or it had no way out when far memory couldn't work.

## Hearing from the kernel

| option | verdict |
|---|---|
| Replace `syscall` too | Misses inline instructions, and the C library's own calls. |
| A seccomp filter that traps those calls | It is inherited by every descendant, and forbids set-uid. |
| Lock the arena, so that `MADV_DONTNEED` fails | Another result, and it needs a high `RLIMIT_MEMLOCK`. |
| Markers in the page table, which a drop would erase | Needs Linux 6.4, and a look before each prefetch, which races. |
| **userfaultfd's events for drop, unmap and move** | Chosen. They need no privilege, unlike the one for fork. |

They have three traps.

- **An event can't be peeked at, and reading it lets its caller go on.** A prefetch under way could then map old bytes after the drop. And `MADV_FREE`
  gives the same event as `MADV_DONTNEED`, so of a page evicted just after it, nobody can say whether its bytes are old or newly written. I looked for a
  way to decide afterwards, by counters or by probing for `EAGAIN`, and each left a window. So the filler and the evictor work inside a gate, which the pager
  closes to read. I had guessed that it would add 15% to a fault. It is within the noise.
- **The evictor's own drops are events too**, with no thread's name. It marks each page first, and the pager takes one event for each mark. Matching
  whole ranges would lose data when the program drops a part of the same range.
- **While an event is unread, every fill fails with `EAGAIN`.**

`UFFDIO_MOVE` (Linux 6.8) evicts with no event, and refuses a page that the kernel holds, which mends io_uring's registered buffers. It also refuses a page that
is shared since a fork, so the evictor unshares once and tries again. Older kernels, and read-only pages, keep the old way. There `VmPin` says only that some
page is held, so none is evicted meanwhile.

Seconds for three runs on 12 cores, beside other work, at a quarter local. A seccomp filter stands for the older kernel:

| | SQLite | sort |
|---|---|---|
| before | 1.02, 1.06, 1.60 | 0.72, 0.75, 0.98 |
| events and the gate, moving | 0.98, 1.00, 1.06 | 0.61, 0.71, 0.90 |
| the same, in two later sittings | 1.03 to 1.28 | 0.68 to 0.94 |
| before, without `process_madvise` | 0.95, 1.19, 1.20 | 0.67, 0.67, 0.70 |
| events and the gate, dropping | 2.87, 3.25, 3.49 | 2.38, 2.45, 2.62 |
| **and the filler tries again on `EAGAIN`** | 1.42, 1.47, 1.54 | 0.86, 0.97, 1.03 |

I had put the threefold cost down to the evictor's waits. It was prefetches being thrown away.

What is left open: when dropping, a direct `MAP_FIXED` can replace a page between the evictor's last check and its `madvise`. That call can't be inside
the gate, since it waits for the pager to read. The library's own `mmap` waits for the evictor first. And pages that stay after a direct `MADV_FREE` are no longer counted.

That race is reachable: with the older kernel's filter, `direct_moves` read wrong bytes after its `MREMAP_FIXED` over pages under eviction in 2 of 82 runs,
on 20 cores at a load of about 70. Holding the caller back would not mend that one, since `mremap` moves the pages before it reports. Evicting with
`MREMAP_DONTUNMAP` would destroy nothing, but a new mapping is not watched, so its pages could be read while they were away. It was not built.

## Holes

`munmap` used to keep the addresses, and `mremap` and `MAP_FIXED` refused what they couldn't emulate. Keeping them as `PROT_NONE` would still break a
program that unmaps a range in order to put something there, with `shmat` say. So pages are really unmapped, and anything unusual goes to the kernel. The kernel then fills
the holes with stacks and libraries: `free` asks the heap instead of comparing addresses, and a hole is used again only with `MAP_FIXED_NOREPLACE`. Never using holes again
would be simpler, but the cluster's room is reserved by address.

A fork reads `smaps` to learn what is far and what is `MADV_WIPEONFORK`, since direct calls change both. With that and the rest of a longer start, a fork and exec
went from 3.0 ms to between 5.1 and 6.7 (300 from bash, on a busy machine).

## A way out

A change of user, a new namespace, a limit on addresses and a bare `clone` each had a caveat. One request replaced them: bring every page back. The process
or its child then has ordinary memory.

| option | verdict |
|---|---|
| Keep `/dev/userfaultfd` open for children | It hands a privilege to workers that have just given it up. |
| Make the evictor a process that shares the memory, so that the program has one thread | It would stay root after the program's `setuid`. |
| Start paging only at the first large allocation | That starts a thread inside `malloc`. |
| **Become local** | Chosen. The result is right, and the cap is exceeded. |

## Other allocators

Sharing `malloc` by size can't work, since `sdallocx` and the like take only their own objects. Such an allocator now gets everything, and what it maps goes far.
Then even a `FILE` is far, and a forked child resets its lock before the pager knows the child, so the parent touches those first. The child's evictor needs `calloc`:
jemalloc's is locked until its own handler has run, so the thread starts after the last handler. For an allocator with no handler, it reuses the stack of the parent's evictor, and so needs no `calloc`.

I first blamed a hang with tcmalloc on its having no handler. It came back on two cores, and a backtrace showed one: registered through the old `pthread_atfork` symbol, which wasn't
replaced, it took its locks after the arena's.

A plug-in with `RTLD_DEEPBIND`, or ctypes on `libc.so.6`, finds the C library's `free` first. Dropping the flag would change what else it binds to, and patching its table after `dlopen`
comes later than its constructors. The library rewrites three functions' entries in the C library's symbol table instead.

## Ending

- The evictor takes itself out of the C library's count of threads. Noticing afterwards is too late, since the program's descriptors have gone before stdio is flushed. For the `exit` system call it looks every 250 ms.
- A worker hung with a full cluster. I didn't reproduce that. By reading, a child could fault on the loader's records while it started its evictor, and an evictor could itself
  be waiting for the pager. In both spans a pipe with `F_SETSIG` now has the kernel kill the process when the pager lets go.
- The evictor kept a copy of stderr for its last words, which held a daemon's pipe open. Now `run` says them.

## Idle children

Each child stored its own copy of the pages that were dirty at the fork, and each copy reserved another 128 MiB for each chunk. The fingerprint moved from the page table to the block, so
equal pages share one: 640 MiB before and after four forks. Writing the dirty pages at the fork would also do, but makes every fork and exec wait for the network.
