"""Gives a loader's batches their rows of sealed tables, while the program works on earlier ones.

Each batch is planned as it is sampled (see row_plans.py). The reads of the next two are under way,
as prefetches until the program waits for them. A thread puts each batch together, and passes its
rows on. Whatever fails here is left out, and the loader reads it in the batch's turn.
"""

import collections
import contextlib
import ctypes
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Generic, Iterator, Mapping, NamedTuple, Optional, TypeVar

from numpy.typing import NDArray

from fairfetch._core.abi import Error, RowsPart, check, lib
from fairfetch._core.reading import Reading
from fairfetch._lookahead.row_plans import Lookup, Planner, is_worth_planning
from fairfetch._lookahead.staging import start_on
from fairfetch._tables.kernels import Ids
from fairfetch.table import Table

Item = TypeVar("Item")
Found = dict[Any, tuple[Table, NDArray[Any]]]

_BEGUN = 2  # Batches: the one that the program wants, and the next.
# One thread takes in about 1 GB/s, so a large batch is read in slices, each with a thread.
_LEAST_SLICE_BYTES, _MOST_SLICES = 4 << 20, 4
_LOOK_MS = 50  # After so long, the thread looks whether the loop has ended.


class _Filler(NamedTuple):
    thread: ThreadPoolExecutor
    turn: threading.Lock  # The program's thread fills a batch itself if the other can't start.
    has_ended: threading.Event


class _Slice(NamedTuple):
    lookup: Lookup
    ids: Ids
    rows: NDArray[Any]
    to: Optional[Ids]  # None if `rows` are the lookup's own.


