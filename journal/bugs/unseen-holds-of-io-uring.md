# Under `run`, io_uring's read into a registered buffer was lost in three cases

What the fix below left open was ended later, and that fix replaced: see [fence](../fence.md).

**Found by.** Independent testing of `fairfetch run`.

**How it showed.** A fixed read succeeded, and the buffer kept its old bytes.

| when | cause | fix |
|---|---|---|
| As root, the buffer was read-only during paging | Such pages go through the annex, which trusted `VmPin`. With `CAP_IPC_LOCK`, Linux 7.3 leaves that zero. | The annex takes none while the process has a ring. |
| As root, the ring's descriptor was registered and closed, and the buffer grew | Only descriptors were searched for a ring. | So are the mappings. |
| Before Linux 6.8, the user was in 500 groups | Only the first 4 KB of the status were read, and a missing field counted as zero. `FDSize` comes before the groups, but `VmPin` after. | The file is read until the field is found. |

**Test.** `test_a_hold_that_linux_does_not_count_is_kept` and `test_so_is_one_that_it_lists_after_many_groups`, in tests/python/test_same_result.py. All four cases failed before the fix. The old kernel is emulated, by refusing `UFFDIO_MOVE`.

**Cost.** A process with a ring keeps its read-only pages. Each batch of such pages reads the link of each descriptor and the list of mappings, and each growth that copies reads that list. Independent testing timed two scans of 64 MiB of read-only pages with `--local 8M`, one run each on a busy machine:

| the process has | 0.2.1 | now |
|---|---|---|
| nothing else | 0.62 s | 0.72 s |
| 1,000 mappings | 0.67 s | 1.92 s |
| 900 open files | 0.90 s | 6.32 s |
| 10,000 mappings | 1.10 s | 14.97 s |

An answer can't be kept from one batch to the next, since liburing sets a ring up without the C library. Growth was not timed.

**Left.** A ring that lies in the program's own memory and has no descriptor shows nowhere in /proc, and liburing makes its calls without the C library. `buffer_of_hidden_ring` is the expected failure.
To suppose a ring in every process with the capability would keep all of root's read-only and grown pages local.
