"""Moves a table's rows to and from a checkpoint, a part at a time."""

import contextlib
import math
import mmap
import pickle
import tempfile
from typing import Any, Callable, Iterable, Iterator, Optional, Union, cast

import numpy as np
from numpy.typing import NDArray

from ._abi import Error
from ._kernels import Rows
from ._layout import Layout
from ._membership import Membership
from .job import Job
from .region import STEP_BYTES, Region, blank_copy
from .table import Table

RowsOf = Callable[[slice], NDArray[Any]]

_MAP_NORESERVE = getattr(mmap, "MAP_NORESERVE", 0x4000)  # Python names it since 3.13.


def parts(table: Rows, span: slice = slice(None)) -> Iterator[slice]:
    """Cuts these consecutive rows into parts that fit in local memory."""
    step = max(STEP_BYTES * len(table) // max(table.nbytes, 1), 1)
    first, end, _ = span.indices(len(table))
    return (slice(start, min(start + step, end)) for start in range(first, end, step))


def is_frozen(table: Rows) -> bool:
    return table.region._is_frozen if isinstance(table, Table) else not table.flags.writeable


def identity(table: Optional[Rows]) -> object:
    """The same for every opening of a table, and for every view of all of an array."""
    if isinstance(table, np.ndarray):
        return table.ctypes.data, table.strides, table.shape, table.dtype
    return None if table is None else (table.region._id, table.shape, table.dtype)


def has_rows(table: Rows, rows_of: RowsOf, span: slice = slice(None)) -> bool:
    return all(table[part].tobytes() == rows_of(part).tobytes() for part in parts(table, span))


def gathered(
    pieces: Iterable[NDArray[Any]], dtype: "np.dtype[Any]", shape: tuple[int, ...]
) -> NDArray[Any]:
    """One array of them, in pages of its own. A large one lies in a temporary file, since it may
    not fit in local memory. Either is private, as any array is after a fork.
    """
    size = math.prod(shape) * dtype.itemsize
    if size <= STEP_BYTES:
        rows: NDArray[Any] = np.ndarray(shape, dtype, mmap.mmap(-1, size or 1, mmap.MAP_PRIVATE))
        return np.concatenate([rows[:0], *pieces], out=rows)
    with tempfile.TemporaryFile(prefix="fairfetch-state-") as file:
        for piece in pieces:
            file.write(piece.view(np.uint8).data)
        file.flush()
        # Only the pages that are changed take memory.
        mapping = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE | _MAP_NORESERVE)
    return np.ndarray(shape, dtype, mapping)


def saved_rows(table: Rows) -> NDArray[Any]:
    """A copy."""
    return gathered((table[part] for part in parts(table)), table.dtype, table.shape)


def restore_rows(table: Rows, rows_of: RowsOf) -> None:
    """`rows_of(slice)` gives the saved rows. Raises ValueError if a sealed table has others."""
    for part in parts(table):
        rows = np.asarray(rows_of(part), table.dtype)
        if not is_frozen(table):
            table[part] = rows
        elif table[part].tobytes() != rows.tobytes():
            raise ValueError(f"{table!r} is sealed, and has other rows")


class SavedTable:
    """Its pickle holds the table's rows, and loads as a region that has them.

    `packed` turns them into what the pickler stores best, and `unpacked` turns them back.
    """

    def __init__(
        self, table: Table, packed: Callable[[Any], Any], unpacked: Callable[[Any], Any]
    ) -> None:
        self._table, self._packed, self._unpacked = table, packed, unpacked

    def _handles(self) -> tuple[bytes, Optional[bytes]]:
        region = self._table.region
        return pickle.dumps(region._job), pickle.dumps(region) if region._is_frozen else None

    def __reduce__(self) -> tuple[Any, ...]:
        table, region = self._table, self._table.region
        rows = self._packed(saved_rows(table).reshape(-1).view(np.uint8))
        return _load, (*self._handles(), region.name, table._layout, self._unpacked, rows)


def sealed_or_job(job: bytes, sealed: Optional[bytes]) -> Union[Region, Membership]:
    """A checkpoint may outlive its version, and its cluster too."""
    if sealed is not None:
        with contextlib.suppress(Error):
            return cast(Region, pickle.loads(sealed))
    try:
        return cast(Membership, pickle.loads(job))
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
    table = Table._laid_out(region, layout._replace(torn_rows=True))  # Nobody else has it yet.
    restore_rows(table, unpacked(rows).view(layout.dtype).reshape(layout.shape).__getitem__)
    return region
