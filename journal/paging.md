# Paging through userfaultfd

**Problem.** A program should see far memory as a pointer, or not see it at all, with no kernel patch. Threads, fork,
realloc and system calls must work, and a failure must never give wrong bytes. A missing page whose userfaultfd has been
closed reads as zeros, so most mistakes here are silent. [paging-prefetch.md](paging-prefetch.md) covers prefetching,
and [same-result.md](same-result.md) what later changed to follow direct system calls, other allocators and forks.
The options below were weighed by reasoning unless they have numbers.

## Where the pager runs

| option | why not |
|---|---|
| In the faulting thread, on `SIGBUS` (5 µs a fault against 26) | A system call on a missing page fails with `EFAULT`. |
| A thread in each process | A forked child can't use its parent's job or private region, so each fork would copy all evicted pages. It also loads the whole client into a stranger's program, under its `malloc`. |
| **One process outside, `fairfetch run` itself** | Chosen. One job and one cap serve the whole process tree, and a fork copies only a page table. |

Linux lets another process fill pages but not take them away, so each process still gets one small thread, the evictor.
A mapping uses the same two classes, with the pager as a thread.

- **Descriptors.** Daemons and `subprocess` close every descriptor. The evictor unshares its table, so the program never
  sees the userfaultfd. The program's own threads then have no socket, so `free` calls the pager by touching a page that is
  always missing, and waits in that fault.
- **Fork.** `UFFD_FEATURE_EVENT_FORK` would be simpler, but needs `CAP_SYS_PTRACE`, which means running the program as root.
  With fork handlers, access to `/dev/userfaultfd` is enough. The cost: the child runs some of glibc before it is
  registered, so allocations under 1 KiB, which include `FILE` and the thread tables, must stay local. Between forks the
  arena is `MADV_DONTFORK`, so a child that slips past the handlers crashes instead of reading zeros.
- **What counts as large.** The first plan was a megabyte. SQLite allocates each 4 KB page by itself, so none of it would
  have moved. Hence slabs from 1 KiB. Their first free list ran through the objects, and freeing a table dirtied it: taking
  the list out of them cut SQLite's page writes from 27,562 to 21,447.
- **Sharing after a fork.** A page's block is fixed by its address, so that predictors see neighbours as neighbours. A
  process that writes a shared page moves to the same offset in another region. There are never more such regions for a
  range than processes.

## Finding dirty pages

Mapping clean pages write-protected costs a second fault, 26 µs, on the first write. Pages are mapped writable instead,
and hashed when they leave (XXH3, 128 bits, a random seed). An all-zero page is not stored at all.

Hashing in the pager took 14% of its time, nearly all of it in pulling the page from the evictor's core. It now runs in
the evictor. Filling and summing 256 MiB went from 1.74 s (1.51-1.79) to 1.66 s (1.63-1.76), which is within the noise:
for dirty pages the same cache misses just move to the write.

## Wrong guesses

- That first touches would be dear. With zero pages mapped ahead in runs, sort with everything local takes 255 faults for
  60 MiB.
- That a polling pager should yield. On crowded cores a yield gives away a whole time slice: reading 8 MiB three times took
  19 s. With the pager and the daemons sleeping once they are being preempted, it takes under 3 s on a busier machine.
- That the one pager thread was the limit. It was idle for 40% of SQLite's run, and the evictor busy for two thirds of it.

## What a page costs

In µs a page on a 32-core EPYC virtual machine, from a loop of each call while another thread of the process runs:

| pages in a call | `UFFDIO_COPY` | write-protect | copy out | `MADV_DONTNEED` | `UFFDIO_MOVE` | `pwrite` and `UFFDIO_CONTINUE` |
|---|---|---|---|---|---|---|
| 1 | 1.9 | 11.9 | 1.8 | 12.9 | 12.1 | 3.4 |
| 8 | 1.2 | 1.7 | 0.9 | 2.0 | 1.7 | 2.0 |
| 64 | 1.1 | 0.3 | 0.8 | 0.6 | 0.3 | 1.9 |

