# An error silently ended an epoch

**Found by.** Independent testing of the loaders.

**How it showed.** After one batch had timed out, the next call said that the pass was over. A pass that was begun before a fork hung in the child, and failed passes kept their batches until the collector ran.

**Cause.** A pass was a generator, which any error ends for good, and which knows nothing of its threads' process. A `Future` kept its error, whose traceback kept the batches.

**Fix.** `Pass` is an iterator. An error in a batch's own turn costs that batch. After one in the work ahead, or in a forked child, it raises RuntimeError from then on. It keeps only the error's text. `Lookahead` had the same fault, and now goes on whenever its source does. Independent testing found that Ctrl-C still ended its pass in silence, so all its generators are wrapped too.

**Test.** tests/python/test_graph_passes.py, `test_a_transform_that_fails_costs_only_its_batch` and `test_a_batch_that_fails_costs_only_itself`.

**Cost.** One more Python call and a `getpid` for each batch.
