# The loader sampled from old copies of edges and weights

**Found by.** Independent testing of graphs and the PyG loader.

**How it showed.** After two "csc" tables were rewritten, a batch had an edge that the graph never had. With "coo" edges, a second epoch drew only edges whose present weight was 0.

**Cause.** The kernels required every target to be a vertex, so with more sources than destinations the store padded a local copy of the starts, and kept it beside the live sources.
Sorted copies of edges, and weights in their order, were made once and never checked.

**Fix.** The kernels have a bound of their own for targets, so typed "csc" edges are never copied. Every other copy is a summary, which is made again if its originals' digest has changed.
Writable tables are checked for each sample, and local arrays for each pass.

A padded view of the starts, read through a Python callback, was weighed. It would have run on one thread, under the GIL. Checking local arrays for each sample would cost 1 ms for each 4 MB, or 0.4 s a batch
for 100M edges, for a change in mid-pass that PyG's own loader doesn't see either. A batch is still sampled up to two batches before its turn.

**Test.** `test_a_pass_has_the_present_edges`, `test_a_pass_draws_by_the_present_weights` and `test_each_sample_has_the_edges_that_were_appended`.

**Cost.** "coo" or "csr" edges with a writable table among their arrays are read through for each sample. Local ones are read through once for each pass. Not timed.
