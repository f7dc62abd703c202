"""What Lookahead can know of PyTorch's DataLoader, with no effect on the loop that uses it."""

import copy
from typing import Any, Callable, Iterator, Sequence

import numpy as np
import torch
from torch.utils import data

Indices = Sequence[int]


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


def is_foreseeable(loader: Any) -> bool:
    if type(loader.batch_sampler) is not data.BatchSampler:
        return False
    sampler = type(loader.batch_sampler.sampler)
    is_stock_sampler = sampler.__module__.startswith("torch.") and sampler is not data.BatchSampler
    return is_stock_sampler and makes_new_tensors(loader) and _is_plain(loader.dataset)


def peek(dataset: Any, indices: Indices) -> Any:
    """The batch that the loader would make now. One index for all samples is much faster."""
    if type(dataset) is data.Subset:
        return peek(dataset.dataset, [dataset.indices[each] for each in indices])
    if type(dataset) in (data.TensorDataset, torch.Tensor):
        return dataset[torch.from_numpy(np.array(indices, np.int64))]
    return data.default_collate([dataset[each] for each in indices])


def _order(batches: Any, ahead: Callable[[Iterator[Indices]], Iterator[Indices]]) -> Iterator[Any]:
    """A sampler draws only once from the global generator, but may go on drawing from one that it
    was given. The loop may share that, so then it is a copy that runs ahead.
    """
    given = getattr(batches.sampler, "generator", None)
    if given is None:
        yield from ahead(iter(batches))
        return
    twin = copy.copy(batches)
    twin.sampler = copy.copy(batches.sampler)
    twin.sampler.generator = torch.Generator(given.device).set_state(given.get_state())
    yield from (indices for indices, _ in zip(batches, ahead(iter(twin))))


def in_step(loader: Any, ahead: Callable[[Iterator[Indices]], Iterator[Indices]]) -> Iterator[Any]:
    """A pass that makes each batch in its turn. Only the samples' indices go through `ahead`."""
    twin = copy.copy(loader)
    vars(twin)["batch_sampler"] = _order(loader.batch_sampler, ahead)
    return iter(twin)
