# Under `run`, the child of a program with many fork handlers read zeros

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** With 48 or more handlers, a child sometimes ran none, and read zeros for all evicted pages.

**Cause.** The C library then moves its list of handlers to `malloc`, and so to far memory. If that page was evicted just before the fork, the child found no handler there, and never reached the pager.

**Fix.** What is allocated while a handler is added comes from the next allocator, which is local unless the program has its own. Then the list is brought back for each fork. If that allocator is in the program's
own file the list can't be found, so the child gets every page. Plug-ins that look in the C library first lead here too.

**Test.** The case `many_fork_handlers`, in tests/python/test_same_result.py and with three allocators in test_run.py. With the C library's allocator it failed every time before the fix.

**Cost.** One look at a thread-local flag in `malloc`.

**Not chosen.** Keeping the page local takes the arena's lock under the C library's lock of the list, and a fork takes them the other way round.
