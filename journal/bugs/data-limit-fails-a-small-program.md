# Under `run`, a limit on data failed a program that needed little

**Found by.** Independent testing of `fairfetch run`.

**How it showed.** With `ulimit -d` at 200 MB, a program that needed 12 MB got null from `malloc`, and `bash` aborted under 20 MB.

**Cause.** The limit counts every page that could be written, and each of 161 sizes of object opened a slab of 4 MiB.

**Fix.** While there is such a limit, a slab's unused end is inaccessible, and opens as objects are taken. Setting a limit closes the ends that are open.
Leaving far memory, as for `ulimit -v`, would have made everything local under a scheduler's generous limit.

**Test.** The case `limits` of tests/python/test_run.py.

**Cost.** Under a limit, a system call for each new page or larger object. The paging's own stack and freed far memory still count.
