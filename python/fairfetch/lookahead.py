"""Hints the batches that an iterator is about to give."""

import collections
import contextlib
from typing import Any, Generic, Iterable, Iterator, Mapping, Optional, Protocol, TypeVar, Union

import numpy as np

from ._abi import Error, unsigned
from ._snapshots import Place, Snapshot

Batch = TypeVar("Batch")


class Hintable(Protocol):
    def hint(self, ids: Any) -> None: ...


class Lookahead(Generic[Batch]):
    """Gives the same batches, each once the rows of the `depth` batches after it are hinted.

    `targets` is a table, or anything else with `hint`, if each batch is its ids. Otherwise it maps
    each target to where its ids are in a batch: an index, a key or a function.

    While the iterator runs, it keeps copies of the batches that wait, and those take the place of
    any part that the iterator overwrites. `reuses_memory=False` vouches that it never does, and
    saves the copying.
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
        waiting: collections.deque[tuple[Batch, Optional[Snapshot]]] = collections.deque()
        # Where the iterator overwrites its batches. Elsewhere, the program's own writes must last.
        reused: set[Place] = set()
        failures: list[Exception] = []  # A variable would make a cycle with the traceback.
        while not failures:
            before = [Snapshot(batch) for batch, _ in waiting] if self._copies else []
            try:
                batch = next(source)
            except Exception as error:  # It comes in its turn, after the batches before it.
                failures.append(error)
            else:
                waiting.append((batch, Snapshot(batch) if self._copies and self._depth else None))
                self._hint(batch)
            while before:
                reused |= before.pop().changed_places()
            while len(waiting) > (0 if failures else self._depth):
                batch, as_made = waiting.popleft()
                yield batch if as_made is None else as_made.restored(reused)
        if not isinstance(failures[0], StopIteration):
            raise failures.pop()
        failures.clear()

    def _hint(self, batch: Any) -> None:
        for target, place in self._targets.items():
            ids = place(batch) if callable(place) else batch[place]
            with contextlib.suppress(IndexError, Error):  # The lookup reports these, if it is made.
                target.hint(ids)
