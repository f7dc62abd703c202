# Under `run`, a mapping whose hole was filled again couldn't be remapped

**Found by.** Independent testing of `fairfetch run`.

**How it showed.** `mremap` gave `EFAULT` after part of a far mapping had been unmapped and mapped again.

**Cause.** In a plain run Linux merges the parts. Under `run` the new part is local, and they stay apart.

**Fix.** After `EFAULT`, the library looks whether the parts are adjacent, anonymous, and alike in protection, locks and wiping. If so it grows the last,
or moves each (src/preload/split_mappings.cpp). Plain pages are copied to new far memory, as if they had all been far. Making each refill far instead
would have missed those by `syscall` or by the program's own instruction.

**Test.** The cases `refilled_remaps` and `numbered_refilled_remaps` of tests/python/test_same_result.py. They failed before the fix.

**Cost.** None for calls that worked. Parts that differ only in other advice are now remapped, where a plain run gives `EFAULT`.
