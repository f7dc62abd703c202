"""Hints the batches that an iterator is about to give."""

import collections
import contextlib
from typing import Any, Callable, Generic, Iterable, Iterator, Mapping, Protocol, TypeVar, Union

import numpy as np

from ._abi import Error, unsigned
from ._snapshots import Snapshots

Batch = TypeVar("Batch")


class Hintable(Protocol):
    def hint(self, ids: Any) -> None: ...


def _until_failure(source: Iterator[Batch], failures: list[Exception]) -> Iterator[Batch]:
    try:
        for batch in source:  # `yield from` would close the source along with this.
            yield batch
    except Exception as error:
        failures.append(error)


class Lookahead(Generic[Batch]):
    """Gives the same batches, each once the rows of the `depth` batches after it are hinted.

    `targets` is a table, or anything else with `hint`, if each batch is its ids. Otherwise it maps
    each target to where its ids are in a batch: an index, a key or a function.

    It keeps a copy of each batch that waits, and gives that if the iterator has overwritten the
    batch meanwhile. `reuses_memory=False` vouches that it never does, and saves the copying.
    """

    def __init__(
        self,
        batches: Iterable[Batch],
        targets: Union[Hintable, Mapping[Any, Any]],
        depth: int = 2,
        *,
        reuses_memory: bool = True,
    ) -> None:
        self.batches = batches
        self._targets = dict(targets) if isinstance(targets, Mapping) else {targets: lambda b: b}
        self._depth = unsigned("depth", depth, 31)
        is_stored = type(batches) in (list, tuple, np.ndarray)
        self._copies = reuses_memory and not is_stored and self._depth > 0
        for target in self._targets:
            if not hasattr(target, "hint"):
                raise TypeError(f"a {type(target).__name__} takes no hints")

    def __len__(self) -> int:
        return len(self.batches)  # type: ignore[arg-type]

    def __iter__(self) -> Iterator[Batch]:
        source = iter(self.batches)
        keep = Snapshots().keep if self._copies else lambda batch: lambda: batch
        waiting: collections.deque[Callable[[], Batch]] = collections.deque()
        failures: list[Exception] = []
        for batch in _until_failure(source, failures):
            self._hint(batch)
            waiting.append(keep(batch))
            if len(waiting) > self._depth:
                yield waiting.popleft()()
        while waiting:
            yield waiting.popleft()()
        if failures:  # It comes in its turn, after the batches before it.
            raise failures.pop()

    def _hint(self, batch: Any) -> None:
        for target, place in self._targets.items():
            ids = place(batch) if callable(place) else batch[place]
            with contextlib.suppress(IndexError, Error):  # The lookup reports these, if it is made.
                target.hint(ids)
