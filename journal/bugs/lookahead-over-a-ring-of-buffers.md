# `Lookahead` gave wrong batches over a ring of buffers, with no error

**Found by.** Independent testing of the Python package.

**How it showed.** A loader's thread refilled three buffers in turn, and batches 0 to 11 came as 3 to 11, 9, 10, 11. Over one buffer that was refilled with
equal values, `labels -= 1` gave 0, -1, -2.

**Cause.** A change that was made while the iterator was not running was taken for the program's own.

**No rule is right for all.** Once `Lookahead` has read ahead, a ring looks just like slices of an array in which the program leaves its results. The first needs
copies, and the second needs the arrays themselves. A buffer that is refilled unchanged likewise looks like one that all batches share.

Three rules were run on 252 threaded loaders: rings of 1 to 16 buffers, depths of 1, 2 and 4, and 12 pairs of speeds.

| rule | right | error | wrong in silence | the program's writes to slices and to objects |
|---|---|---|---|---|
| As before | 183 | 0 | 69 | last |
| Always give a copy (bad533b) | 252 | 0 | 0 | **are lost in silence** |
| Raise when in doubt (kept) | 173 | 79 | 0 | last |

Always copying is far simpler, and faster. But `request.answer = ...` or `scores[:] = ...` in the loop is more common than a ring, and has always been allowed.
These were weighed and not built:

| option | why not |
|---|---|
| Give copies, and write the program's changes back | It can damage the loader's next batch, and loses writes that come after the step. |
| Give copies, and raise if one is written | It refuses `labels -= 1` and PyG's `batch.to(device)`. Whether anybody else holds the original can't be known of a dict or of `torch.from_numpy`. |
| Read further ahead at first, until a ring has come round | An iterator that waits for the program's results would hang. |
| Don't read past memory that may come again | That is any generator's, so most loaders would get no hints. |

**Fix.** An array that changed while it waited, outside the iterator, raises, unless the iterator has since handed that same array out untouched. An array that changed during the
program's step is held for a while, and raises if its memory comes again. So does a place in the batches where both sides turn out to write. Where the iterator is known to
write to arrays in turn, the program always gets copies. Holding them for only 4 steps left 6 of the loaders wrong in silence, so it is 64 steps or 64 MiB.

**Test.** `test_a_ring_of_buffers_gives_the_right_batches_or_an_error`, `test_nor_does_it_if_no_refill_was_seen` and `test_nor_if_a_refill_brings_what_the_program_wrote`,
in tests/python/test_lookahead.py. Each fails without the fix.

**Cost.** One more comparison or two: 32 µs for a batch of 4 KB, as before, and 590 µs for 240 at 416 KB. A program that changes its batches in place keeps up to 64 MiB of them,
and one more. Some sound programs now raise, and need `reuses_memory=False`: those that write to overlapping slices, to a short cycle of batches, or to a shared array only in the last steps.

**Left.** The error comes after the first wrong batch, or after up to 7 in those runs. A ring that is longer than what is held raises only at the end of its pass.
`test_a_loader_may_refill_a_buffer_while_the_program_works` is the expected failure.

Only arrays, tensors, buffers and lists of numbers are watched in this way. A thread that puts new members in a ring of dicts or objects, or refills memory that Arrow or pandas wraps, still gives wrong batches
with no error. To raise there would refuse a request that is cancelled while it waits, or a record that comes twice. `test_so_does_a_ring_of_containers` is the expected failure.

**Since then** [`Lookahead` decides by the iterable's type](../lookahead-by-type.md), and doesn't read such a loader ahead.
