# Refusing what the pager can't follow

**Problem.** Six known issues gave wrong bytes under `run` or in a mapping: direct guards, splices and moves, a direct fork beside a `fork` in a container, a hidden io_uring,
zeros during a replacement, and a bare child after `MADV_DOFORK`. Each had been narrowed by a guess. The evictor took read-only pages by `mremap` and put them back if they turned out
to be someone else's. It searched `/proc` for signs of a device's hold. The pager sorted Linux's reports of moves into the order that it thought likely. All six expected failures stayed.

## The rules

| rule | what it replaced |
|---|---|
| A writable page leaves only by `UFFDIO_MOVE`. Whatever that refuses stays. | The annex, the search for holds, and three states of a slot |
| A watched page never moves. Before the library's `mremap` moves a mapping, its pages are brought back and no longer watched. | The order of reports, the pages owed at a new address, the growth of locked mappings, and copying in place of a move |
| A seccomp filter refuses the direct calls that Linux doesn't report, and every direct `mremap`. | Nothing: these were open |
| Where forks aren't reported, a process with threads brings every page back before it forks. | Holding other threads' calls back, and ending a child that was in doubt |

## Options

| option | verdict |
|---|---|
| Keep `run` before Linux 6.8, behind a stricter filter | It would have to refuse io_uring, RDMA, `MAP_FIXED` and direct I/O on descriptors that are open already. A filter can't see the last. So `run` and private mappings refuse to start. Sealed mappings only drop pages, and still work. |
| Let the library move far pages, and give them back when they are touched, as before | The pages then lie outside the filter's addresses, where a direct guard gives old bytes: `moved_and_changed_unseen`. Bringing them back costs local memory at the move, not at the touch. |
| libseccomp | Not tried. It compares an argument only with a constant, and the filter adds a start to a length. It would also be loaded into every program that has a mapping. |
| Know the library's calls by their address | Not tried. The filter outlasts an exec, and the library's address doesn't. |
| **A mark in the sixth argument** | Chosen. A few lines of assembly clear the register afterwards, since a call with three arguments would inherit it. `run` and mappings have different marks, or the preloaded `madvise` would carry `MADV_DOFORK` past a mapping's filter. |
| One filter for all three zones | Refusing `MAP_FIXED` is needed only for sealed pages, and would hit runtimes that reserve at random addresses below 2^46. So sealed mappings have a zone above that, and a filter of their own. |
| Stop turning `O_DIRECT` into ordinary I/O | Planned, and not done. `UFFDIO_MOVE` refuses only pinned pages, and the NFS client's source takes them by `iov_iter_get_pages_alloc2`, which doesn't pin. It was read, not run. |

The filter allows every call of the i386 and aarch32 ABIs, whose addresses can't reach a zone, and treats x32 calls and tagged addresses as plain ones. The test makes an x32 call and a tagged one.
My first assembly read its arguments from an array. ThreadSanitizer put a call before each load, which changed the registers, and `forked_children` failed there.
For aarch64 the file was only compiled, and its assembly read.

## Cost

