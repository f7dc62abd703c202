"""`table[rows, columns]` as NumPy gives it, which reads only the rows that it needs."""

from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray

from fairfetch.region import STEP_BYTES

if TYPE_CHECKING:
    from fairfetch.table import Table

Index = tuple[Any, ...]


def read_only(rows: NDArray[Any]) -> NDArray[Any]:
    """For a copy that stands where NumPy would give a view, since a write to it would be lost."""
    rows.flags.writeable = False
    return rows


def _is_basic(part: Any) -> bool:
    is_integer = isinstance(part, (int, np.integer)) and not isinstance(part, bool)
    return is_integer or part is None or part is ... or isinstance(part, slice)


def _is_single(part: Any) -> bool:
    return _is_basic(part) or (np.ndim(part) == 0 and np.asarray(part).dtype != bool)


def _axes(part: Any) -> int:
    """How many of the table's it stands for."""
    if part is None or part is ...:
        return 0
    return np.ndim(part) if not _is_basic(part) and np.asarray(part).dtype == bool else 1


def whole_rows(index: Index, axes: int) -> Any:
    """The ids in an index that takes every column."""
    is_whole = all(part is ... or (isinstance(part, slice) and part == slice(None))
                   for part in index[1:])
    if not index or not is_whole or _axes(index[0]) != 1 or sum(map(_axes, index)) > axes:
        raise TypeError(
            "this call takes a table's rows by row alone. To change some columns, make a copy, "
            "`rows = table[ids].copy()`, and store it with `table[ids] = rows`"
        )
    return list(index[0]) if isinstance(index[0], tuple) else index[0]


def index_as_numpy(table: "Table", index: Index) -> NDArray[Any]:
    named = sum(map(_axes, index))
    if named > table.ndim:
        raise IndexError(f"too many indices: the table has {table.ndim} axes, not {named}")
    at = next((at for at, part in enumerate(index) if _axes(part)), len(index))
    dots = next((at for at, part in enumerate(index) if part is ...), len(index))
    if dots <= at and named < table.ndim:
        at, index = dots, (*index[:dots], slice(None), *index[dots:])
    before, ids, after = index[:at], index[at], index[at + 1:]
    result: NDArray[Any]
    if isinstance(ids, slice):
        # Otherwise NumPy may put another axis before the rows'.
        keeps_rows_first = not before and (len(after) == 1 or all(map(_is_basic, after)))
        if keeps_rows_first:
            result = _columns_in_steps(table, ids, after)
        else:
            result = table[ids][(*before, slice(None), *after)]
    else:
        numbers = table._row_numbers(list(ids) if isinstance(ids, tuple) else ids)
        if numbers.ndim and not before and all(p is ... or isinstance(p, slice) for p in after):
            return table[numbers][(*[slice(None)] * numbers.ndim, *after)]
        places = 0 if _is_basic(ids) else np.arange(numbers.size).reshape(numbers.shape)
        rows = table[numbers.ravel()]
        # A single record is a view of these, whichever kind of integer chooses it.
        rows.flags.writeable = not all(map(_is_single, index))
        result = rows[(*before, places, *after)]
    if isinstance(result, np.ndarray) and all(map(_is_basic, index)):  # NumPy would give a view.
        return read_only(result.copy()) if result.flags.writeable else result
    return result


def _columns_in_steps(table: "Table", ids: slice, columns: Index) -> NDArray[Any]:
    """So that one column of a large table needs no room for the others."""
    rows, step = table._range(ids), STEP_BYTES // max(table._row_bytes, 1) + 1
    first: NDArray[Any] = table._read_range(rows[:step])[(slice(None), *columns)]
    if len(rows) <= step:
        return first
    result = np.empty((len(rows), *first.shape[1:]), table.dtype)
    result[:step] = first
    for at in range(step, len(rows), step):
        result[at:at + step] = table._read_range(rows[at:at + step])[(slice(None), *columns)]
    return result
