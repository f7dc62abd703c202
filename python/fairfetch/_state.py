"""Moves a table's rows to and from a checkpoint, a part at a time."""

import contextlib
import pickle
import tempfile
from typing import Any, Callable, Iterator, Optional

import numpy as np
from numpy.typing import NDArray

from ._abi import Error
from ._layout import Layout
from .job import Job
from .region import STEP_BYTES, blank_copy
from .table import Table


def _parts(table: Table) -> Iterator[slice]:
    step = max(STEP_BYTES // max(table._row_bytes, 1), 1)
    return (slice(start, start + step) for start in range(0, len(table), step))


def saved_rows(table: Table) -> NDArray[Any]:
    """A copy. A large one lies in a temporary file, since it may not fit in local memory."""
    if table.nbytes <= STEP_BYTES:
        return table[:]
    with tempfile.TemporaryFile(prefix="fairfetch-state-") as file:
        for part in _parts(table):
            file.write(table[part].view(np.uint8).data)
        file.flush()
        return np.memmap(file, table.dtype, "r+", shape=table.shape)


def restore_rows(table: Table, rows_of: Callable[[slice], NDArray[Any]]) -> None:
    """`rows_of(slice)` gives the saved rows. Raises ValueError if a sealed table has others."""
    for part in _parts(table):
        rows = np.asarray(rows_of(part), table.dtype)
        if not table.region._is_frozen:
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

    def __reduce__(self) -> tuple[Any, ...]:
        table, region = self._table, self._table.region
        handles = pickle.dumps(region._job), pickle.dumps(region) if region._is_frozen else None
        rows = self._packed(saved_rows(table).reshape(-1).view(np.uint8))
        return _load, (*handles, region.name, table._layout, self._unpacked, rows)


def _load(
    job: bytes,
    sealed: Optional[bytes],
    name: str,
    layout: Layout,
    unpacked: Callable[[Any], Any],
    rows: Any,
) -> Any:
    """A checkpoint may outlive its version, and its cluster too."""
    if sealed is not None:
        with contextlib.suppress(Error):
            return pickle.loads(sealed)
    try:
        membership = pickle.loads(job)
    except Error:
        membership = Job()._handle
    region = blank_copy(membership, name, layout.size_bytes, layout.row_bytes)
    table = Table._laid_out(region, layout)
    restore_rows(table, unpacked(rows).view(layout.dtype).reshape(layout.shape).__getitem__)
    return region
