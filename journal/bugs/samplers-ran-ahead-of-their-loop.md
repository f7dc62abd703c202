# Samplers that can follow the loop ran ahead of it

**Found by.** Independent testing of the loaders.

**How it showed.** `Lookahead` missed changes to a `SubsetRandomSampler`'s list. A program's own sampler raced the model for PyTorch's generator in a `NeighborLoader`, so one seed gave several results.

**Cause.** Any sampler from a module of PyTorch's counted as fixed, and the loaders' thread ran any sampler at all.

**Fix.** Only four of PyTorch's samplers run ahead. One that was given a generator draws its whole order for the first batch. Seeding a new generator for the thread was built first, and independent testing showed that this parted a loader from a `DataLoader` of labels with the same seed. For a `SubsetRandomSampler`, `Lookahead` runs a copy ahead for its hints, and the sampler itself stays in step. Any other sampler runs in the batch's turn.

**Test.** `test_a_loop_may_change_its_samplers_list`, `test_a_sampler_of_the_programs_own_runs_in_the_loops_thread_and_turn` and the one after it.

**Cost.** A `NeighborLoader` with no workers and a sampler of the program's own no longer reads ahead.
