# A paused or killed append showed rows of zeros

**Found by.** Independent testing of the documented limits against the promise of no wrong answers.

**How it showed.** An append of 2 million rows was paused, and another finished. After 15 s a reader got 1.6 to 1.9 million rows of zeros. If the first was killed, they stayed.
A failed append's rows could also be claimed by one that was then killed, and so show the failed one's bytes.

**Cause.** A later append raised the length over earlier claims, and a timer then let readers pass them.

**Fix.** The length rises only over rows that their own append has written, in order. A claim has a term that its writes carry to the servers, so it can be ousted and its rows reused.
An append that was ousted begins again. [The design](../appends.md#who-waits) has the other ways.

**Test.** `tests/python/test_append_faults.py`, and `spec/appends.pml`. They replace two tests that expected the zeros, and expected an append to overtake a paused one.

**Cost.** An append waits for earlier ones, and for 2.1 s if one of those is dead. Readers and snapshots no longer wait for any. Appends of release 0.3 must not run on a table beside newer ones.
