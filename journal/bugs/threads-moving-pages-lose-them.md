# Threads that moved their own pages lost them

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

**Left.** A direct call can still be overtaken between making its change and queueing its first report. Telling that from a move followed by the
mover's own `munmap` needs to know which places are watched, and Linux doesn't report growth. So the direct case is marked as an expected failure that
is not strict.
