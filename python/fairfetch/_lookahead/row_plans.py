"""Plans which of a batch's rows come from earlier batches, and not from their sealed table.

A row that the batch before has too is copied from that, before the program gets it and can change
it. A row of an earlier batch must be kept meanwhile, in bytes that the job's cache sets aside. Each
new batch takes the rows that are kept for the shortest time, for as long as they fit. That is
Belady's rule, in the form that needs no future beyond the batch (OPTgen, by Jain and Lin).
"""

import collections
import ctypes
from ctypes import c_bool, c_int64, c_void_p
from typing import Any, Callable, NamedTuple, Optional

import numpy as np
from numpy.typing import NDArray

from fairfetch._core.reservation import Reservation
from fairfetch._lookahead.buffers import Buffers
from fairfetch._tables.kernels import LIBRARY, MOST_CELLS_PER_ID, MOST_IDS, Ids
from fairfetch.table import Table

# A smaller batch takes less time to read than to plan, and shorter rows less than to match.
_LEAST_BATCH_BYTES, _LEAST_ROW_BYTES = 1 << 20, 64
# Those that aren't copied then take a detour, which costs about a tenth of a miss.
_LEAST_COPIED_SHARE = 1 / 8
# In batches. Each costs the memory of its ids, so it grows only while the farthest gives this much.
_FIRST_HORIZON, _MOST_HORIZON, _LEAST_FARTHEST_SHARE = 2, 8, 1 / 64

_lib = ctypes.CDLL(LIBRARY)
_lib.match_rows.restype = _lib.copy_rows.restype = None
_lib.match_rows.argtypes = [c_void_p, c_int64, c_void_p, c_int64, *[c_void_p] * 3, c_int64, c_bool]
_lib.copy_rows.argtypes = [*[c_void_p] * 4, c_int64, c_int64]


class _Transfer(NamedTuple):
    target: "Lookup"
    to: Ids
    origins: Ids


class Lookup:
    """One table's rows for one batch. They are whole once none is lacking, whatever has failed.

    If some are copied, the others arrive apart from them. The program never sees those, so they are
    passed on after it has got the batch, and the copied ones while it waits for the network.
    """

    def __init__(self, table: Table, ids: Ids, buffers: tuple[Buffers, Buffers]) -> None:
        self._for_rows, self._for_arrivals = buffers
        self.table, self.ids, self.lacking = table, ids, len(ids)
        self.missing: Optional[Ids] = None  # The places that are read, unless all are.
        self.following: Optional[Lookup] = None
        self.kept_rows = 0  # For all later batches, once this one has passed its rows on.
        self._kept: list[tuple[Ids, NDArray[Any]]] = []  # For it, from earlier batches.
        self._from_rows: list[_Transfer] = []
        self._from_arrivals: list[_Transfer] = []
        self._arrival_of = np.empty(0, np.int32)  # Each place's index in `missing`, or -1.
        self._rows: Optional[NDArray[Any]] = None
        self._arrivals: Optional[NDArray[Any]] = None

    # ---- Planning ----

    def leave_out(self, copied: Ids) -> None:
        is_missing = np.ones(len(self.ids), bool)
        is_missing[copied] = False
        self.missing = np.flatnonzero(is_missing)
        self._arrival_of = np.full(len(self.ids), -1, np.int32)
        self._arrival_of[self.missing] = np.arange(len(self.missing), dtype=np.int32)

    def promise(self, target: "Lookup", to: Ids, origins: Ids) -> None:
        if self.missing is None:
            return self._from_rows.append(_Transfer(target, to, origins))
        arrivals = self._arrival_of.take(origins)
        read, copied = np.flatnonzero(arrivals >= 0), np.flatnonzero(arrivals < 0)
        self._from_rows.append(_Transfer(target, to[copied], origins[copied]))
        self._from_arrivals.append(_Transfer(target, to[read], arrivals[read].astype(np.int64)))

    # ---- Reading ----

    @property
    def missing_bytes(self) -> int:
        return len(self.ids if self.missing is None else self.missing) * self.table._row_bytes

    def begin_read(self) -> tuple[Ids, NDArray[Any]]:
        """The ids to read, and the room for their rows."""
        if self.missing is None:
            return self.ids, self._own_rows()
        self._arrivals = self._room_for(len(self.missing), self._for_arrivals.empty)
        return self.ids[self.missing], self._arrivals

    def before_arrivals(self) -> None:
        while self.following is not None and self.following._kept:
            self.following._put(*self.following._kept.pop())
        if self.missing is not None and self.lacking == len(self.missing):
            self._pass_on(self._from_rows, self._own_rows())

    def take_arrivals(self, part: slice) -> None:
        if self.missing is None or self._arrivals is None:
            self.lacking -= part.stop - part.start
        else:
            self._put(self.missing[part], self._arrivals[part])

    def before_turn(self) -> None:
        if self.lacking == 0:
            self._pass_on(self._from_rows, self._own_rows())

    def give_rows(self) -> NDArray[Any]:
        rows, self._rows = self._own_rows(), None
        return rows

    def after_turn(self) -> None:
        arrivals, self._arrivals = self._arrivals, None
        if self.lacking == 0 and arrivals is not None:
            self._pass_on(self._from_arrivals, arrivals)

    def _own_rows(self) -> NDArray[Any]:
        if self._rows is None:
            self._rows = self._room_for(len(self.ids), self._for_rows.empty)
        return self._rows

    def _room_for(self, count: int, empty: Callable[..., NDArray[Any]] = np.empty) -> NDArray[Any]:
        return empty((count, *self.table.shape[1:]), self.table.dtype)

    def _put(self, to: Ids, source: NDArray[Any], origins: Optional[Ids] = None) -> None:
        self._copy(self._own_rows(), to, source, origins, len(to))
        self.lacking -= len(to)

    def _pass_on(self, transfers: list[_Transfer], source: NDArray[Any]) -> None:
        while transfers:
            target, to, origins = transfers.pop()
            if target is self.following:
                target._put(to, source, origins)
            else:
                self._copy(kept := self._room_for(len(to)), None, source, origins, len(to))
                target._kept.append((to, kept))

    def _copy(
        self,
        target: NDArray[Any],
        to: Optional[Ids],
        source: NDArray[Any],
        origins: Optional[Ids],
        count: int,
    ) -> None:
        arrays = target, to, source, origins
        addresses = (None if each is None else each.ctypes.data for each in arrays)
        _lib.copy_rows(*addresses, count, self.table._row_bytes)


