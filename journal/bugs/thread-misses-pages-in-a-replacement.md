# A thread read zeros, or lost a write, during another's direct `MAP_FIXED`

What the fix below left open was ended later, and that fix replaced: see [fence](../fence.md).

**Found by.** Review of the code.

**How it showed.** On read-only pages, or any before Linux 6.8, the evictor took ordinary memory that the program had just put in their place, and gave it back a moment later. A thread that
came in between read zeros, what it wrote was lost, and the program went on.

**Cause.** Only `mremap` can take such pages, and it goes by address.

**Fix.** Before it gives them back, the evictor watches the gap, so that later threads wait, and looks which pages have been touched there. If the page that it took was untouched or zeros,
the new one is right, and stays. If not, the process ends with `SIGBUS` and the cause.

**Test.** `test_a_program_ends_if_it_has_missed_a_page` and `test_it_goes_on_if_that_page_was_untouched`, in tests/python/test_same_result.py. Before the fix they printed 1 for 2, and 0 for 1.
The first failed once in CI under load, since its program printed within the gap below. It now prints only after further evictions, by which the evictor has made its look.
Both tests also keep the form that prints at once, as expected failures. In 60 runs on a busy machine `prints_beside_replacement` printed the wrong sum once before it ended, and `prints_beside_fresh_replacement` never did.

**Cost.** None unless it happens.

**Left.** The thread runs on with its zeros for the few system calls until that look: `reads_beside_replacement` is an expected failure. No call can close that gap. The program's call makes its change
before it waits for the pager, so it can't be held back. Of the calls that take or drop private pages, only `UFFDIO_MOVE` fails once a change is unread, and it needs Linux 6.8 and writable pages.
`mprotect` goes by address too. [same-result](../same-result.md#evicting-without-uffdio_move) has the other options. Never evicting such pages would end the cap for every read-only table, and for all memory on those kernels.
