"""One pass over a loader whose threads work ahead of the loop."""

import os
from typing import Any, Callable, Generator, Generic, Optional, TypeVar

Batch = TypeVar("Batch")


class Pass(Generic[Batch]):
    """It ends only after its last batch, where a generator would also end after any error.

    `complete` makes a batch of each of `prepared`, and an error there costs only that batch. After
    one in `prepared` the coming batches are gone, so every later call raises.
    """

    def __init__(
        self, prepared: Generator[tuple[Any, ...], None, None], complete: Callable[..., Batch]
    ) -> None:
        self._prepared, self._complete = prepared, complete
        self._process: Optional[int] = None  # The one that has its threads.
        self._failure = ""  # Not the error, whose traceback holds the batches.

    def __iter__(self) -> "Pass[Batch]":
        return self

    def __next__(self) -> Batch:
        self._process = self._process or os.getpid()
        if self._process != os.getpid():
            raise RuntimeError("this pass was begun before a fork: begin a new one")
        if self._failure:
            raise RuntimeError(f"this pass was ended by {self._failure}: begin a new one")
        try:
            parts = next(self._prepared)
        except StopIteration:
            raise
        except BaseException as error:
            self._failure = repr(error)
            raise
        try:
            return self._complete(*parts)
        except StopIteration as error:
            raise RuntimeError("making a batch raised StopIteration") from error

    def close(self) -> None:
        self._prepared.close()
