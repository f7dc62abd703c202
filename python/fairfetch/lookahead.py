"""Hints the batches that an iterator is about to give."""

import collections
import contextlib
from typing import Any, Generic, Iterable, Iterator, Mapping, Optional, Protocol, TypeVar, Union

from ._abi import Error, unsigned

Batch = TypeVar("Batch")


class Hintable(Protocol):
    def hint(self, ids: Any) -> None: ...


class Lookahead(Generic[Batch]):
    """Gives the same batches, each once the rows of the `depth` batches after it are hinted.

    `targets` is a table, or anything else with `hint`, if each batch is its ids. Otherwise it maps
    each target to where its ids are in a batch: an index, a key or a function.

    It holds the batches that it has hinted, so the iterator must not reuse their memory.
    """

    def __init__(
        self,
        batches: Iterable[Batch],
        targets: Union[Hintable, Mapping[Any, Any]],
        depth: int = 2,
    ) -> None:
        self.batches = batches
        self._targets = dict(targets) if isinstance(targets, Mapping) else {targets: lambda b: b}
        self._depth = unsigned("depth", depth, 31)
        for target in self._targets:
            if not hasattr(target, "hint"):
                raise TypeError(f"a {type(target).__name__} takes no hints")

    def __len__(self) -> int:
        return len(self.batches)  # type: ignore[arg-type]

    def __iter__(self) -> Iterator[Batch]:
        source = iter(self.batches)
        waiting: collections.deque[Batch] = collections.deque()
        failure: Optional[Exception] = None
        while failure is None:
            try:
                batch = next(source)
            except Exception as error:  # It comes in its turn, after the batches before it.
                failure = error
            else:
                self._hint(batch)
                waiting.append(batch)
            while len(waiting) > (self._depth if failure is None else 0):
                yield waiting.popleft()
        if not isinstance(failure, StopIteration):
            raise failure

    def _hint(self, batch: Any) -> None:
        for target, place in self._targets.items():
            ids = place(batch) if callable(place) else batch[place]
            with contextlib.suppress(IndexError, Error):  # The lookup reports these, if it is made.
                target.hint(ids)
