# Threads that moved their own pages lost them

What the fix below left open was ended later, and that fix replaced: see [fence](../fence.md).

**Found by.** Independent testing of `fairfetch run` and mappings.

**How it showed.** Eight threads each grew a read-only mapping with `mremap`, and evicted pages turned to zeros.

**Cause.** Linux reports a move, and only after that has been read, the unmapping of the old place. Another thread's move could land there and be
reported in between, and the late report then forgot the newcomer's pages.

**Fix.** The preloaded library makes every call that unmaps, replaces, moves or drops far pages under the arena's lock
(src/preload/arena_changes.cpp). That covers `syscall`, and plug-ins that look in the C library first. Pages lent to another userfaultfd are exempt,
since whoever serves them may need the lock. For direct calls and mappings, the pager remembers which places a move has vacated, and takes the next
unmapping of just those for the end of that move.

**Test.** The cases `moves_together`, `numbered_moves_together` of tests/python/test_same_result.py. They failed with the programs of c4b46dc.
`direct_moves_together` failed there too. It has since passed 40 runs of 40 on overloaded cores.

**Cost.** Such calls no longer run side by side, and each `munmap` in the arena asks the pager first.

**A late first report.** A direct call can also be overtaken between making its change and queueing its first report. The pager now sees that a move lands on pages that
have not been reported gone, and waits until every report is in (src/mapping/space_order.cpp). If one concerns that place, it goes first. If several do, `run` or the process ends with `SIGBUS` and the cause.
No order can be known then: with the reports S→X, X→Y and X→Z, either Y or Z has the pages from S, and the kernel's state is the same. A second userfaultfd in the program holds a report back, so the tests
need no luck: `overtaken_move` and `test_a_program_ends_if_nobody_can_tell_whose_pages_were_moved`. Before, both read wrong bytes in 3 runs of 3.

**Left.** Linux doesn't report growth, so a move can land where the pager knows of no mapping, and the late report then takes the newcomer's pages. The mover's own `munmap`, followed by its neighbour's
growth, gives the same reports and the same mappings, and needs zeros there. So `direct_moves_together` stays an expected failure that is not strict.
