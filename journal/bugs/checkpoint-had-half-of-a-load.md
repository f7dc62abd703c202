# A checkpoint had half of a loaded state

**Found by.** Independent testing as a newcomer.

**How it showed.** Beside `fairfetch checkpoint --every`, checkpoints had some rows from before a `load_state_dict` and some from after it.

**Cause.** A load wrote each table in parts, with no step around them. So did a change to a view, an optimizer's load and an average's update.

**Fix.** Each is one step. PyTorch has no hook around a whole model's load, so `Module.load_state_dict` is wrapped. A module also checks all its tables before it writes any.

**Test.** `test_no_snapshot_is_taken_between_the_parts_of_a_write` and `test_no_table_of_a_module_is_loaded_unless_all_fit`.

**Cost.** No snapshot of a table can be taken during its load, so one that begins during a long load times out.
