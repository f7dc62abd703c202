# Valgrind and qemu-user hung under `run`

**Found by.** Independent testing of `fairfetch run`.

**How it showed.** A Python script under Valgrind timed out in 2 of 7 runs, and later in 3 of 3. No program under `qemu-x86_64` finished in two minutes.

**Cause.** Each loads the preloaded library into the program that it emulates.

- Valgrind refuses the `userfaultfd` call but lets the device through, so paging began. strace showed the first request dropping the doorbell's page for ever, with no fault between: the read that rings it has no use, and was
  evidently translated away. Keeping that read would not be enough. Valgrind runs one thread at a time, so the evictor can't run during a fault.
- qemu has no userfaultfd, but the library reserved its 1 TiB of addresses before it found that out. qemu keeps a record for each page, and had written 1.2 GB of them to far memory after 35 s.

**Fix.** A program under Valgrind stays local, as one with a sanitizer does. The library opens a userfaultfd before it reserves anything. qemu's own memory, with its program's, still goes far.

**Test.** `test_a_program_under_valgrind_stays_local` and the test after it, in tests/python/test_run.py.

**Cost.** Three more system calls as a program starts. The tests need both tools.