def is_worth_planning(lookup: Lookup) -> bool:
    count, row_bytes = len(lookup.ids), lookup.table._row_bytes
    return row_bytes >= _LEAST_ROW_BYTES and _LEAST_BATCH_BYTES / row_bytes <= count <= MOST_IDS


class Planner:
    """For one table's lookups, one from each batch in turn."""

    def __init__(self, table: Table) -> None:
        self.table = table
        self.must_restart = False  # A lookup has failed, and so would all that follow from it.
        self._earlier: collections.deque[Lookup] = collections.deque()  # The latest is first.
        self._horizon, self._reserved_bytes = _FIRST_HORIZON, 0
        table.region._job.give_back_idle()
        self._reservation = Reservation(table.region._job)

    @property
    def reach(self) -> int:
        """So many of the latest lookups may yet be given transfers."""
        return len(self._earlier)

    def forget(self) -> None:
        self._earlier.clear()
        self.must_restart = False

    def plan(self, lookup: Lookup, share: float) -> None:
        """It may take this share of the room in the cache."""
        self._reservation.resize(self._reserved_bytes)
        fits = self.table.nbytes <= self._reservation.most and self._reserved_bytes == 0
        if fits or self.must_restart:
            self.forget()
        if self._earlier:
            self._earlier[0].following = lookup
            self._take_earlier(lookup, int(share * self._reservation.most))
        if not fits:
            self._earlier.appendleft(lookup)
        while len(self._earlier) > self._horizon:
            self._earlier.pop()

    def _take_earlier(self, lookup: Lookup, room_bytes: int) -> None:
        count, room = len(lookup.ids), room_bytes // self.table._row_bytes
        rooms = [count, *(max(room - each.kept_rows, 0) for each in list(self._earlier)[1:])]
        taken, origins, to = self._match(lookup.ids, rooms)
        left = sum(taken)
        if left < _LEAST_COPIED_SHARE * count:
            return
        granted = self._reserve(taken, room_bytes)
        if granted < room_bytes:
            return self._take_earlier(lookup, granted)
        lookup.leave_out(to[:left])
        has_room = True
        for number, (earlier, own) in enumerate(zip(self._earlier, taken)):
            if number > 0:
                earlier.kept_rows += left
                has_room &= earlier.kept_rows < room
            if own > 0:
                earlier.promise(lookup, to[:own], origins[:own])
            origins, to, left = origins[own:], to[own:], left - own
        if has_room and len(taken) == self._horizon and taken[-1] >= _LEAST_FARTHEST_SHARE * count:
            self._horizon = min(self._horizon + 1, _MOST_HORIZON)

    def _reserve(self, taken: list[int], room_bytes: int) -> int:
        """Gives the room that is really there, if it is too little: another may have taken it."""
        older = enumerate(list(self._earlier)[1:], 1)
        kept_rows = max((each.kept_rows + sum(taken[at:]) for at, each in older), default=0)
        needed = kept_rows * self.table._row_bytes
        if needed > self._reservation.granted:
            self._reserved_bytes = min(needed + needed // 8, room_bytes)
            self._reservation.resize(self._reserved_bytes)
        return room_bytes if needed <= self._reservation.granted else self._reservation.granted

    def _match(self, ids: Ids, rooms: list[int]) -> tuple[list[int], Ids, Ids]:
        """How many rows each earlier lookup gives, and their places there and here."""
        earlier = zip((each.ids for each in self._earlier), rooms)
        batches = np.array([(own.ctypes.data, len(own), room, 0) for own, room in earlier], "i8")
        origins, to = np.empty((2, len(ids)), np.int64)
        is_dense = self.table.shape[0] <= MOST_CELLS_PER_ID * len(ids)
        cells = np.zeros(self.table.shape[0] if is_dense else 4 << len(ids).bit_length(), np.uint32)
        _lib.match_rows(
            ids.ctypes.data, len(ids), batches.ctypes.data, len(batches), origins.ctypes.data,
            to.ctypes.data, cells.ctypes.data, len(cells), is_dense,
        )
        return batches[:, 3].tolist(), origins, to
