# `Lookahead` crashed a program that put slices of a tensor on a queue

**Found by.** Independent testing of the Python package.

**How it showed.** A loader gave the rows of large tensors, and the program put each on a `torch.multiprocessing` queue. It died of `SIGSEGV`.

**Cause.** The queue's thread moves a slice's whole storage to shared memory, and frees the old. `Lookahead` had stopped reading the tensor that it had given out, but still copied and compared the next ones, which lay there too.

**Fix.** Once `Lookahead` has met a tensor, PyTorch's three methods that move a storage take a lock, which it holds while it reads one. A forked child gets a new lock.

| option, not built | why not |
|---|---|
| Take PyTorch's own lock of the storage | A move that has waited for it goes on without it, so the next read would race. |
| Read with the GIL held | Only bytes can be read so, and a copy must keep a tensor's type, strides and gradient. |
| Don't read what shares a storage with a tensor that was given out | That is every buffer that a loader refills. |

**Test.** `test_no_tensor_is_moved_while_lookahead_reads_it`, in tests/python/test_torch.py. It fails without the fix.

**Cost.** In such a process, threads move tensors one at a time, and `Lookahead` waits for a move that is under way.
