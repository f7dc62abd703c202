# Evicted pages keep their bytes behind a direct guard

What the fix below left open was ended later, and that fix replaced: see [fence](../fence.md).

**Found by.** Review of the code.

**How it showed.** After `MADV_GUARD_INSTALL` and `MADV_GUARD_REMOVE`, evicted pages had their old bytes, and not zeros.

**Cause.** The calls change only page tables, where an evicted page has nothing, and send no report.

**Fix.** Under `run`, the library drops the pages first in `madvise`, `syscall` and `process_madvise`. It had missed the last. For a direct call, or any on a mapping, there is none.

**Test.** `numbered_guards` and `guards_by_process` in tests/python/test_same_result.py. The second failed before its fix. `direct_guards` is an expected failure.

**Cost.** None.

| tried | result |
|---|---|
| A marker of write protection in each evicted page's place, which a guard erases. Built as a program of its own, on Linux 7.3. | It tells a guard that comes while nothing else happens. A guard between the move and the marking, or between the look and a prefetch's fill, still gave old bytes. It takes 0.75 µs for each run of pages, and 0.84 µs for each look. |
| A seccomp filter that refuses the direct call (18b872c, reverted) | It is refused, as by an older kernel. Without `CAP_SYS_ADMIN` nothing changes, since `no_new_privs` would break set-uid descendants. With it, a program that enters strict seccomp mode, which works today, failed. So would one that insists on guards for untouched pages, which is what they are for. |

No marker can be exact. Every call that takes a page leaves an empty entry, a guard's coming and going leaves the same, and no fill can be made to depend on a marker. A seccomp listener would be exact, but has the
filter's faults, and a process can have only one.
