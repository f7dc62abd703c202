# Under `run`, each small worker reserved 128 MiB

**Found by.** Independent testing of reads and `fairfetch run`.

**How it showed.** 32 forked workers of 2 MiB each ended with `SIGBUS`, "the cluster is full", on an empty cluster of 1 GiB.

**Cause.** A page lay only at its own offset in a region of 128 MiB. Workers allocate at the same addresses, so each needed a region of its own. So did one process for each lone page that was 128 MiB from the others.

**Fix.** Room is handed out in runs of 512 KiB, which fill one region after another, whichever process and address they are for.

**Test.** `test_workers_take_only_the_room_that_they_use[small_workers]`. Its program ended with `SIGBUS` before the fix.

**Cost.** A run of prefetched pages that are mapped by one call may end at each 512 KiB. It was not timed.

**A wrong guess.** At first neighbouring pages in one region were still taken for neighbouring blocks, so a prefetch mapped another page's bytes. Four tests of `run` caught that at once.

**A test that had counted on the bug.** `test_a_full_cluster_ends_every_process` then failed once, under a sanitizer. Its workers ended as soon as they had written, so the cluster filled only if enough of them overlapped.
They now keep their memory until they are ended, so it always fills, and a worker that is not ended fails the test.
