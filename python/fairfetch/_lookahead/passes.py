"""Passes over a loader that end only after their last batch."""

import os
from typing import Any, Callable, Generator, Generic, Iterator, Optional, TypeVar

Batch = TypeVar("Batch")


class Unbroken(Generic[Batch]):
    """A generator would seem to have given all its items after any error. This goes on raising."""

    def __init__(self, items: Iterator[Batch]) -> None:
        self._items = items
        self._failure = ""  # Not the error, whose traceback holds the batches.

    def __iter__(self) -> "Unbroken[Batch]":
        return self

    def __next__(self) -> Batch:
        if self._failure:
            raise RuntimeError(f"this pass was ended by {self._failure}: begin a new one")
        try:
            return next(self._items)
        except StopIteration:
            raise
        except BaseException as error:
            self._failure = repr(error)
            raise


class Pass(Generic[Batch]):
    """Its threads prepare ahead of the loop. An error in `complete` costs only that batch."""

    def __init__(
        self, prepared: Generator[tuple[Any, ...], None, None], complete: Callable[..., Batch]
    ) -> None:
        self._prepared, self._complete, self.close = Unbroken(prepared), complete, prepared.close
        self._process: Optional[int] = None  # The one that has its threads.

    def __iter__(self) -> "Pass[Batch]":
        return self

    def __next__(self) -> Batch:
        self._process = self._process or os.getpid()
        if self._process != os.getpid():
            raise RuntimeError("this pass was begun before a fork: begin a new one")
        parts = next(self._prepared)
        try:
            return self._complete(*parts)
        except StopIteration as error:
            raise RuntimeError("making a batch raised StopIteration") from error
