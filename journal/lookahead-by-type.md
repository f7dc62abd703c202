# Lookahead decides by the iterable's type

**The problem.** To hint later batches, `Lookahead` ran any iterator ahead of its loop. It kept a snapshot of each waiting batch, and guessed from what had changed, and when, whether the
loop or the loader had written it. That took 396 lines and a patch to PyTorch's storage class, and [bugs/](bugs) has twelve entries about it. Three programs that are sound as plain loops were still wrong, with no error:

| program | what it got |
|---|---|
| A thread refills three dicts in turn | Later batches in place of earlier ones. |
| The loop keeps its last batch from a ring of three | That batch was overwritten two steps early. |
| A search appends each next frontier to the list that it loops over | It ended early, since the list had been read to its end. |

The third shows that no better watching can work. Nothing is overwritten there: the batches depend on the loop.

**The rule.** No batch is ever examined.

| iterable | what happens | why that is right |
|---|---|---|
| A list, tuple, range, deque, dict view, array or tensor, or a subclass with the same `__iter__` | Its own iterator gives the batches. Later ones are hinted by index, through the base type's methods. | A hint changes no result, so an edit costs one wasted hint. |
| A `DataLoader` with workers and the default collator | Read ahead. | The workers run ahead as it is, and each batch is new. |
| The same with another collator, or none | Read ahead, and each batch is copied as it arrives. | A worker's tensors are shared memory, which it may refill. |
| A `DataLoader` with no workers, the default collator, one of PyTorch's samplers and a dataset that only holds data | Each batch is made in its turn. The sampler's indices run ahead, and their samples are looked at for the hints. | None of the program's code runs early. |
| Anything else | A plain loop and one warning, unless the caller passes `reuses_memory=False` or `copy=True`. | Only the caller knows. |

**Options that lost.** These were reasoned through, and only the chosen rule was built.

| option | why not |
|---|---|
| Read ahead in every loader that has workers or the default collator, with no copies | That was the first plan. An iterable dataset or a custom sampler is a generator in another form, and ends the search early too. A ring of four shared tensors is enough for one worker in a plain loop, and too short at a greater depth. |
| Warn for every custom collator | With workers that is the usual way to make `EmbeddingBag`'s offsets, and one copy makes it safe. |
| Hint a list through a second iterator | One that has reached the end stays there, so a growing list would get no more hints. |
| Plain `copy.deepcopy` for `copy=True` | It copies a tensor's whole storage, so each slice of a large tensor would cost all of it. A `TorchFunctionMode` clones the tensor instead. |
| Raise whenever a batch's ids can't be found | A list may hold placeholders that the loop fills in. Only the first batch raises, which is enough to show a wrong key. |

**Tests.** With the earlier package, these failed in tests/python/test_lookahead.py: `test_a_list_may_grow_during_the_loop`, `test_a_list_may_be_filled_in_and_cut_short` and
`test_any_other_iterable_stays_in_step_with_the_loop`. In test_data_loaders.py, `test_a_loader_may_follow_what_the_loop_does` and `test_a_collator_may_reuse_its_buffer` failed, for want of the warning.
The tests of `copy=True` failed for want of the keyword. The worker's ring passed before too, by the snapshots. The five expected failures went with the code that they described. Speed was not measured again.

## What testing found

The first rule read ahead in every loader with no workers that had the default collator, a stock sampler and an indexed dataset. That was still a guess. A loop that edited its data got the old values for `depth` batches.
A dataset's `__getitem__` is a generator in another form too: its random draws came earlier among the model's, so a seeded run had other results.

Now only the sampler runs ahead, and only over a dataset whose samples can be taken twice with no effect. PyTorch's samplers draw once from the global generator, when the first batch is asked for. They go on drawing from a generator that
they were given, which the loop may share, so such a sampler is copied with its generator's state, and the copy runs ahead.

| option | why not |
|---|---|
| Call any dataset twice, with the random generators saved and restored | Not built. It doubles the cost of loading, and can't restore the dataset's own state or another thread's draws. |
| Warn for every loader with no workers | Not built. The example's `TensorDataset` would need a keyword, though its hints can be exact. |

In two runs on a busy machine, a batch of 500 from a `TensorDataset` took 1.3 and 1.6 ms in a plain loop, and 2.1 and 1.5 with the look, which is one index for all samples. A list's are collated twice: 0.9 and 1.3 ms became 1.6 and 1.7.
A loader with workers is still read ahead, since PyTorch already runs its sampler and dataset ahead of the loop.

All five cases of `test_a_loader_with_no_workers_stays_in_step_with_the_loop` and both of `test_a_dataset_of_the_programs_own_may_follow_the_loop` failed with the first rule.
