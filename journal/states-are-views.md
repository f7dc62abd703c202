# A state is a view

**Problem.** `state_dict()` gave a copy of each table, whose writes went to the table. In PyTorch it gives the weights themselves. The difference showed in three ways:

- A state that was taken before a step and saved after it had the new dense layers, the old tables and the old sums of its optimizer.
- `w.copy_(w.clone().mul_(2))` on a kept state undid the training since.
- To catch the like, a state tracked which of its outdated rows had been computed from, and then refused all writes. That [missed clones](bugs/kept-state-computes-from-old-rows.md), and [refused harmless programs](bugs/a-state-that-was-read-refused-a-checkpoint.md).

**Decision.** Every operator first reads the rows that it touches, and then stores those that it has changed. There are no old rows any more, so the tracking is deleted.
This option was [turned down earlier](copies-and-views.md#states), because the manual promised a copy and some libraries need memory to point at. The promise was the mistake, and the tensor still has memory: it is filled when it is used, also by `data_ptr()` and `untyped_storage()`.
An optimizer's sums and count are views of the same kind.

| question | options | outcome |
|---|---|---|
| When to read | In `state_dict()`, and again at each use | The first trial. Saving read each table twice. |
| | **Only at each use** | Kept. Views, `zeros_like` and its kin read nothing. Loading a state into its own table does nothing, since writing it back could undo another trainer's step. |
| Filling the file of a large table | Through its mapping, made writable for the time | Tried. Saving took 281 to 334 ms, and one row 1.3 to 3 ms, since `mprotect` walked all pages. |
| | **By `write`** | Kept. A full disk then raises, where the mapping would crash. A forked process maps a file of its own at the same address. |
| A table that closes | The state keeps the handle open | Not built. `job.close()` would no longer detach, nor delete private regions. |
| | **`close` reads all rows for a state that is still alive** | Kept. If that fails, the state's next use raises. At first every state counted as alive, since a list of frames in `_switches.py` held its own, and so its callers' variables. `close` also collects garbage before it reads a large table, since `torch.distributed.checkpoint` leaves cycles. |
| | The state opens the table again at its next use | Not built. A loop of trials that each replace the table and keep its state would lose all but the last. |
| `numpy()` | An array on the tensor's memory | It would change at the next unrelated operator, and so be neither a view nor a copy. |
| | **A read-only copy** | Kept. No array can follow a table. |

## What reads memory without an operator

`other.data = w` takes a tensor's storage unseen. With a copy that gave the right numbers, but now it would give rows that nobody has read yet, which are zeros.

| option | outcome |
|---|---|
| A wrapper subclass with no storage | Tried. The assignment passes. Six of seven uses of `other` then crashed, and `numpy()` gave garbage. |
| A storage that raises on access | PyTorch 2.14 has a call for that, and 2.10 has none. |
| **A tensor of the meta backend that reports the CPU as its device** | Kept. PyTorch refuses the assignment itself. |

Every method of `Tensor` was then called on a state and on a plain tensor, with five forms of arguments, in and out of inference mode, under 2.10 and 2.14. That, and an existing test, found what the other backend changes:

- A write to `w.conj()` was lost, since PyTorch resolves that mark on a clone, and then runs the first tensor's kernel, which for this backend does nothing. Such views keep the CPU's backend.
- `new` and `new_tensor` go by the backend, and so are passed to the plain tensor.
- In inference mode the check of `.data =` comes to the subclass, which had answered for its plain tensor.
- `torch.tensor([w[0, 0], w[1, 1]])` reads bare memory too, and now raises. `isinstance(w, torch.FloatTensor)` is false.

## A step between the forward and the backward pass

A backward pass read a state that it had saved anew, and so computed with the rows after the step. PyTorch raises there, by the tensor's version.

| option | outcome |
|---|---|
| Compare the rows with the memory when a backward pass reads them | Not built. Any read in between would hide the change, and other trainers' steps would raise, as they don't on PyTorch's shared memory. |
| Raise the version of the tensor that `state_dict()` gave | Not built. Its `detach()` can outlive it. |
| **Raise the version of every live tensor on that table, at each step and load** | Kept. PyTorch then raises its own error. |

A direct write to the table and another process's step raise no version, as writes through NumPy or shared memory don't in PyTorch.

## Cost

The best of seven, in three alternating runs on a busy machine, with 250,000 rows of 64 floats and a cache of a quarter of them, in ms:

| | a copy | a view |
|---|---|---|
| `state_dict()` | 86 to 115 | 0.04 |
| `torch.save(state_dict())` | 129 to 168 | 138 to 160 |
| `w[5].sum()` | 0.07 to 0.13 | 0.11 to 0.13 |
| `w.sum()` | 4 to 9 | 57 to 81 |

A sealed table is read whole only once.

## Tests

tests/python/test_torch_state_views.py runs 64 random programs on the states of a module and its optimizer, beside PyTorch's. All of them differ or raise with the copies, as do 17 of the file's 22 other cases.
