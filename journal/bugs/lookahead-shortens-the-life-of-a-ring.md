# `Lookahead` lets a ring's loader overwrite an earlier batch too soon

**Found by.** Independent testing of the Python package.

**How it shows.** A loader has three buffers, and the program compares each batch with the one before. With a depth of 2 that one already holds a later batch, and nothing raises.

**Cause.** The loader runs `depth` batches early, and only batches that wait are kept from it.

**Why it is open.** When the first batch is given out, no buffer has been refilled. The ring then looks just like slices of the program's own array, whose writes must last, so the batch can't be a copy.
What remains is to act at the refill. These were reasoned, and not built:

| option | why not |
|---|---|
| Give copies from the first refill on | The batches before it stay wrong, and it hides that from most tests of the program. |
| Raise if the refilled batch is still referred to | The loop's variable always refers to it, and so does the loader. Every sound ring would be refused. |
| Write the old bytes back, and the new ones again in their turn | That writes to a loader's memory, which its threads or processes may be reading. |

**Test.** `test_a_batch_of_a_ring_lasts_as_long_as_in_a_plain_loop`, in tests/python/test_lookahead.py, is an expected failure.

**Since then** [`Lookahead` decides by the iterable's type](../lookahead-by-type.md), and doesn't read such a loader ahead.
