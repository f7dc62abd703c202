# A write that ignores the read-only flag changes only a copy (partly open)

**Found by.** Independent testing of tables.

**How it showed.** `np.add.at(table[3], ids, 1)` raised nothing and left the table as it was. So did a change in place after `torch.from_dlpack`, `as_tensor` or `from_numpy`.

**Cause.** A row is a copy that only its flag protected, and those four ignore the flag of any ndarray.

**Fix.** Such a copy is of a subclass, `RowCopy`, which refuses a ufunc's `at` and DLPack while it is read-only. Arithmetic, `copy` and pickles give plain arrays.

**Test.** `test_a_write_that_ignores_the_flag_is_stored_or_refused` and `test_a_write_by_pytorch_to_a_row_is_stored_or_refused`. The second is expected to fail for `from_numpy` and `as_tensor`.

**Cost.** Each ufunc on a read-only row makes a call in Python. A program that only reads a row through DLPack must copy it first.

**Why the rest stays.** `from_numpy` and `as_tensor` read the array's C structure, and call none of its methods. The tensor then writes to that memory with plain stores. So only the memory itself could refuse:

| way | outcome |
|---|---|
| Strides or a byte order that PyTorch rejects | It would refuse every program that only reads a row, and a DataLoader's collation. |
| A protected page for each row | The write ends the process, and each lookup needs system calls. |
| A digest that is compared when the copy is freed | Nothing can raise there, and storing the row would overwrite other writers. |

`np.asarray` returns the base class by definition, so its result is unguarded too.
