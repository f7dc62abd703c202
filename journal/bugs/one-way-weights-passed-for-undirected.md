# A graph with other weights on the way back passed for undirected

**Found by.** Independent testing of the loaders.

**How it showed.** With weights of 0 and 2, one small graph in six was accepted, and each edge was drawn by its reverse's weight.

**Cause.** The checksum added a weight's bits and then multiplied, which carries only upwards. Round weights differ only in their top bits, so 12 bits decided.

**Fix.** Each step first folds the top half down, and the weight is added between two whole mixings. The header's byte is now 2 for weights that were checked so. A weighted graph that has 1, as earlier releases wrote, is read through when a loader first asks.

**Test.** `test_weights_that_differ_on_the_way_back_never_pass_for_undirected`, for new graphs and old ones.

**Cost.** See [the costs](../cost-of-the-fixes-in-0.9.0.md) for a build's time.
