# Calls that no filter sees give a mapping other bytes

**Found by.** Review of the [fence](../fence.md#what-stays-outside).

**Outcome.** The first three are fixed, in the third way below: a mapping always has the filter, and sets `no_new_privs` if Linux requires that, as `run` does. Refusing such a mapping instead would have stopped every unprivileged program that follows the guide, where this stops only those that later start `sudo` or `fusermount3`. Where no filter can be had, a mapping is refused. `test_a_mapping_refuses_what_the_pager_cannot_follow` now runs without the privilege, and failed before. The guard through io_uring stays a known issue, with its expected failure. The rest of this page describes the bug as it was.

**How it shows.** Each of these went wrong in 3 runs of 3, on a private mapping of 8 MiB with 2 MiB local, on Linux 7.3.

| call | who | result |
|---|---|---|
| `MADV_GUARD_INSTALL`, then `MADV_GUARD_REMOVE` | a process with no filter | Evicted pages keep their bytes, and should be zeros. |
| `vmsplice`, then a write to the page | the same | The pipe's reader gets the bytes from before the write. |
| `MADV_DOFORK`, then `_Fork` | the same | The child doesn't have the evicted pages' bytes. |
| a guard through `IORING_OP_MADVISE` | any process outside `run` | Evicted pages keep their bytes. |

**Cause.** Linux reports none of them to a userfaultfd, and only a process with `CAP_SYS_ADMIN` or `no_new_privs` may have the filter that refuses them.

**Why there is no fix.** After a guard has come and gone, an evicted page's entry is empty, just as before, so nothing that the pager can read differs between a run that needs zeros and one that needs the bytes.
Linux shows a pipe's reference nowhere, and tells an unprivileged process of no fork. So the calls can only be refused beforehand.

| way | outcome |
|---|---|
| A marker in each evicted page's place | [Built earlier](direct-guard-keeps-old-bytes.md). A guard beside an eviction or a prefetch still gave old bytes. |
| io_uring's restrictions for a task | [Tried earlier](../fence.md#advice-through-io_uring). Linux gave `EINVAL`. |
| The library sets `no_new_privs` | With it the first three are refused: `test_a_mapping_refuses_what_the_pager_cannot_follow`. But every program that maps a region would lose `sudo` and `fusermount3` in all its descendants, for good. |
| The filter refuses io_uring | It breaks right programs, and misses a ring whose kernel thread polls. |

**Test.** `test_a_call_that_no_filter_sees_is_followed_on_a_mapping` has all four, as expected failures.
