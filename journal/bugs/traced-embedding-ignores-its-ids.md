# A traced `Embedding` ignored its ids

**Found by.** Independent testing of the clients and connectors.

**How it showed.** After `torch.jit.trace`, ids 40 to 42 gave the example's rows 1 to 3.

**Cause.** Lookups go through NumPy, so the trace recorded their results as constants.

**Fix.** A lookup refuses to be traced. Three leads of the same testing were real too, and are mended: assigning `module.table` left reads on the old
table, `requires_grad_(False)` didn't stop the steps, and `FeatureStore` cut a local parameter off from its gradient. A parent's `requires_grad_`
reaches only parameters, so it still passes these modules by.

**Test.** The last three tests of tests/python/test_torch_passes.py, and `test_a_local_feature_may_be_learned` in test_pyg.py. All fail with the
package of c4b46dc.

**Cost.** None.
