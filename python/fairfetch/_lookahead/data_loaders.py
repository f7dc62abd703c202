"""What Lookahead can know of PyTorch's DataLoader, with no effect on the loop that uses it."""

import contextlib
import copy
from typing import Any, Callable, Iterator, Sequence

import numpy as np
import torch
from torch.utils import data

from fairfetch._lookahead.passes import Unbroken

Indices = Sequence[int]

# Only as a pass begins do these read what they were given, or draw from the global generator.
_FIXED_SAMPLERS = (
    data.SequentialSampler, data.RandomSampler, data.WeightedRandomSampler, data.DistributedSampler
)


def is_stock(loader: Any) -> bool:
    methods = "__iter__", "_get_iterator"
    return all(getattr(type(loader), name, 0) is getattr(data.DataLoader, name) for name in methods)


def makes_new_tensors(loader: Any) -> bool:
    return loader.collate_fn is data.default_collate


def _is_plain(dataset: Any) -> bool:
    """Whether taking a sample runs none of the program's code, which might draw or count."""
    if type(dataset) is data.Subset:
        return _is_plain(dataset.dataset)
    if type(dataset) is data.ConcatDataset:
        return all(map(_is_plain, dataset.datasets))
    kinds = data.TensorDataset, torch.Tensor, np.ndarray, np.memmap, list, tuple, range
    return type(dataset) in kinds


def _samples_as(batches: Any, *kinds: Any) -> bool:
    is_batcher = type(batches) is data.BatchSampler
    return is_batcher and any(type(batches.sampler).__iter__ is kind.__iter__ for kind in kinds)


def _generator_of(batches: Any) -> Any:
    return getattr(batches.sampler, "generator", None)


def may_run_in_a_thread(loader: Any) -> bool:
    """Whether nothing that a loop does can change the batches of `drawn_at_once`."""
    if not _samples_as(batches := loader.batch_sampler, *_FIXED_SAMPLERS):
        return False
    return _generator_of(batches) is None or len(batches.sampler) <= len(loader.dataset)


def drawn_at_once(batches: Any) -> Iterator[Indices]:
    """One pass, which uses a generator that the loop may share only for its first batch."""
    yield from batches if _generator_of(batches) is None else list(batches)


def is_foreseeable(loader: Any) -> bool:
    is_stock_sampler = _samples_as(loader.batch_sampler, data.SubsetRandomSampler, *_FIXED_SAMPLERS)
    return is_stock_sampler and makes_new_tensors(loader) and _is_plain(loader.dataset)


def peek(dataset: Any, indices: Indices) -> Any:
    """The batch that the loader would make now. One index for all samples is much faster."""
    if type(dataset) is data.Subset:
        return peek(dataset.dataset, [dataset.indices[each] for each in indices])
    if type(dataset) in (data.TensorDataset, torch.Tensor):
        return dataset[torch.from_numpy(np.array(indices, np.int64))]
    return data.default_collate([dataset[each] for each in indices])


def _order(batches: Any, ahead: Callable[[Iterator[Indices]], Iterator[Indices]]) -> Iterator[Any]:
    """Where the loop may share the sampler's generator or change its list, a copy runs ahead."""
    given = _generator_of(batches)
    if given is None and _samples_as(batches, *_FIXED_SAMPLERS):
        yield from ahead(iter(batches))
        return
    given = given or torch.default_generator
    twin = copy.copy(batches)
    twin.sampler = copy.copy(batches.sampler)
    twin.sampler.generator = torch.Generator(given.device).set_state(given.get_state())

    def guesses() -> Iterator[Indices]:
        with contextlib.suppress(IndexError):  # The list may be long enough again in its turn.
            yield from twin

    hinting = ahead(guesses())
    for indices in batches:
        next(hinting, None)
        yield indices


def in_step(loader: Any, ahead: Callable[[Iterator[Indices]], Iterator[Indices]]) -> Iterator[Any]:
    """A pass that makes each batch in its turn. Only the samples' indices go through `ahead`."""
    twin = copy.copy(loader)
    vars(twin)["batch_sampler"] = Unbroken(_order(loader.batch_sampler, ahead))
    return iter(twin)
