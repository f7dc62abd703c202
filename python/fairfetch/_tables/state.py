"""Moves a table's rows to and from a checkpoint, a part at a time."""

import contextlib
import math
import mmap
import pickle
import tempfile
from typing import Any, Callable, Iterable, Iterator, Optional

import numpy as np
from numpy.typing import NDArray

from fairfetch._core import npy as _npy
from fairfetch._core.abi import Error, Status
from fairfetch._core.layout import Layout
from fairfetch._tables.kernels import Rows
from fairfetch.job import Job
from fairfetch.region import STEP_BYTES, Region, blank_copy
from fairfetch.table import Table

RowsOf = Callable[[slice], NDArray[Any]]

MAP_NORESERVE = getattr(mmap, "MAP_NORESERVE", 0x4000)  # Python names it since 3.13.


def parts(table: Rows, span: slice = slice(None)) -> Iterator[slice]:
    """Cuts these consecutive rows into parts that fit in local memory."""
    step = max(STEP_BYTES // max(table.dtype.itemsize * math.prod(table.shape[1:]), 1), 1)
    first, end, _ = span.indices(len(table))
    return (slice(start, min(start + step, end)) for start in range(first, end, step))


@contextlib.contextmanager
def writing_in_parts() -> Iterator[None]:
    """One part's failure can't say that nothing was written."""
    try:
        yield
    except Error as error:
        if error.status not in (Status.TIMEOUT, Status.UNAVAILABLE):
            raise
        raise Error(Status.WRITE_UNKNOWN, f"some rows may have been written: {error}") from error


def is_frozen(table: Rows) -> bool:
    return table.region._is_frozen if isinstance(table, Table) else not table.flags.writeable


def open_for_writes(tables: Iterable[Rows]) -> list[Table]:
    """Those of them that are in far memory, open and not sealed."""
    far = (each for each in tables if isinstance(each, Table))
    return [each for each in far if each.region._open_handle is not None and not is_frozen(each)]


def identity(table: Optional[Rows]) -> object:
    """The same for every opening of a table, as it grows, and for every view of all of an array."""
    if isinstance(table, np.ndarray):
        return table.ctypes.data, table.strides, table.shape, table.dtype
    if table is None:
        return None
    return table.region._id, table._offset, table.shape[1], table.dtype


def present_shape(table: Rows) -> tuple[int, ...]:
    """`shape` has the length that was last seen."""
    return len(table), *table.shape[1:]


def has_rows(table: Rows, rows_of: RowsOf) -> bool:
    return all(table[part].tobytes() == rows_of(part).tobytes() for part in parts(table))


def fits_in_memory(size_bytes: int) -> bool:
    return size_bytes <= STEP_BYTES


def gathered(
    pieces: Iterable[NDArray[Any]], dtype: "np.dtype[Any]", shape: tuple[int, ...]
) -> NDArray[Any]:
    """One array of them, in pages of its own. A large one lies in a temporary file, since it may
    not fit in local memory. Either is private, as any array is after a fork.
    """
    size = math.prod(shape) * dtype.itemsize
    if fits_in_memory(size):
        rows: NDArray[Any] = np.ndarray(shape, dtype, mmap.mmap(-1, size or 1, mmap.MAP_PRIVATE))
        return np.concatenate([rows[:0], *pieces], out=rows)
    with tempfile.TemporaryFile(prefix="fairfetch-state-") as file:
        for piece in pieces:
            file.write(np.ascontiguousarray(piece).view(np.uint8).data)
        file.flush()
        # Only the pages that are changed take memory.
        mapping = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE | MAP_NORESERVE)
    return np.ndarray(shape, dtype, mapping)


def saved_rows(table: Rows) -> NDArray[Any]:
    shape = present_shape(table)
    return gathered((table[part] for part in parts(table, slice(shape[0]))), table.dtype, shape)


def restore_rows(table: Rows, length: int, rows_of: RowsOf) -> None:
    """`rows_of(slice)` gives the saved rows. Raises ValueError if a sealed table has others."""
    for part in parts(table, slice(length)):
        rows = np.asarray(rows_of(part), table.dtype)
        if not is_frozen(table):
            table[part] = rows
        elif table[part].tobytes() != rows.tobytes():
            raise ValueError(f"{table!r} is sealed, and has other rows")


def _whole(table: Table) -> Table:
    """All the rows that its region's header gives, which other tables on that region may reach."""
    with contextlib.suppress(ValueError):
        if table._offset > 0 and (whole := Table(table.region))._offset == table._offset:
            return whole if whole.nbytes >= table.nbytes else table
    return table


def _header_of(layout: Layout) -> bytes:
    """A .npy header that ends where the rows begin, or none if it has no room."""
    start, _, text = _npy.compose(layout.dtype, layout.shape).partition(b"{")
    text = (b"{" + text.rstrip()).ljust(layout.offset - len(start) - 1) + b"\n"
    fits = len(start) + len(text) == layout.offset < 1 << 16
    return start[:-2] + len(text).to_bytes(2, "little") + text if fits else b""


class SavedTable:
    """Its pickle holds the table's rows, and loads as a region that has them.

    `packed` turns them into what the pickler stores best, and `unpacked` turns them back.
    """

    def __init__(
        self, table: Table, packed: Callable[[Any], Any], unpacked: Callable[[Any], Any]
    ) -> None:
        self._table, self.packed, self._unpacked = table, packed, unpacked

    def __reduce__(self) -> tuple[Any, ...]:
        table, region = _whole(self._table), self._table.region
        rows = saved_rows(table)
        layout = table._layout._replace(shape=rows.shape)
        packed = self.packed(rows.reshape(-1).view(np.uint8))
        return _load, (*self._handles(), region.name, layout, self._unpacked, packed)

    def _handles(self) -> tuple[bytes, Optional[bytes]]:
        region = self._table.region
        return pickle.dumps(region._job), pickle.dumps(region) if region._is_frozen else None


def sealed_or_job(job: bytes, sealed: Optional[bytes]) -> Any:
    """A checkpoint may outlive its version, and its cluster too."""
    if sealed is not None:
        with contextlib.suppress(Error):
            return pickle.loads(sealed)
    try:
        return pickle.loads(job)
    except Error:
        return Job()._handle


def _load(
    job: bytes,
    sealed: Optional[bytes],
    name: str,
    layout: Layout,
    unpacked: Callable[[Any], Any],
    rows: Any,
) -> Any:
    if isinstance(found := sealed_or_job(job, sealed), Region):
        return found
    region = blank_copy(found, name, layout.size_bytes, layout.row_bytes)
    if header := _header_of(layout):
        region.scatter(0, header)
    table = Table._laid_out(region, layout._replace(torn_rows=True))  # Nobody else has it yet.
    values = unpacked(rows).view(layout.dtype).reshape(layout.shape)
    restore_rows(table, len(values), values.__getitem__)
    return region
