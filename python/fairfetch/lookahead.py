"""Hints the batches that an iterator is about to give."""

import collections
import contextlib
from typing import Any, Generic, Iterable, Iterator, Mapping, Protocol, TypeVar, Union

import numpy as np

from ._abi import Error, unsigned
from ._waiting import Waiting

Batch = TypeVar("Batch")


class Hintable(Protocol):
    def hint(self, ids: Any) -> None: ...


class _Unwatched(collections.deque[Any]):
    """Like Waiting, for batches that nothing but the program changes."""

    iterating, add = contextlib.nullcontext, collections.deque.append

    def give(self) -> Iterator[Any]:
        yield self.popleft()


class Lookahead(Generic[Batch]):
    """Gives the same batches, each once the rows of the `depth` batches after it are hinted.

    `targets` is a table, or anything else with `hint`, if each batch is its ids. Otherwise it maps
    each target to where its ids are in a batch: an index, a key or a function.

    While the iterator runs, it keeps copies of the batches that wait, and those take the place of
    any part that the iterator overwrites. It raises RuntimeError if it can't tell who overwrote an
    array, as when a loader's thread refills a ring of buffers. `reuses_memory=False` vouches that
    the iterator never does, and saves the copying.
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
        self._copies = reuses_memory and not is_stored
        for target in self._targets:
            if not hasattr(target, "hint"):
                raise TypeError(f"a {type(target).__name__} takes no hints")

    def __len__(self) -> int:
        return len(self.batches)  # type: ignore[arg-type]

    def __iter__(self) -> Iterator[Batch]:
        source = iter(self.batches)
        is_watched = self._copies and self._depth > 0
        waiting: Union[Waiting, _Unwatched] = Waiting() if is_watched else _Unwatched()
        failures: list[Exception] = []  # A variable would make a cycle with the traceback.
        while not failures:
            with waiting.iterating():
                try:
                    batch = next(source)
                except Exception as error:  # It comes in its turn, after the batches before it.
                    failures.append(error)
                else:
                    waiting.add(batch)
                    self._hint(batch)
            while len(waiting) > (0 if failures else self._depth):
                yield from waiting.give()
        if not isinstance(failures[0], StopIteration):
            raise failures.pop()
        failures.clear()

    def _hint(self, batch: Any) -> None:
        for target, place in self._targets.items():
            ids = place(batch) if callable(place) else batch[place]
            with contextlib.suppress(IndexError, Error):  # The lookup reports these, if it is made.
                target.hint(ids)
