# The same result as a plain run

Eviction without `UFFDIO_MOVE`, and the following of moves, were later replaced by [a fence](fence.md).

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
| **userfaultfd's events for drop, unmap and move** | Chosen. They need no privilege, unlike [the one for fork](#a-fork-that-no-library-sees). |

They have three traps.

- **An event can't be peeked at, and reading it lets its caller go on.** A prefetch under way could then map old bytes after the drop. And `MADV_FREE`
  gives the same event as `MADV_DONTNEED`, so of a page evicted just after it, nobody can say whether its bytes are old or newly written. I looked for a
  way to decide afterwards, by counters or by probing for `EAGAIN`, and each left a window. So the filler and the evictor work inside a gate, which the pager
  closes to read. I had guessed that it would add 15% to a fault. It is within the noise.
- **The evictor's own calls are events too**, with no thread's name. Its drops needed a mark on each page. Its moves, which replaced them, are known by where they go.
- **While an event is unread, every fill fails with `EAGAIN`.**

`UFFDIO_MOVE` (Linux 6.8) evicts with no event, and refuses a page that the kernel holds, which mends io_uring's registered buffers. It also refuses a page that
is shared since a fork, so the evictor unshares once and tries again. Older kernels, and read-only pages, go [another way](#evicting-without-uffdio_move). There `VmPin` says only that some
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

Pages that stay after a direct `MADV_FREE` are no longer counted.

## Evicting without `UFFDIO_MOVE`

The evictor protected a page, copied it, checked that it was still wanted, and dropped it. A direct `MAP_FIXED` or `MREMAP_FIXED` between the last two steps lost the
*new* pages. That failed 2 of 82 loaded runs of `direct_moves`. Six threads that replace pages as they leave failed 8 of 8. `changes_at_eviction` fails every time: a seccomp
listener holds the evictor's call while the program makes its own.

No check can mend that. Private memory can be dropped only by address, and no such call takes a condition. These were weighed by reading the kernel, and only the last was built.

| option | verdict |
|---|---|
| A seccomp listener that asks the pager before each such call | Exact. But without `CAP_SYS_ADMIN` it needs `no_new_privs`, so `sudo` in any descendant breaks, and a signal makes `munmap` fail with `EINTR`. |
| Syscall user dispatch | It traps the loader and libgomp too, and kills a thread that has blocked `SIGSYS`. |
| Stop every thread, by a signal or ptrace | `epoll_wait` fails with `EINTR`, and a thread in a fault inside a system call doesn't stop. |
| A shared file, whose holes are punched by offset | Exact, but a child would share its parent's pages, and `MADV_FREE` and `MADV_WIPEONFORK` would fail. |
| `MADV_FREE`, a check, then `MADV_PAGEOUT`; a wrong page is dirtied again | Wrong only if the kernel reclaims the page in between, which is just when far memory is wanted. |
| Drop, and keep the program's call waiting meanwhile | `mremap` moves its pages before it waits, and the drop's own event can't be read without letting the others go. |
| **Move them away with `MREMAP_DONTUNMAP`, look, and undo a mistake** | Chosen. It destroys nothing, and acts *before* it reports. |

The evictor write-protects the pages from inside the gate, which fails if any change is unread, and moves them to its *annex* without leaving it. So any call of the program's
that came in between is still waiting, and there are three outcomes.

| the annex holds | how that is known | then |
|---|---|---|
| a mapping that isn't watched | The move returns, with no event. | It is moved back, before the program's call returns. |
| the pages that were meant | The move waits for the pager, and `pagemap` shows them protected. | They are stored. |
| other far pages, just moved there | The same, but unprotected. | They are owed at that place, like any far page that was moved. |

- The pager may read only when the evictor's move waits, and can't peek. It asks a second userfaultfd to watch the annex: `EBUSY` says that the first one does.
  It then acts on nothing that it reads until the evictor has looked.
- The bytes can't tell the last two outcomes apart: untouched pages moved over the old ones look the same as equal pages that went astray. A page that is moved while it is protected is unprotected before the gate opens, so that no old mark is left.
- Waiting holds only the caller. Another thread's `mmap` could land in a hole that is still being made, so the arena now lies 60 TiB below where Linux puts mappings.
- The move unlocks a mapping, where a drop was refused. The evictor looks for a lock after protecting, which holds back a later `mlock`, and locks again if one came.

With the change, 1,000 runs of `direct_moves` and 1,300 of the other cases passed on overloaded cores, and the cases pass on Debian's Linux 6.1 under QEMU.
Without the first row's undo, the third's, or the new lock, the new cases fail. What is left is a thread that uses pages *while* another's direct call replaces them with
ordinary memory: it may see zeros for a moment, and [the process then ends](bugs/thread-misses-pages-in-a-replacement.md). The library's own `mmap` and `mremap` first wait for the evictor.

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

## A fork that no library sees

A fork instruction in the program, or a second C library from `dlmopen`, runs no handler, and the child got `SIGSEGV`. Only the last option was built.

| option | verdict |
|---|---|
| Catch the child's `SIGSEGV` | Its pages are gone, and the parent's have changed since. |
| Search the program for the instruction, and stay local | The call's number is often in a variable. |
| A seccomp listener | As above: it breaks set-uid descendants. |
| `UFFD_FEATURE_EVENT_FORK`, and serve the child's faults | It has no evictor to end it, so it would read zeros if `run` were killed. |
| **The same event, on two userfaultfds** | Chosen. The fork waits for each in the order of their addresses. The pager reads the first, gives the child every page, and only then reads the second. |

It needs `CAP_SYS_PTRACE`; without that the memory stays `MADV_DONTFORK`. The event names no thread, so the first one after the library has prepared a fork is taken for that fork.
If another thread's own instruction comes just then, its child reads zeros, as it did before.

Twenty-six more odd programs (own stacks, write barriers, protection keys, `mseal`, limits) found three faults, now mended:

- With one process stopped by a signal, the others hung. Its evictions were counted as room to come. Now they count for only 50 ms.
- A `CLONE_VM` child that outlived its parent read zeros. Such a process now becomes local.
- A thread from `clone` never had its end marked, if that word was evicted.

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
