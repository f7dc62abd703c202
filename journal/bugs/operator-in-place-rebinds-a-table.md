# `table -= array` left the table alone, and took every later write with it

**Found by.** Independent testing of the clients.

**How it showed.** It raised nothing, and the name was then a local array, so the program read its own changes back. `gather` and `take_async` also gave writable copies for `[:2, ...]`, where NumPy gives a view.

**Cause.** `Table` had no operators in place, so Python called the array's reflected one, which reads the table. `Mapping` had the same gap. `gather` protected only a bare slice.

**Fix.** All thirteen raise `TypeError` for both, as they did with a Python number. To apply them would be a feature, and only addition can be done without losing others' writes. `gather` looks into a tuple.

**Test.** tests/python/test_in_place.py, of which four cases failed before the fix.

**Cost.** None.
