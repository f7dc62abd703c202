"""Hints the batches that a loop is about to get.

To run an iterator ahead of its loop is wrong if it refills a batch that it has given, or if its
batches depend on what the loop does. Nothing in a batch shows that, so the iterable's type decides.
"""

import collections
import contextlib
import copy as copying
import functools
import sys
import warnings
from typing import Any, Callable, Generic, Iterable, Iterator, Mapping, Protocol, TypeVar, Union

import numpy as np

from fairfetch._core.abi import Error, unsigned
from fairfetch._lookahead.hint_pauses import HintPauses
from fairfetch._lookahead.passes import Unbroken

Batch = TypeVar("Batch")
Item = TypeVar("Item")

_DICT_VIEWS: tuple[type, ...] = type({}.keys()), type({}.values()), type({}.items())


class Hintable(Protocol):
    def hint(self, ids: Any) -> None: ...


def _iterates_as(batches: object, kind: Any) -> bool:
    return isinstance(batches, kind) and getattr(type(batches), "__iter__") is kind.__iter__


def _container_type(batches: object) -> Any:
    """The type whose methods can look at later batches with no effect on the loop, if one can."""
    kinds = [list, tuple, range, collections.deque, np.ndarray, *_DICT_VIEWS]
    if torch := sys.modules.get("torch"):
        kinds.append(torch.Tensor)
    return next((kind for kind in kinds if _iterates_as(batches, kind)), None)


def _deep_copy(batch: Batch) -> Batch:
    if "torch" not in sys.modules:
        return copying.deepcopy(batch)
    from fairfetch._lookahead.tensor_copies import CloningTensors

    with CloningTensors():
        return copying.deepcopy(batch)


def _raise_or_give(outcome: tuple[Any, list[Exception]]) -> Any:
    if outcome[1]:
        raise outcome[1].pop()
    return outcome[0]


class Lookahead(Generic[Batch]):
    """Gives the same batches, each once the rows of the `depth` batches after it are hinted.

    `targets` is a table, or anything else with `hint`, if each batch is its ids. Otherwise it maps
    each target to where its ids are in a batch: an index, a key or a function. Hints to tables
    and modules pause for as long as the process misses no row without them.

    A list, tuple, array, tensor or the like is looped over as usual, and may change meanwhile. So
    is a DataLoader whose dataset, sampler and collator run none of the program's code. One with
    workers is read ahead. Anything else gets a plain loop and a warning, unless the caller vouches
    that its batches don't depend on what the loop does: with `reuses_memory=False` if it never
    changes a batch that it has given, or else with `copy=True`, which gives deep copies. A loader
    of PyG's that reads writable tables always gets a plain loop.

    A DataLoader runs none of the program's code if it has PyTorch's collator and sampler, over a
    list, tuple, array, tensor or TensorDataset, or a Subset or ConcatDataset of those.
    """

    def __init__(
        self,
        batches: Iterable[Batch],
        targets: Union[Hintable, Mapping[Any, Any]],
        depth: int = 2,
        *,
        reuses_memory: bool = True,
        copy: bool = False,
    ) -> None:
        self.batches = batches
        self._targets = dict(targets) if isinstance(targets, Mapping) else {targets: lambda b: b}
        self._depth, self._copies = unsigned("depth", depth, 31), copy
        self._peeks, self._pauses = False, HintPauses(self._targets, self._depth)
        for target in self._targets:
            if not hasattr(target, "hint"):
                raise TypeError(f"a {type(target).__name__} takes no hints")
        is_vouched_for = copy or not reuses_memory
        if self._depth > 0 and not is_vouched_for and _container_type(batches) is None:
            self._judge(batches)

    def _judge(self, loader: Any) -> None:
        if "torch" in sys.modules:
            from fairfetch._lookahead.data_loaders import (
                is_foreseeable, is_stock, makes_new_tensors,
            )

            # Workers run ahead as it is, but share their tensors' memory.
            if is_stock(loader) and loader.num_workers > 0:
                self._copies = not makes_new_tensors(loader)
                return
            if is_stock(loader) and is_foreseeable(loader):
                self._peeks = True
                return
        self._depth = 0
        warnings.warn(
            f"Lookahead doesn't read ahead in this {type(loader).__name__}. If its batches don't "
            "depend on what the loop does, pass reuses_memory=False, or copy=True if it may "
            "change a batch that it has given",
            stacklevel=3,
        )

    def __len__(self) -> int:
        return len(self.batches)  # type: ignore[arg-type]

    def __iter__(self) -> Iterator[Batch]:
        if self._peeks:
            return self._peek_into(self.batches)
        if (pyg := sys.modules.get("fairfetch.pyg")) and pyg.reads_writable_tables(self.batches):
            return self._copied(self.batches)
        kind = _container_type(self.batches)
        if kind is None:
            return self._read_ahead(self._copied(self.batches))
        return self._copied(Unbroken(self._look_into(kind)))

    def _copied(self, batches: Iterable[Batch]) -> Iterator[Batch]:
        if self._copies:
            return map(_deep_copy, batches)
        return iter(batches)

    def _look_into(self, kind: Any) -> Iterator[Batch]:
        later, hinted = self.batches, 0
        if kind in _DICT_VIEWS:  # They have no index, and can't grow during a loop.
            later, kind = tuple(later), tuple
        for place, batch in enumerate(self.batches):
            while hinted < min(place + self._depth + 1, kind.__len__(later)):
                self._hint(lambda: kind.__getitem__(later, hinted), is_first=hinted == 0)
                hinted += 1
            yield batch

    def _peek_into(self, loader: Any) -> Iterator[Batch]:
        from fairfetch._lookahead.data_loaders import in_step, peek

        batch_of = functools.partial(peek, loader.dataset)
        return in_step(loader, lambda order: self._read_ahead(order, batch_of))

    def _read_ahead(
        self, source: Iterator[Item], batch_of: Callable[[Item], Any] = lambda batch: batch
    ) -> Iterator[Item]:
        """It goes on after an error if the source does, which a generator could not."""
        return map(_raise_or_give, Unbroken(self._outcomes(source, batch_of)))

    def _outcomes(
        self, source: Iterator[Item], batch_of: Callable[[Item], Any]
    ) -> Iterator[tuple[Any, list[Exception]]]:
        waiting: collections.deque[Item] = collections.deque()
        failures: list[Exception] = []  # A variable would make a cycle with the traceback.
        is_first = True
        while True:
            try:
                waiting.append(next(source))
            except Exception as error:  # It comes in its turn, after the batches before it.
                failures.append(error)
            else:
                self._hint(lambda: batch_of(waiting[-1]), is_first)
                is_first = False
            while len(waiting) > (0 if failures else self._depth):
                yield waiting.popleft(), []
            if failures and isinstance(failures[0], StopIteration):
                return failures.clear()
            if failures:
                yield None, failures

    def _hint(self, get_batch: Callable[[], Any], is_first: bool) -> None:
        """The first batch shows a mistake in `targets`. The loop may yet fill or skip any other."""
        if not self._pauses.allows_hint():
            return
        lenient = contextlib.suppress(*(() if is_first else [Exception]))
        with lenient:
            batch = get_batch()
            for target, place in self._targets.items():
                with lenient:
                    ids = place(batch) if callable(place) else batch[place]
                    with contextlib.suppress(IndexError, Error):  # The lookup reports these.
                        target.hint(ids)