def _slices(lookup: Lookup, count: int) -> Iterator[_Slice]:
    to = lookup.missing
    ids = lookup.ids if to is None else lookup.ids[to]
    for number in range(count):
        own = slice(len(ids) * number // count, len(ids) * (number + 1) // count)
        if to is None:
            yield _Slice(lookup, ids[own], lookup.rows[own], None)
        else:
            yield _Slice(lookup, ids[own], lookup.room_for(own.stop - own.start), to[own])


def _start_reading(slices: tuple[_Slice, ...]) -> Reading:
    handles = [each.lookup.table.region._handle for each in slices]
    parts = (RowsPart * len(slices))()
    for part, handle, (lookup, ids, rows, _) in zip(parts, handles, slices):
        part.region, part.first_byte = handle.address, lookup.table._offset
        part.row_bytes, part.count = lookup.table._row_bytes, len(ids)
        part.ids, part.data = ids.ctypes.data, rows.ctypes.data

    def start(place: int) -> list[NDArray[Any]]:
        check(lib.ff_read_rows_start(ctypes.byref(parts), len(parts), place))
        return [each.rows for each in slices]

    return Reading(list(handles), start, len)


class Batch(Generic[Item]):
    def __init__(self, item: Item, lookups: Mapping[Any, tuple[Table, Ids]]) -> None:
        self.item = item
        self.hinted = [each for each in lookups.values() if not each[0].region._is_frozen]
        self.lookups = {
            key: Lookup(table, ids)
            for key, (table, ids) in lookups.items()
            if table.region._is_frozen and len(ids) * table._row_bytes > 0
        }
        self.planners: dict[Any, Planner] = {}
        self.reach = 0  # So many of the batches up to this one may yet be asked for rows.
        self._readings: Optional[collections.deque[tuple[Reading, tuple[_Slice, ...]]]] = None
        self._await_filling: Optional[Callable[[], None]] = None

    def start_reading(self) -> None:
        if self._readings is not None:
            return
        self._readings = collections.deque()
        by_job: dict[object, list[Lookup]] = {}
        with contextlib.suppress(Error, ValueError):  # The loader's own read reports it.
            for table, ids in self.hinted:
                table.hint(ids)
            for lookup in self.lookups.values():
                by_job.setdefault(lookup.table.region._job, []).append(lookup)
            for lookups in by_job.values():
                size = sum(each.missing_bytes for each in lookups)
                count = min(max(size // _LEAST_SLICE_BYTES, 1), _MOST_SLICES)
                for slices in zip(*(_slices(each, count) for each in lookups)):
                    self._readings.append((_start_reading(slices), slices))

    def start_filling(self, filler: _Filler) -> None:
        def fill() -> None:
            with filler.turn:
                self._fill(filler.has_ended)

        if self._await_filling is None and self.planners:
            self._await_filling = start_on(filler.thread, fill)

    def hurry(self) -> None:
        """The program waits for it, though maybe not yet in `finish`."""
        if self.planners or len(self._readings or ()) > 1:
            for reading, _ in (self._readings or collections.deque()).copy():
                reading.hurry()

    def finish(self) -> Found:
        if self._await_filling is None:
            self._take_readings(None)
        else:
            self._await_filling()
            self._await_filling = None
        whole = {key: each for key, each in self.lookups.items() if each.lacking == 0}
        return {key: (each.table, each.give_rows()) for key, each in whole.items()}

    def _fill(self, has_ended: threading.Event) -> None:
        for lookup in self.lookups.values():
            if lookup.following is not None and not has_ended.is_set():
                lookup.following.take_kept()
        self._take_readings(has_ended)
        for key, planner in self.planners.items():
            if self.lookups[key].lacking > 0:
                planner.must_restart = True
            elif not has_ended.is_set():
                self.lookups[key].pass_on()

    def _take_readings(self, has_ended: Optional[threading.Event]) -> None:
        """With an event, this thread is not the program's, and so hurries nothing."""
        while self._readings:
            reading, slices = self._readings[0]
            while has_ended is not None and not reading.ends_within(_LOOK_MS):
                if has_ended.is_set():
                    return
            for lookup, ids, rows, to in slices if reading.exception() is None else ():
                if to is None:
                    lookup.lacking -= len(ids)
                else:
                    lookup.put(to, rows)
            self._readings.popleft()


class RowStream:
    """For one pass over a loader. `plan` and `rows_of` may each have a thread."""

    def __init__(self) -> None:
        self._planners: dict[Any, Planner] = {}

    def plan(self, item: Item, lookups: Mapping[Any, tuple[Table, Ids]]) -> Batch[Item]:
        """The ids are contiguous, and within their tables. Writable tables are only hinted."""
        batch = Batch(item, lookups)
        for key, lookup in batch.lookups.items():
            if not is_worth_planning(lookup):
                continue
            planner = self._planners.get(key)
            if planner is None or planner.table is not lookup.table:
                planner = Planner(lookup.table)
            planner.plan(lookup, 0.5 if batch.hinted else 1)  # Hinted rows wait in the cache.
            if planner.reach > 0:
                batch.planners[key], batch.reach = planner, max(batch.reach, planner.reach)
            self._planners[key] = planner
        for key in self._planners.keys() - batch.planners.keys():
            self._planners[key].forget()
        return batch

    def rows_of(self, batches: Iterator[Batch[Item]]) -> Iterator[tuple[Item, Found]]:
        coming: collections.deque[Batch[Item]] = collections.deque()
        failures: list[Exception] = []  # A variable would make a cycle with the traceback.
        filler = _Filler(ThreadPoolExecutor(1, "fairfetch"), threading.Lock(), threading.Event())
        with filler.thread, contextlib.ExitStack() as ending:
            ending.callback(filler.has_ended.set)
            while coming or not failures:
                for batch in itertools.islice(coming, _BEGUN):
                    batch.start_reading()
                if coming:
                    coming[0].hurry()
                if not failures and (not coming or len(coming) < _BEGUN + coming[-1].reach):
                    try:
                        coming.append(next(batches))
                    except Exception as error:  # It comes in its turn, after the batches before it.
                        failures.append(error)
                    continue
                for batch in itertools.islice(coming, _BEGUN):
                    batch.start_filling(filler)
                yield coming[0].item, coming.popleft().finish()
        self._planners.clear()
        if not isinstance(failures[0], StopIteration):
            raise failures.pop()
        failures.clear()
