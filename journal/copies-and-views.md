# Copies that passed for views

**Problem.** `table[3]` and `state_dict()["weight"]` are copies, where NumPy and PyTorch give views, so a write to one was lost. Two mechanisms guessed when that happened. One read the caller's
bytecode at every lookup, and missed `np.copyto(table[3], x)`, loops over rows, and `partition` in a record with text. The other kept a digest of each row of each state and compared it at later lookups.
It missed a second change after a load, a change beside a tied module's kept state, and a write of the bytes that the copy already had. Independent testing found each of these, and every repair had bred another.

## Rows

Where NumPy would give a view, the copy is read-only: one row, a slice, iteration and `asarray`. A batch by ids or by mask stays writable, since NumPy copies those too. A record inherits the flag from its array.
The rule asks nothing about the caller, and clears one bit. The price is that `table[3] += 1` raises, which is why [the first fix](bugs/write-through-a-row-is-dropped.md) had turned this option down.

`as_tensor` would have dropped the flag, since PyTorch has none. It could have copied, but `as_tensor(table[3]).zero_()` would then be the same loss again. It gives a tensor that refuses writes.

## States

The choice in this section has been reversed: [a state is now a view](states-are-views.md).

A state's tensor is a subclass whose `__torch_dispatch__` reads from each operator's schema which arguments it writes. A result that shares its memory is of the subclass too. Aliasing is found by comparing storages, because the schemas
of `reshape` and `to` say only that they may give a view.

| choice | outcome |
|---|---|
| Refuse every write | The first trial. It refuses `torch.distributed.checkpoint.load`, which loads in place. |
| A live view, which reads the table at each use | Not built. It is exactly PyTorch's meaning, but the manual promises a copy, and safetensors needs memory to point at. |
| Change the copy, and store all of it | Not built. After training, `w += 1` would undo the training, and it would overwrite other trainers' rows. |
| Apply the operator to the table's present rows | Not built. `w /= w.norm()` would divide the new rows by the old norm, which is neither PyTorch's result nor a copy's. |
| **Apply it if the rows that it touches are current, or if it only overwrites, and store the rows that change** | Kept. It gives PyTorch's result or raises. |

A write also goes to every other living state of the table. Otherwise loading a tied module's state would undo it, and nothing tells that from a program that means to go back. In PyTorch all these are one tensor.
Ties no longer need the caller's frames: `state_dict` gives an existing copy again if the table still has its rows.

Trying about thirty unusual uses, each in a forked child, showed what the subclass alone misses:

- `copy.copy` went by way of the pickle's form, and gave a plain tensor on the same memory. It now gives a view.
- `out=` resized a view of one row to nine numbers, of which only that row's three were stored. `out=` is refused.
- `other.data = state` takes the storage without any operator. PyTorch 2.4 and later can mark a storage so that writes raise, though with a message about fake tensors. With 2.3 such a write ends the process, as below.
- Formatting a number, and an empty array, raised.

By their schemas collectives write nothing, so they are refused by name. A queue moves a tensor's storage to shared memory, which would part it from the copy, so each pickle gets a storage of its own over the same bytes.

## What stays outside

`np.add.at` ignores the read-only flag in NumPy 1.24 and 2.5, and `torch.from_numpy` only warns of it. Through either, a write to `table[3]` changes the copy and raises nothing. That is outside the fault model.
The flag is the one way that Python's libraries have to say "don't write", and code that ignores it also changes `bytes` objects, and crashes on a read-only `np.memmap`. No copy can defend itself short of a protected page for each row,
which is a system call or two on a lookup of 0.6 µs, and would turn the mistake into a crash. A state is large and rare, so its memory is protected: such a write to one ends the process with `SIGSEGV`, and is never lost in silence.

## Cost

The best of seven runs on a busy machine, with a table of 250,000 rows of 64 floats:

| | before | after |
|---|---|---|
| cached `table[3]` | 0.81 µs | 0.64 |
| `state_dict()`, called repeatedly | 56 ms | 27 |
| a lookup of 4,096 ids while a state is kept | 296 µs | 124 |
| `as_tensor(table[3])` | 1.7 µs | 13.7, or 2.7 after `.copy()` |

The package declared PyTorch 1.13, where every lookup already raised `AttributeError`. It now asks for 2.0.

## Tests

With the package of 6823144 these fail: `test_a_write_that_numpy_would_make_through_a_view_is_refused` and `test_a_write_through_a_view_of_a_record_is_refused` in tests/python/test_updates.py, three tests of test_torch_ties.py, and all of
test_torch_state.py but the test of batches and one case of the refusals. `test_no_pointer_changes_a_state` was not run there.

## What testing found

53 writes to rows and 51 to states were compared with what NumPy and PyTorch do to their own arrays.

- A guarded tensor lost PyTorch's lazy marks for conjugation and negation, so `state.conj() + 0` had wrong numbers, and a write through such a view stored wrong ones. `test_a_conjugate_is_read_and_written_as_one` failed before.
- `np.add.at`, `torch.as_tensor` and `torch.from_dlpack` ignore a row's read-only flag, and changed only the copy. `np.require(table, requirements="W")` copies, as it does any read-only array.
- Three writes to a state's raw storage, and `batch_norm` with its rows as running statistics, ended the process with `SIGSEGV`. No operator declares those, so the read-only mapping stops them.
- All the others gave the same rows, or raised.