Copying is cheap. Taking pages away costs 12 µs a call, however many, because it interrupts the program's core. A fault
costs about 30 µs even if the page is at hand. So the work went into fewer faults and longer runs.

| option | outcome |
|---|---|
| `UFFDIO_MOVE` to map | Not built. It is no faster than a copy below 16 pages a call, and needs Linux 6.8. To evict, it would save one of the two interrupts. |
| A shared file and `UFFDIO_CONTINUE` | Not built. It is slower, and `fork` would share the pages. |
| Mapping clean pages write-protected, to skip their copy and hash | Not built. It saves the evictor's time and costs the program's, and an unprivileged `read` into such a page fails. |
| **Threads for mapping ahead and for writing** | Kept. A fault had waited behind up to 16 copies of each kind. Letting those threads poll gained nothing on 2, 4 or 20 cores. |
| **A victim takes along its older neighbours** | Kept. Sort went from 0.57 and 0.58 s to 0.49 and 0.54. |
| **Fresh pages are copied, not mapped to the page of zeros** | Kept. The first write to the shared page took a fault and interrupted the evictor: 0.11 s of SQLite's profile. |
| Filling a group of 32 fresh pages at its second fault | Dropped. SciPy evicted 125,000 pages instead of 113,000, and took a third more faults. |
| Fresh pages that are evicted blank shorten the run | Replaced: see below. With a fixed run of up to 512, a heap of forty sizes evicted 320,000 pages, and now 190,000. The first rule weighed a blank page only against a fault, and forgot what it pushes out: 98,000 evictions against 49,000 while importing SciPy. |

Together with [the streams](paging-prefetch.md), SQLite at 25% local went from 0.79-1.73 s to 0.67-0.75 s. On 2 cores it
gained nothing (1.4 s), and on 4, where the daemons poll, it lost: 1.2 s against one run of 0.98.

The agent lets hints run only a little ahead of the last one that was read, and a pager learns of reads long after it has
copied the blocks. Streams stalled, and showed as dozens of 50 µs faults in a row. Reporting a few uses in advance failed,
probably because those were spent on blocks that had not been prefetched. `ff_pass` now moves the hints on and counts nothing.

## Where the time goes

A log of every fault, with its page's state and its wait, gave these. Times are medians of two or three alternating runs at 25% local, on a shared machine.

| seen | tried | outcome |
|---|---|---|
| The evictor was busy for three quarters of SQLite's run, much of it in interrupts. | **One `process_madvise` for a batch** | Kept. SQLite went from 0.58 to 0.54 s, and random sort from 0.34 to 0.31. SciPy gained nothing. Write-protecting still takes a call a run. |
| Large Fourier transforms took 15,000 faults for fresh pages. Any blank eviction cut the one run length to 2, and each run cost a second fault while the filler woke. | **A run for each place, the first 16 pages mapped before the thread wakes, and the next run behind a page left out** | Kept. 1.17 to 0.73 s. The first version matched only the exact next page, and SciPy's ragged fronts took 8,400 faults instead of 2,300. It maps more in vain: SciPy at 50% evicts 20,000 pages, not 16,000. |
| A thread that touches a page in a batch waits 0.3 to 1.4 ms: a tenth of the Python programs' time. | Handing the page back from the evictor's buffer, eight runs at a time | Dropped. 0 to 8% on eight programs, about the noise, for a new way to lose a write. |
| Objects of 2 to 10 KB lie in several pages. | The allocator tells the pager each slab's object size, and a miss reads the whole object | Dropped. The list of blobs took 2.31 s against 2.23. I had taken its 23,000 misses for two an object, but they stayed: the predictor already had the second pages. |
| An interpreter touches 4,400 pages as it ends, twice each, where 3,900 fit. | Nothing | That is about half of the small Python programs' added time, under any policy. |

## Temporary arrays

