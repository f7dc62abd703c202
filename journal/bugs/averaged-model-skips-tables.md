# `AveragedModel` kept the rows that it first copied

**Found by.** Independent testing of [another fix](embedding-ignores-other-weights.md) to the Python package.

**How it showed.** The averaged model had averaged dense layers and the untrained table, with no error.

**Cause.** `update_parameters` walks parameters and buffers, and a table is neither.

**Fix.** Importing `fairfetch.torch` wraps `update_parameters`. The wrapper pairs the two models' tables, and hands each 16 MiB of rows to PyTorch's own
method as a parameter, so `avg_fn`, `multi_avg_fn` and the count apply unchanged. A table that several modules share is averaged once, and a sealed one is left alone.
Timing it showed that PyTorch's method fails on a model with no parameter at all, so such a model gets a dummy for the call.

| option | why not |
|---|---|
| Refuse a model with a writable table | It would refuse those whose table never changes too, which were right. |
| Act in the module's `named_modules`, if the stack shows the caller | It patches nothing, but writes a table from within a walk that runs twice in each update. |
| Make the table a parameter | Optimizers would allocate state of its size. |

**Test.** `test_an_averaged_model_follows_the_table`, which was an expected failure, and `test_a_table_is_averaged_as_a_parameter_is`, in
tests/python/test_torch_passes.py. Both fail without the fix.

**Cost.** Each update reads both tables and writes one: 1.2 s for 128 MB. An average that a program makes itself from `parameters()` still leaves tables out, as optimizers do.

**Later finds,** by independent testing of the fix. Two equal sealed tables in different regions raised, so their rows are now compared, as `load_state_dict` does: `test_a_sealed_table_is_its_own_average_with_an_equal_one`.
A function that counts its own calls was called for each part of each table too, and one that takes a norm saw only a part. Nothing shows whether a function is of that kind. So any but PyTorch's own now gets whole tables,
as the last parameters of the one real update: `test_an_average_may_count_its_own_calls` and `test_an_average_may_look_at_a_whole_table`, which both failed. That takes memory for the means and for what the function allocates, and files in `$TMPDIR`.
PyTorch's own go on in parts: `test_pytorchs_own_averages_need_no_whole_table`.
