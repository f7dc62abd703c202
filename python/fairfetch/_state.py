"""Moves a table's rows to and from a checkpoint, a part at a time."""

import tempfile
from typing import Any, Callable, Iterator

import numpy as np
from numpy.typing import NDArray

from .region import STEP_BYTES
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
