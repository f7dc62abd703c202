"""Reads a hinted batch in another thread, while the program works on the one before.

A hint moves the rows into the cache. Looking them up there and copying them out would still cost
the program's own thread several times what a local lookup does.
"""

import collections
import contextlib
import functools
import os
import threading
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, Callable, Iterator, Optional, TypeVar

import numpy as np
from numpy.typing import NDArray

from ._abi import Error
from ._kernels import Ids, number_ids
from ._weak import WeakSet
from .table import Table

Item = TypeVar("Item")
Numbered = tuple[Ids, Optional[Ids]]

_LEAST_IDS = 1024  # Fewer take less time than handing them to a thread does.
_MOST_WAITING = 16
_UNHINTED_AFTER_A_WAIT = 64  # Batches.

# One hints while the other reads.
_new_threads = functools.partial(ThreadPoolExecutor, 2, "fairfetch")
_threads = _new_threads()
_stages: "WeakSet[Stage]" = WeakSet()


def _start_afresh() -> None:
    global _threads
    _threads = _new_threads()
    for stage in _stages:
        stage._forget()


os.register_at_fork(after_in_child=_start_afresh)


def _start(threads: ThreadPoolExecutor, work: Callable[[], Item]) -> Callable[[], Item]:
    """Gives a function that waits for the result. The work is done once, even with no thread."""
    claim = threading.Lock()
    outcome: Future[Item] = Future()

    def run() -> None:
        if claim.acquire(blocking=False):
            try:
                outcome.set_result(work())
            except BaseException as error:
                outcome.set_exception(error)

    def run_here() -> Item:
        run()
        return outcome.result()

    try:
        threads.submit(run)
    except RuntimeError:  # Python is ending, or can't start a thread and has queued it even so.
        return run_here
    return outcome.result


def in_background(items: Iterator[Item]) -> Iterator[Item]:
    """Makes each item while the caller has the one before. None is no item."""
    def make() -> Optional[Item]:
        return next(items, None)

    with ThreadPoolExecutor(1, "fairfetch") as thread:
        coming = _start(thread, make)
        while (item := coming()) is not None:
            coming = _start(thread, make)
            yield item


class _Batch:
    def __init__(self, ids: Ids, numbered: Callable[[], Numbered], is_deferred: bool) -> None:
        self.ids, self.numbered, self.is_deferred = ids, numbered, is_deferred
        self.rows: Optional[Callable[[], Optional[NDArray[Any]]]] = None
        self.is_read = False

    def read(self, table: Table) -> Optional[NDArray[Any]]:
        try:
            rows = table[self.numbered()[0]]
        except Error:  # The trouble may be over by the time of the lookup, which reads again.
            return None
        self.is_read = True
        return rows


class Stage:
    """A table's hinted batches. Thread-safe. With `merges`, repeated ids are read once.

    Only a sealed table's rows are read early, since any other's may yet be written. While the
    program has to wait even for those, they are demand, and a hint would only add the work of
    caching them.
    """

    def __init__(self, table: Table, merges: bool) -> None:
        self.table, self._merges = table, merges
        self._forget()
        _stages.add(self)

    def __reduce__(self) -> tuple[Any, ...]:
        return Stage, (self.table, self._merges)

    def _forget(self) -> None:
        self._lock = threading.Lock()
        self._waiting: collections.deque[_Batch] = collections.deque(maxlen=_MOST_WAITING)
        self._left_unhinted = 0

    def hint(self, ids: Ids, is_updated: bool = False) -> None:
        """The ids are contiguous and within the table, here and in `read`.

        If each batch `is_updated` after it is read, that would void much of an early hint. So this
        one is hinted only once the batch before it has been read, and without that one's blocks.
        """
        if ids.size < _LEAST_IDS:
            return self.table.hint(ids)
        kept = ids.copy()
        with self._lock:
            work = self._number if is_updated or self._left_unhinted > 0 else self._number_and_hint
            self._left_unhinted -= 1
            self._waiting.append(_Batch(kept, _start(_threads, lambda: work(kept)), is_updated))

    def read(self, ids: Ids) -> tuple[NDArray[Any], Ids, Optional[Ids]]:
        """Rows, their ids and, if it merges, the place among them of each id that was asked for."""
        batch = self._take(ids) if ids.size >= _LEAST_IDS else None
        if batch is not None and batch.rows is not None and not batch.is_read:
            self._left_unhinted = _UNHINTED_AFTER_A_WAIT
        wanted, places = self._number(ids) if batch is None else batch.numbered()
        early = None if batch is None or batch.rows is None else batch.rows()
        rows = self.table[wanted] if early is None else early
        self._start_next(wanted)
        return rows, wanted, places

    def _number(self, ids: Ids) -> Numbered:
        return number_ids(ids) if self._merges else (ids, None)

    def _number_and_hint(self, ids: Ids) -> Numbered:
        numbered = self._number(ids)
        self._try_hint(numbered[0])
        return numbered

    def _try_hint(self, ids: Ids) -> None:
        with contextlib.suppress(Error):  # The read reports it, if it lasts.
            self.table.hint(ids)

    def _hint_apart(self, ids: Ids, updated: Ids) -> None:
        region = self.table.region

        def blocks(rows: Ids) -> Ids:
            starts = rows * self.table._row_bytes + self.table._offset
            return (starts - region.first_block_bytes) // region.block_bytes  # Less one.

        self._try_hint(ids[number_ids(blocks(ids), blocks(updated))[1] >= updated.size])

    def _take(self, ids: Ids) -> Optional[_Batch]:
        """Drops the batches before it, which the program has skipped."""
        with self._lock:
            for skipped, batch in enumerate(self._waiting):
                if np.array_equal(batch.ids, ids):
                    for _ in range(skipped + 1):
                        self._waiting.popleft()
                    return batch
        return None

    def _start_next(self, just_read: Ids) -> None:
        with self._lock:
            if not self._waiting:
                return
            batch = self._waiting[0]
            if batch.is_deferred:
                batch.is_deferred = False
                _start(_threads, lambda: self._hint_apart(batch.numbered()[0], just_read))
            elif batch.rows is None and self.table.region._is_frozen:
                batch.rows = _start(_threads, functools.partial(batch.read, self.table))
