# A write through a row that was read changed only a copy

This fix has since been replaced by [read-only copies](../copies-and-views.md).

**Found by.** Independent testing of the Python package.

**How it showed.** `table[3][0] = 5` left the table as it was, where NumPy writes through a view. The error for `table[3, 0] = 5` even advised that form.

**Cause.** Every read gives a new array.

**Fix.** A lookup reads its caller's instructions, once for each code object, and follows the result on Python's stack. If that, or a part or attribute of it, is only assigned to or changed by one of
NumPy's methods, nobody can see the change, and the lookup raises. Every other lookup gives a plain writable array, as before. The advice is mended too.

The rule was compared with the syntax trees of the standard library, NumPy, pandas and PyG, under each Python from 3.9 to 3.14. Of about 31,000 subscripts it chose the same 576 (544 lines before 3.11, which has no columns), and no other.
Its first version missed an index with a condition in it.

These were weighed, and not built:

| option | why not |
|---|---|
| A read-only result | It refuses `table[3] += 1`. A subclass could allow that, but not `row[0] = 5; table[3] = row`, and `torch.from_numpy` would warn of every row. |
| A result that writes through | `row = table[3]; row /= norm`, in programs that work today, would change shared data. |
| A subclass that counts its references when it is assigned to, as pandas does | Every pickle, collator and compiler would meet a foreign type. It misses `table[1:][0][0] = 5`, and Python 3.14 counts otherwise. |
| Store the change in place of raising | That writes the whole row back, over another writer's columns. |

**Test.** `test_a_write_through_a_row_is_stored_or_refused`, which was an expected failure, and the two after it, in tests/python/test_updates.py. The first two fail without the fix.

**Cost.** A cached `table[3]` took 0.62 and 0.86 µs for 0.47 and 0.45, in two runs on a busy machine. Up to 4,096 code objects are kept.

**Caused by the fix.** Independent testing found that `names[i].partition("/")` raised, though a string's method changes nothing. For a table that holds text, that name no longer counts: `test_a_string_may_be_partitioned`.

**Left.** A row that has a name, or is passed to a function such as `numpy.copyto`, is the program's own copy. So is one that compiled code has looked up. A call may keep its argument, so the caller's instructions can't show that the
write is lost, and the options that would are above. `test_a_write_by_way_of_a_call_is_stored_or_refused` is the expected failure.
