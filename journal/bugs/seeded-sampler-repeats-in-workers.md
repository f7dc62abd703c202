# A seeded sampler made the same draws in every worker and epoch

**Found by.** Independent testing of graphs and the PyG loader.

**How it showed.** 12 samples of 5 among 1,000 neighbours were 2 distinct ones.

**Cause.** Each worker of each pass gets the same copy of `sampler.rng`.

**Fix.** In a worker, each sample's generator is seeded from both that copy and PyTorch's seed for the worker.

**Test.** `test_the_workers_of_a_seeded_sampler_draw_apart`.

**Cost.** With workers, a run repeats only if `torch.manual_seed` is set too.
