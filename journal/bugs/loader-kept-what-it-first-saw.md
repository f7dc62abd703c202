# The loader kept the weights, nodes and edges that it first saw

**Found by.** Independent testing of the fixes to training, graphs and conversions.

**How it showed.** A later pass drew by weights that `put_tensor` had replaced, and left appended nodes out. It missed new edges if the last node had none, or if its workers were
persistent. Removing the edges ended a pass of PyG's loader in silence.

**Cause.** Each of those was taken from the stores once, when the loader or its workers were made. Edges with no size were even put in a store of the loader's own. A search for
removed edges raised `StopIteration`.

**Fix.** One function reads the stores, both for a new loader and for each pass. Persistent workers are started again if anything that they have a copy of has changed.

**Test.** Five tests in test_pyg_changes.py, from `test_a_pass_draws_by_weights_that_were_put_since` on.

**Cost.** With persistent workers, each pass first reads through the local edges.