On a busy host of 32 cores, a filtered process takes about 35 ns more for any system call (`getppid`: 155 to 190 ns), and 65 ns more for an `madvise` that runs all the rules. Medians of five, before and after, with a quarter local:
`sort` 0.67 and 0.71 s, SQLite 0.88 and 0.94 s. The ranges overlap, and these include the [pager's end](detached-pager.md).

## A change that overtakes a fork

Linux reports a fork after it has copied the memory, so another thread's later drop can be reported first, and the child then read zeros. Ten runs of a stress test on one core never showed it. A second userfaultfd
that holds the fork's report back shows it every time. The pager's own second userfaultfd, which hears only of forks, gives `EAGAIN` from the copy on. So the pager reads one report at a time, and asks that first.
An unmapping is reported after it is made, so for that it asks the child's userfaultfd whether the page is still watched.

At first this was done only during the library's `fork`, since the answer doesn't say which fork has begun, or whether one has just ended. For direct forks:

| option | verdict |
|---|---|
| Ask only after a change has been read, which costs a fault nothing | Reading lets the caller go on, so it may have forked since. |
| Ask once, read many reports, and end the job in doubt | A pager that loses its core between the two is in doubt, so a loaded host would end right programs. Not built. |
| Mark evicted pages in the kernel's page table, by write protection, and let Linux copy and drop the marks | Every fetch would have to read `/proc/PID/pagemap`, and a page has no mark just after its move. Not built. |
| **Stamps** | Chosen. If a fork may be unreported, the pager starts to watch one unused page before it reads a report, and keeps what that change takes away. Each child shows by its own userfaultfd which stamps it has inherited, so any number of forks may overlap. |

It rests on knowing that a change was already waiting when the pager asked, and Linux says only that *something* waits. If that was a fault, and a signal withdraws it, and a whole fork's copy and then a drop all come
before the pager's next system call, the drop has no known order, and [the pager ends the job](bugs/drop-takes-a-faults-place.md).
That a change waits is proved by [asking once more than the process has threads](bugs/fault-passes-for-a-drop.md).

### Making every drop wait instead

If the stamp is made *after* the read, and no drop returns until then, the pager needs no proof and never ends a job. The library's drops can wait so. A drop by the program's own instruction must first be caught.
Real programs make those: Go 1.26 with cgo made about 100 in a short run beside jemalloc, mimalloc or tcmalloc, where its heap goes far. NumPy, Java and Node made none.

| way to catch it | verdict |
|---|---|
| Refuse it with `EINVAL`, as for guards | A program that ignores the error would keep old bytes, every time. |
| Trap it, and make the call in a handler for `SIGSYS` | Built in 9810fddb, and taken back. A thread that blocked or ignored the signal was killed, and so was a descendant without the library that had local memory at a far address. A program that set its own handler by `sysv_signal`, which is `signal` in strict ISO C, **kept the old bytes**. All four failed every time, and all had worked before. |
| Trap it, and replace every function that blocks or handles that signal | Not built. A program that drops pages by its own instruction is the likeliest to set its mask and handlers so too, and a filter can't read those arguments. |
| Have the pager admit it, by seccomp's notifications | Not built. A signal can end that wait with `EINTR`, which leaves old bytes too. And a chain of filters has one listener at most. |

So each way harms a right program every time, where the stamp before the read ends one only in a race of a few microseconds, and says so. That is the lesser harm, and it gives no wrong byte.
The trap was cheaper, at 13 to 79 µs for a drop with any number of threads. `test_a_direct_drop_needs_no_signal` and `test_a_descendant_without_the_library_may_drop_pages_at_any_address` keep its four cases.

## Advice through io_uring

`IORING_OP_MADVISE` passes no seccomp filter, so a guard that was installed through a ring kept old bytes.

| option | verdict |
|---|---|
| io_uring's own filters or restrictions for a task | Linux 7.3 here gave `EINVAL` for both, and older kernels have neither. |
| Refuse io_uring | It ends the gap, and breaks every program that has no fallback. |
| Make a process with a ring local | Some releases of libuv set up a ring in every process. |
| **Restrict each ring as it is set up** | Chosen. The filter refuses a direct `io_uring_setup`. The library makes the ring disabled, allows everything but that operation, and enables it. |

liburing makes its system calls directly, and clears no register that could carry the mark. So the library replaces its three functions that set up a ring, and hands them the parameters at an odd address, which the filter lets pass.

## What stays outside

A library call can install a filter only with `CAP_SYS_ADMIN` or `no_new_privs`, and setting the latter would silently take `sudo` from the program and all its descendants, for good. Linux offers no other way to hear of a guard,
a splice or advice about forks. So an unprivileged program must not make those calls on a mapping, or must set `no_new_privs` first. A move is reported, so that ends the process with the cause.

A mapping has no preloaded library, so its filter could only refuse io_uring to the whole process, and not even the rings that are open already. So a program must not give a mapping such advice through a ring either.

## Tests

These failed against the release before, and pass now: `refusals` under `run` and on both kinds of mapping, `bare_child_after_advice`, `moved_and_changed_unseen`, `buffer_of_hidden_ring`, `writes_beside_replacement`,
`unreported_forks_of_both_kinds`, `fork_waits_for_a_drop`, `secret_locked_growth`, and the refusals of an old kernel. So did `fork_waits_for_a_wipe`, which is new: a direct `MADV_WIPEONFORK` that came after the library had read
the list of mappings left the child old bytes. The child now reads that list itself if its parent had threads. `drop_overtakes_a_fork` failed until its own fix.

My first new form of `reads_beside_replacement` mapped a file over the pages, and passed on the old code too, since a file's pages are found again. It now also tries the direct move that the old form made.

## What testing found

The two gaps above were closed after the rest. These failed before that: `drop_overtakes_a_direct_fork`, `replacement_overtakes_a_direct_fork`, `drop_between_two_forks`, and the guard through each of three kinds of ring.
`direct_forks_beside_dropping` passed before too, since only a held fork shows the race. Reading in order adds two `pselect` and one `ioctl` to a fault where forks are reported: 1.4 µs of CPU time, measured alone on a busy host.
In a whole program that host's noise hid it.

- **A test that raced with nothing.** The new `reads_beside_replacement` failed in 0 of 16 runs against the release before, and the old one in 15. Its filter held every `mremap`, so the program's own waited behind the evictor's.
  With only the evictor's held, it fails in 14 of 16 there, and in none of 16 now. `changes_at_eviction` had the same filter.
- **A fork past the limit on data** aborted the program, since the library's own memory counted against that limit. That memory is now mapped as a stack when it must be, and a child that could have no evictor stays local. `limits` failed before.
- **No program built with ThreadSanitizer could start** below a process that had mapped a sealed region. It reserves tens of TiB with `MAP_FIXED`, across the sealed zone, and the inherited filter refused that.
  It showed when all of `mapping_tests` ran in one process. The filter now goes by where such a range begins. `sealed_refusals` failed before.
- **Seven programs under load.** In each, three threads wrote, read and dropped pages against a record, under a stream of signals, while up to three more forked, directly or not, and each child checked every page. Meanwhile two servers,
  the agent and the controller were killed, and a server and the agent paused. None of 283,000 operations and 1,120 children was wrong, and no region was left.
- **Real programs.** NumPy with threads and a pool, Node with and without io_uring, Java, Rust, Go, SQLite and a pipeline printed the same under `run`, under two of them, as a container's first process and without `CAP_SYS_PTRACE`.
  Four of those 32 runs first found the cluster full, said so, and passed alone. Rings that poll, have one issuer, start disabled or have no descriptor work as in a plain run.
