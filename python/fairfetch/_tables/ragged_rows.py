"""Turns strings or lists, of Python or of Arrow, into their values back to back."""

import datetime
import enum
from typing import Any, Mapping, NamedTuple, Optional

import numpy as np
from numpy.typing import NDArray

from fairfetch._core.values import _survives, exact_array, plain_array

_TIMES = datetime.date, datetime.timedelta


class RowKind(enum.IntEnum):
    """As it is stored."""

    STR = 0
    BYTES = 1
    LIST = 2


class Flat(NamedTuple):
    kind: Optional[RowKind]  # None if no row tells.
    values: Optional[NDArray[Any]]  # None if nothing tells their dtype.
    lengths: NDArray[np.int64]  # -1 for a null.
    is_large: bool = False  # Whether Arrow's type has offsets of 64 bits.


def flatten(rows: Any) -> Flat:
    if hasattr(rows, "to_list") and hasattr(rows, "dtype") and _holds_objects(rows):
        rows = _objects_of(rows)
    is_arrows = hasattr(rows, "__arrow_c_array__") or hasattr(rows, "__arrow_c_stream__")
    flat = _of_arrow(rows) if is_arrows else _of_python(rows)
    if flat.values is not None and (flat.values.ndim != 1 or flat.values.dtype.kind in "SUV"):
        raise TypeError(f"a list must hold numbers or times, not {flat.values.dtype}")
    return flat


def _holds_objects(column: Any) -> bool:
    """Such a column declares no type. Arrow would guess one, or be given the objects' addresses."""
    values = column.dtype.categories if str(column.dtype) == "category" else column
    return str(values.dtype).lower() == "object"


def _objects_of(column: Any) -> list[Any]:
    """With None for each of pandas' kinds of null."""
    nulls = column.isna() if hasattr(column, "isna") else column.is_null()
    return [None if is_null else row for row, is_null in zip(column.to_list(), nulls)]


def _as_numpy_time(value: Any) -> Any:
    if getattr(value, "tzinfo", None) is not None:
        raise TypeError("this list would lose its time zone: convert its times to UTC, with none")
    if hasattr(value, "to_numpy"):  # Those of pandas have nanoseconds.
        return value.to_numpy()
    if isinstance(value, datetime.date):
        return np.datetime64(value)
    if not isinstance(value, datetime.timedelta):
        return value
    if np.timedelta64(value).item() != value:
        raise TypeError(f"this list would lose {value}, which is too long for NumPy's times")
    return np.timedelta64(value)


def _of_list(row: Any) -> NDArray[Any]:
    if isinstance(row, (list, tuple)) and row and isinstance(row[0], _TIMES):
        row = list(map(_as_numpy_time, row))
    return exact_array(row)


def _of_arrow(rows: Any) -> Flat:
    import pyarrow as pa  # The package doesn't need it.

    if not isinstance(rows, (pa.Array, pa.ChunkedArray)):
        rows = pa.array(rows) if hasattr(rows, "__arrow_c_array__") else pa.chunked_array(rows)
    is_encoded = pa.types.is_dictionary(rows.type)
    declared = rows.type.value_type if is_encoded else rows.type
    name = str(declared).partition("<")[0]
    if "list" in name:
        kind, wide = RowKind.LIST, pa.large_list(declared.value_type)
    elif "string" in name:
        kind, wide = RowKind.STR, pa.large_string()
    elif "binary" in name:
        kind, wide = RowKind.BYTES, pa.large_binary()
    elif name == "null":
        return Flat(None, None, np.full(len(rows), -1))
    else:
        raise TypeError(f"rows must be strings, bytes or lists, not {rows.type}")
    if name.endswith("list_view"):  # Arrow's cast would take its offsets for a plain list's.
        raise TypeError(f"convert this {rows.type} to a plain list first")
    if is_encoded:  # Arrow can't decode a dictionary of views.
        rows = rows.cast(pa.dictionary(rows.type.index_type, wide))
    array = rows.cast(wide)
    if isinstance(array, pa.ChunkedArray):
        array = array.chunk(0) if array.num_chunks == 1 else array.combine_chunks()
    offsets = np.zeros(1, np.int64)
    if len(array) > 0:
        offsets = np.frombuffer(array.buffers()[1], np.int64, len(array) + 1, 8 * array.offset)
    lengths, is_null = np.diff(offsets), np.asarray(array.is_null(), bool)
    if kind == RowKind.LIST:
        values = plain_array(array.flatten())
    else:
        values = np.frombuffer(array.buffers()[2] or b"", np.uint8)[offsets[0]:offsets[-1]]
        if lengths[is_null].any():  # A null may hide bytes.
            values = values[np.repeat(~is_null, lengths)]
    return Flat(kind, values, np.where(is_null, -1, lengths), name.startswith("large_"))


def _kind_of(row_type: type) -> RowKind:
    if issubclass(row_type, str):
        return RowKind.STR
    return RowKind.BYTES if issubclass(row_type, (bytes, bytearray)) else RowKind.LIST


def _of_python(rows: Any) -> Flat:
    if isinstance(rows, (str, bytes, Mapping)) or not hasattr(rows, "__getitem__"):
        raise TypeError(f"give a sequence of rows, or chunks of them, not a {type(rows).__name__}")
    present = [row for row in rows if row is not None]
    kinds = set(map(_kind_of, set(map(type, present))))
    if len(kinds) > 1:
        raise TypeError("rows must be all strings, all bytes or all lists")
    kind, values = next(iter(kinds), None), None
    if kind == RowKind.LIST:
        present = list(map(_of_list, present))
        values = _joined(present)
    elif kind is not None:
        present = list(map(str.encode, present)) if kind == RowKind.STR else present
        values = np.frombuffer(b"".join(present), np.uint8)
    lengths = np.full(len(rows), -1)
    lengths[np.array([row is not None for row in rows], bool)] = list(map(len, present))
    return Flat(kind, values, lengths)


def _joined(lists: list[NDArray[Any]]) -> Optional[NDArray[Any]]:
    if any(each.ndim != 1 for each in lists):
        raise TypeError("each row must be a string, bytes, or a list with one axis")
    filled = [each for each in lists if each.size > 0]  # NumPy calls an empty list float64.
    if not filled:
        return None
    values: NDArray[Any] = np.concatenate(filled)
    if not all(each.dtype == values.dtype or _survives(each, values.dtype) for each in filled):
        raise TypeError(f"these lists would lose values, which would all become {values.dtype}")
    return values


def for_arrow(values: NDArray[Any]) -> NDArray[Any]:
    """Arrow takes only native byte order, and would drop the 10 of a unit such as [10s]."""
    dtype = values.dtype.newbyteorder("=")
    if dtype.kind in "mM" and (unit := np.datetime_data(dtype))[1] != 1:
        dtype = np.dtype(f"{dtype.kind}8[{unit[0]}]")
        if not _survives(values, dtype):
            raise ValueError(f"Arrow has no {values.dtype}, and these times don't fit {dtype}")
    return values.astype(dtype, copy=False)
