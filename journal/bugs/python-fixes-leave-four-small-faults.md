# Four small faults around the fixes to the Python package

**Found by** independent testing of those fixes.

**How it showed.** Each repeats always.

1. While an earlier `state_dict` of a tied module is kept, loading two new ones undoes a change to one.
2. A second change to a state that has been changed and loaded neither reaches the table nor raises.
3. `table[0]["v"].partition(0)` is dropped if the record has a field of text.
4. A subclass of `File` with `__eq__` raises `TypeError`. This one is new in 2a1aced.

**Cause.** In turn: the new state ties to the kept one (`_given_copies.py`); `note_loaded` ends the watch for good; `_lost_writes.py` lets `partition` pass for any type with text; `file.py` hashes each file.

**Fix.** The first three went with the code that caused them: see [copies and views](../copies-and-views.md).
