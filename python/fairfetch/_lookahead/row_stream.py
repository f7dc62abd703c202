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
from typing import (
    Any, Callable, Generator, Generic, Iterator, Mapping, NamedTuple, Optional, TypeVar,
)

from numpy.typing import NDArray

from fairfetch._core.abi import Error, Place, RowsPart, check, lib
from fairfetch._core.reading import Reading
from fairfetch._lookahead.buffers import Buffers
from fairfetch._lookahead.row_plans import Lookup, Planner, is_worth_planning
from fairfetch._lookahead.staging import start_on
from fairfetch._tables.kernels import Ids
from fairfetch.table import Table, is_writable_table

Item = TypeVar("Item")
Found = dict[Any, tuple[Table, NDArray[Any]]]

_BEGUN = 2  # Batches: the one that the program wants, and the next.
# One thread takes in about 1 GB/s, so a large batch is read in slices, each with a thread.
_LEAST_SLICE_BYTES, _MOST_SLICES = 4 << 20, 4
_LOOK_MS = 50  # After so long, the thread looks whether the loop has ended.


class _Filler:
    """A thread that does one piece of work at a time. If it can't start, whoever waits does."""

    def __init__(self) -> None:
        self._thread, self._turn = ThreadPoolExecutor(1, "fairfetch"), threading.Lock()
        self._has_ended = threading.Event()

    def start(self, work: Callable[[threading.Event], None]) -> Callable[[], None]:
        def in_turn() -> None:
            with self._turn:
                if not self._has_ended.is_set():
                    work(self._has_ended)

        return start_on(self._thread, in_turn)

    def close(self) -> None:
        self._has_ended.set()
        self._thread.shutdown()


class _Slice(NamedTuple):
    lookup: Lookup
    ids: Ids
    rows: NDArray[Any]
    part: slice  # Of the rows that the lookup reads.


def _slices(lookup: Lookup, count: int) -> Iterator[_Slice]:
    ids, rows = lookup.begin_read()
    for number in range(count):
        part = slice(len(ids) * number // count, len(ids) * (number + 1) // count)
        yield _Slice(lookup, ids[part], rows[part], part)


def _start_reading(slices: tuple[_Slice, ...]) -> Reading:
    handles = [each.lookup.table.region._handle for each in slices]
    parts = (RowsPart * len(slices))()
    for part, handle, (lookup, ids, rows, _) in zip(parts, handles, slices):
        part.region, part.first_byte = handle.address, lookup.table._offset
        part.row_bytes, part.count = lookup.table._row_bytes, len(ids)
        part.ids, part.data = ids.ctypes.data, rows.ctypes.data

    def start(place: Place) -> list[NDArray[Any]]:
        arrays = [each.rows for each in slices]
        check(lib.ff_read_rows_start(ctypes.byref(parts), len(parts), place(arrays)))
        return arrays

    return Reading(list(handles), start, len)


class Batch(Generic[Item]):
    def __init__(
        self, item: Item, lookups: dict[Any, Lookup], hinted: list[tuple[Table, Ids]]
    ) -> None:
        self.item, self.lookups, self.hinted = item, lookups, hinted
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
        if self._await_filling is None and self.planners:
            self._await_filling = filler.start(self._fill)
            filler.start(self._pass_arrivals_on)

    def hurry(self) -> None:
        """The program waits for it, though maybe not yet in `finish`."""
        if self.planners or len(self._readings or ()) > 1:
            for reading, _ in (self._readings or collections.deque()).copy():
                reading.hurry()

    def finish(self) -> Found:
        if self._await_filling is not None:
            self._await_filling()
            self._await_filling = None
        else:
            self._take_readings(None)
        whole = {key: each for key, each in self.lookups.items() if each.lacking == 0}
        return {key: (each.table, each.give_rows()) for key, each in whole.items()}

    def _fill(self, has_ended: threading.Event) -> None:
        for key in self.planners:
            self.lookups[key].before_arrivals()
        self._take_readings(has_ended)
        for key, planner in self.planners.items():
            self.lookups[key].before_turn()
            planner.must_restart |= self.lookups[key].lacking > 0

    def _pass_arrivals_on(self, _: threading.Event) -> None:
        for key in self.planners:
            self.lookups[key].after_turn()

    def _take_readings(self, has_ended: Optional[threading.Event]) -> None:
        """With an event, this thread is not the program's, and so hurries nothing."""
        while self._readings:
            reading, slices = self._readings[0]
            while has_ended is not None and not reading.ends_within(_LOOK_MS):
                if has_ended.is_set():
                    return
            for each in slices if reading.exception() is None else ():
                each.lookup.take_arrivals(each.part)
            self._readings.popleft()


class RowStream:
    """For one pass over a loader. `plan` and `rows_of` may each have a thread."""

    def __init__(self) -> None:
        self._planners: dict[Any, Planner] = {}
        self._buffers: dict[Any, tuple[Buffers, Buffers]]
        self._buffers = collections.defaultdict(lambda: (Buffers(), Buffers()))

    def plan(self, item: Item, lookups: Mapping[Any, tuple[Table, Ids]]) -> Batch[Item]:
        """The ids are contiguous, and within their tables. Writable tables are only hinted."""
        sealed = {
            key: Lookup(table, ids, self._buffers[key])
            for key, (table, ids) in lookups.items()
            if table.region._is_frozen and len(ids) * table._row_bytes > 0
        }
        hinted = [each for each in lookups.values() if is_writable_table(each[0])]
        batch = Batch(item, sealed, hinted)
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

    def rows_of(self, batches: Iterator[Batch[Item]]) -> Generator[tuple[Item, Found], None, None]:
        coming: collections.deque[Batch[Item]] = collections.deque()
        failures: list[Exception] = []  # A variable would make a cycle with the traceback.
        with contextlib.closing(_Filler()) as filler:
            while coming or not failures:
                settled = len(coming) - (coming[-1].reach if coming and not failures else 0)
                for number, batch in enumerate(itertools.islice(coming, _BEGUN)):
                    batch.start_reading()
                    if number < settled:
                        batch.start_filling(filler)
                if coming:
                    coming[0].hurry()
                if not failures and settled < _BEGUN:
                    try:
                        coming.append(next(batches))
                    except Exception as error:  # It comes in its turn, after the batches before it.
                        failures.append(error)
                    continue
                yield coming[0].item, coming.popleft().finish()
        self._planners.clear()
        self._buffers.clear()
        if not isinstance(failures[0], StopIteration):
            raise failures.pop()
        failures.clear()
