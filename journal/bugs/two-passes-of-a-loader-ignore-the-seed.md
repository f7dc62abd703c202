# Two passes over a loader ignored the seed

**Found by.** Independent testing of the Python package.

**How it showed.** `zip(loader, loader)` gave 8 different results in 8 runs with one seed.

**Cause.** Each pass put its generator in the sampler that they share, so both threads drew from the later one.

**Fix.** Each pass samples in a context of its own, which holds its generator. The sampler keeps none.

**Test.** `test_passes_side_by_side_follow_the_seed`, in tests/python/test_pyg.py. It fails with the package of c4b46dc.

**Cost.** None.
