# Checkpointed lookups were recomputed from rows that had changed

**Found by.** Independent testing of the Python package.

**How it showed.** Two checkpointed towers shared an `Embedding`. One pass left 85 of 500 rows unlike PyTorch's, and a dense layer's gradient 1.8%
off.

**Cause.** The first hook updated the table in the middle of the pass.

**Fix.** [One step at the end of the pass](adagrad-steps-once-for-each-lookup.md). A reentrant checkpoint nests a pass of its own, whose callbacks run
when the inner one ends. But it first runs the model forward within the outer pass, so a lookup that finds itself within a pass marks that as its
thread's, and nested ones join it.

**Test.** `test_lookups_of_one_pass_make_one_step`, with plain, reentrant and doubly nested checkpoints. It fails with the package of c4b46dc.

**Cost.** None beyond the other fix's.

Another way was to hook the outer pass's current node from the inner callback. It was not built: it relies on PyTorch calling a hook that was added while its node ran, and would lose the step silently where it doesn't. A nested pass that recomputes no lookup still counts as a pass of its own.
