# A distributed checkpoint of a sealed table didn't load

**Found by.** Independent testing of the clients.

**How it showed.** `torch.distributed.checkpoint.load` raised, though the rows were equal.

**Cause.** It loads in place, and a sealed table's state refused every write.

**Fix.** It refuses only a write that changes a row, and undoes that in the copy.

**Test.** `test_a_distributed_checkpoint_is_compared_with_a_sealed_table`.

**Cost.** None.
