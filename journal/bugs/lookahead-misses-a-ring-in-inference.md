# `Lookahead` missed the refill of a ring of tensors in inference mode

**Found by.** Independent testing of the Python package.

**How it showed.** A loader's thread refilled three tensors under `torch.inference_mode`. The batches were wrong, and nothing raised, though it did outside that mode.

**Cause.** A tensor that the program has is [watched by PyTorch's count of writes](lookahead-over-a-ring-of-buffers.md), and such a tensor has none.

**Fix.** Such a tensor's values are compared, as an array's are. The first fix read only a sample, with the GIL held, since a queue's thread could free the memory. [A lock](lookahead-crashes-on-queued-slices.md) now prevents that.
To take every such tensor for written was not built: it would hold 64 batches of every inference loop, and refuse any that come twice.

**Test.** `test_a_ring_that_is_refilled_in_inference_gives_the_right_batches_or_an_error`, in tests/python/test_torch.py, fails without the fix. `test_any_tensor_may_come_again_in_inference` guards the sound case.

**Cost.** One more comparison of each such tensor in a step. A program that writes to them is now treated as it is outside inference mode, errors included.
