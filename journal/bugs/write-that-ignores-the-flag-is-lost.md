# A write that ignores the read-only flag changes only a copy

**Outcome.** The fix below has been deleted, and a row's copy is a plain read-only `ndarray` again. The fix harmed programs that never used a table:

- With a kernel in Python for `lift_fresh`, every new tensor already had a Python object, so `class Metres(torch.Tensor)` could not be made from a list in any process that had imported the package.
- The subclass called itself `numpy.ndarray`, where pickle found another class, so joblib could not hash a slice, or any array that `astype` had made of one.

It also never reached `torch.frombuffer` or `np.asarray`. Code that ignores the flag does the same to any read-only array, so the loss is not this package's to prevent.
`test_a_write_to_a_row_ends_as_one_to_a_read_only_numpy_copy_does` makes ten writes through seven kinds of view, and requires the error, the warnings and the result that such an array gives.
`test_torch_bystanders.py` and `test_what_numpy_would_give_as_a_view_is_a_plain_read_only_array` fail with the guard. The rest of this page describes the guard as it was.

**Found by.** Independent testing of tables.

**How it showed.** `np.add.at(table[3], ids, 1)` raised nothing and left the table as it was. So did a change in place after `torch.from_dlpack`, `as_tensor` or `from_numpy`.

**Cause.** A row is a copy that only its flag protected, and those four ignore the flag of any ndarray.

**Fix.** Such a copy is of a subclass, `RowCopy`, which refuses a ufunc's `at` and DLPack while it is read-only. Arithmetic, `copy` and pickles give plain arrays.

`from_numpy`, `as_tensor`, `asarray` and `Tensor` call none of an array's methods, so the first belief was that nothing could reach them. But each passes its result through the operator `lift_fresh`, for which `torch.library` can register a kernel.
Ours looks the tensor's address up among the living copies, and gives a tensor that refuses writes if it is in one. None of PyTorch's functions is replaced.

**Test.** `test_a_write_that_ignores_the_flag_is_stored_or_refused`, and tests/python/test_torch_row_copies.py.

**Cost.** Each ufunc on a read-only row makes a call in Python, and each copy takes an entry in a map. Every `from_numpy` and `torch.tensor` of the process takes 1.2 µs more. On a row it takes about 50 µs, for 1.2, on a busy machine.
Of 116 uses that only read, nine failed at first. Sparse tensors, `unsqueeze_` and its kin, and a collective's inputs were mended. `fullgraph=True`, `torch.export` and DLPack raise, and need a copy.

| other way | outcome |
|---|---|
| A plain tensor whose storage refuses mutable pointers | Tried. It takes 3 µs, but refused 13 of 104 reading uses, `numpy()` and `torch.save` among them. |
| Registering the kernel as soon as `torch.library` exists | Tried. That is too early in PyTorch's import, which then fails. |
| Strides or a byte order that PyTorch rejects | It would refuse every program that only reads a row, and a DataLoader's collation. |
| A plain ndarray in protected pages | The write ends the process. |
| A plain ndarray with a digest that is compared when it is freed | Nothing can raise there, and storing the row would overwrite other writers. |

Only those last two would do without the subclass, which [needs NumPy's name](row-copy-was-not-taken-for-an-ndarray.md).

**What stays.** `torch.frombuffer` passes through no operator. `np.asarray` returns the base class by definition, so `np.add.at` and DLPack are unguarded on its result. `test_so_is_one_to_its_bare_memory` is expected to fail.
Under PyTorch 2.1 a kernel in Python may make no subclass, and under 2.3 it may, so earlier ones only warn.

**Caused by the fix.** Independent testing found that a module made of such a tensor refused `to` and `float`, which assign to `data`, and that `torch.save` wrote all its memory for each view. A read-only tensor now takes other memory, and views are saved with one storage: `test_a_module_that_was_made_of_rows_can_be_converted` and the next.
DDP could not wrap such a module either, so a broadcast, or DDP's own `copy_`, now passes if it changes no byte: `wrap_a_model_that_was_made_of_rows`.
The same testing found that a slice from `job.gather` or `take_async` had never been read-only: `test_a_gathered_slice_is_read_only_too`.
