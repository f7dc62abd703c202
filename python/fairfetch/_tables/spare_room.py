"""Brings back the lost blocks of a table's spare room, which no call on rows can write whole."""

import contextlib
from typing import TYPE_CHECKING, Any, Callable, Iterable, Iterator, TypeVar

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fairfetch._core.abi import Error, Status
from fairfetch._core.elements import as_rows
from fairfetch._tables.appends import Write
from fairfetch._tables.lost_blocks import lost_spans, next_block_start
from fairfetch._tables.step_abi import Method, open_state
from fairfetch.region import Region

if TYPE_CHECKING:
    from fairfetch.table import Table

_Result = TypeVar("_Result")


def despite_lost_room(tables: Iterable["Table"], call: Callable[[], _Result]) -> _Result:
    """For a call that has no effect if it meets a lost block."""
    try:
        return call()
    except Error as error:
        growing = [each for each in tables if each._appends is not None]
        if error.status != Status.DATA_LOST or not growing:
            raise
    for table in growing:
        _repair(table)
    return call()


def set_lost_end(table: "Table", ids: slice, rows: ArrayLike) -> tuple[slice, ArrayLike]:
    """Writes the last rows, if they share a lost block with spare room. Gives what is left."""
    assert table._appends is not None
    chosen, length = table._range(ids), table._rows
    count = length % (most := max(table.region.block_bytes // table._row_bytes, 1))
    if chosen.step != 1 or chosen.stop != length or not 0 < count <= len(chosen):
        return ids, rows
    with _unless(Status.DATA_LOST, Status.CORRUPT):
        if table.region.size_bytes > table._layout.size_bytes:
            table[length - 1]
        return ids, rows
    values: NDArray[Any] = as_rows(rows, table.dtype, (len(chosen), *table._row_shape), adds=False)

    def writes_for(spare: range) -> Iterator[Write]:
        nonlocal ids, rows
        if spare.start == length:
            block = np.zeros((min(most, count + len(spare)), *table._row_shape), table.dtype)
            block[:count] = values[-count:]
            yield table.region, table._offset + (length - count) * table._row_bytes, block
            ids, rows = slice(chosen.start, length - count), values[:-count]

    table._appends.write_spare_room(writes_for)
    return ids, rows


@contextlib.contextmanager
def _unless(*statuses: Status) -> Iterator[None]:
    try:
        yield
    except Error as error:
        if error.status not in statuses:
            raise


def _states_of(table: "Table") -> Iterator[tuple[Region, int, int]]:
    """Those that lie apart from it, each with the offset of its first row, and a row's size."""
    if table.ndim != 2 or table._element is None:
        return
    for method in list(Method)[1:]:
        with _unless(Status.NOT_FOUND, Status.INVALID):
            if not (state := open_state(table, method, creates=False)).is_inline:
                yield state.region, state.first_byte, state.row_bytes


def _repair(table: "Table") -> None:
    """Writes zeros to the lost blocks of spare rows, and of their states."""
    lost: list[tuple[Region, int, int, range]]

    def writes_for(spare: range) -> Iterator[Write]:
        for region, first_byte, row_bytes, span in lost:
            start, stop = (first_byte + x * row_bytes for x in (spare.start, spare.stop))
            start, stop = max(next_block_start(region, start), span.start), min(stop, span.stop)
            if start < stop:
                yield region, start, np.zeros(stop - start, np.uint8)

    assert table._appends is not None
    table.region.refresh()
    with _unless(Status.READ_ONLY):
        places = [(table.region, table._offset, table._row_bytes), *_states_of(table)]
        lost = [
            (region, first_byte, row_bytes, span)
            for region, first_byte, row_bytes in places
            for span in lost_spans(region, first_byte + len(table) * row_bytes)
        ]
        if lost:
            table._appends.write_spare_room(writes_for)