The worst gap was not in paging. With everything local, a NumPy expression on 2 MB arrays took 1.40 s against 0.19 in a plain run, and long strings 0.99 against 0.19. The C library
uses a freed block again, and here each was dropped, and then mapped page by page. Half of SciPy's fresh pages were such.

| option | verdict |
|---|---|
| Keep freed blocks, as the C library does | Under pressure they would be stored when evicted, and fetched when used again, both for nothing. |
| Tell the pager, which drops them first | Not built. Taking a block back races with its eviction. |
| **Keep only blocks that came and went while less than half of local memory was evicted** | Chosen. 0.21 s for both, and 0.26 and 0.20 at 32 MiB local. Under heavy paging it keeps nothing. |

## Which pages to evict

Reads of mapped pages can't be seen, so the order is first in, first out, with two exceptions. A page that a thread waited
for gets four more turns, and up to sixteen if it keeps coming back. And part of a loop stays, since there the oldest page
is the next one needed. Pages fetched, from single runs:

| loop rule | k-means 25% | k-means 50% | SQLite 50% | sort 25% |
|---|---|---|---|---|
| none | 463,000 | 423,000 | 70,000 | 68,000 |
| spare a page when it first comes back | 377,000 | 235,000 | 56,000 | 84,000 |
| at its third return | 389,000 | 221,000 | 58,000 | 77,000 |
| **and spare fewer when others come back for want of room** | 396,000 | 218,000 | 62,000 | 71,000 |

Sort passes over its data only a few times, so what it spares is mostly dead. Every policy gets these rules.

## Waking the thread

A fault from start to end, in µs, in a loop with the page 40 µs away, less that wait:

| the fault is served | |
|---|---|
| from another core | 29 |
| the same, with a thread of the idle class spinning on the program's core | 17 |
| from the program's own core | 9 |
| **from another core, and that idle thread does the waking** (eae5775) | 8.3 |

The pager can't live on the program's core, since it has work while the program runs. An ordinary thread can't do the waking either: the kernel
would see its core as taken, and move the program. The helper may be starved at any point, so the pager repeats each wake-up 8 µs later.

On 24 cores Perl went from 1.02 to 0.80 s, and the blur from 1.29 to 1.09. SQLite gained nothing. On 2 and 4 cores the helper cost 10 to 30%, even while it
was resting, so it needs six, and rests when it misses its orders. Every policy gets it, so it does nothing for the ratio between them.

A helper that has polled beside a busy program owes it 341 times as long, and its process can't end until it has run once more: 1.4 to 2.4 s, in 14 of 16 tries.
A short time slice, yielding, and reading its own CPU clock to force a switch each still left 0.5 s or more in the worst of four tries. **Moving it off the core** when it rests and when the pager sleeps leaves 5 to 8 ms.

| also tried | outcome |
|---|---|
| **`cluster up` leaves four cores free, not one** | Kept. This was why the pager's threads had lost on 4 cores: they shared with polling daemons. Sort went from 1.41 to 0.95 s on 4, and from 1.26 to 0.54 on 8. |
| **A run of arrivals grows while the filler is busy** | Kept. A scan went from 2.5 to 2.25 µs a page. |
| Two or three fillers | Dropped. The waits moved from the filler to the network. |
| At most 8 runs in a batch of evictions | Dropped. Each wait for the evictor halved, and there were twice as many. |
| **A fresh page that was faulted in gets one more turn** | Kept. Up to 5% fewer evictions. |

## The same output

A Fourier transform printed another digest under `run`, even with nothing evicted. NumPy 1.24 takes two arrays that abut for overlapping, and falls back to a loop
that rounds differently. The C library's objects never abut, so now far ones don't. An object of exactly 4 KB now straddles two pages, as it does there.

## The limit

A scan moves at 2.3 µs a page, or 6 if it writes, with the filler, the evictor and the agent each near their limit. Beyond that the
time is in faults, and in the program's own cold cache: SciPy's thread ran for 0.69 s, against 0.43 s in a plain run.

The tests also pass on Debian's Linux 6.1, under QEMU. Nothing had to change for that.
