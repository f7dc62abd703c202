# Copies of a table missed an append that had returned

**Found by.** Independent testing of the fix for [rows that were called out of range](growth-is-used-before-all-know-it.md).

**How it showed.** One node's news was late, and a growth waited for it. Another node had heard, and appended into the new room. On the late node, `fairfetch get` then wrote a file without those rows, and ended with 0.
A snapshot and a private copy were shorter than their headers said.

**Cause.** Only calls that name an offset asked a controller. These three took the size from `ff_refresh`, which covers only growths whose calls have returned.

**Fix.** They ask a controller, which each of them needs anyway. A snapshot asks about 128 regions in a call. `len(table)` now finds the size with a hint, and so no longer reads the last row's block.

**Test.** tests/python/test_late_news.py. `File` and the mount had [the same bug](a-file-ends-before-a-growth-in-use.md).

**Cost.** One call to a controller for each such copy of a shared region. A snapshot's writers wait for it too, though never beyond their round.
