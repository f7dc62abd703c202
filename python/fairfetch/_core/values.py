"""Which arrays are wholly said by their dtype, shape and bytes, and how to get those bytes."""

import collections
import datetime
import numbers
import re
import sys
from typing import Any, Iterator, Mapping, Sequence, cast

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

_PLAIN_ARRAYS = (np.ndarray, np.memmap, np.recarray)
_NUMBERS = {bool, int, float, complex}
_SEQUENCES = (list, tuple, range, collections.deque)
_INTEGERS = re.compile(r"(?<!indices=)\bu?int\d", re.IGNORECASE)  # In any library's name of a type.


def plain(dtype: DTypeLike) -> "np.dtype[Any]":
    result = np.dtype(dtype)
    if result.hasobject:
        raise TypeError("Python objects can't be kept in far memory")
    return result


def _has_nulls(source: Any) -> bool:
    if hasattr(getattr(source, "type", None), "index_type"):  # Arrow counts only its indexes'.
        source = source.cast(source.type.value_type)
    count = getattr(source, "null_count", 0)  # Arrow's is a number, and Polars' a method.
    count = count() if callable(count) else count
    return isinstance(count, int) and count > 0


def _inner_columns(source: Any) -> list[Any]:
    """What a column of Polars is made of, if its rows are structs or arrays."""
    declared = type(getattr(source, "dtype", None)).__name__
    if declared == "Struct":
        return list(source.struct.unnest())
    return [source.reshape((-1,))] if declared == "Array" and len(source) > 0 else []


def _loss(source: Any, values: NDArray[Any]) -> str:
    """What `source` says that the values, which NumPy made of it, don't."""
    if type(values) not in _PLAIN_ARRAYS:
        return "its mask" if hasattr(values, "mask") else "what its class adds to an ndarray"
    if isinstance(source, np.ndarray):
        return ""
    kind = type(source)
    if hasattr(kind, "dtypes"):  # A series has one, and a frame several.
        dtypes = list(source.dtypes) if values.ndim > 1 else [source.dtypes]
    elif hasattr(kind, "isna"):  # Another column of pandas.
        dtypes = [source.dtype]
    elif hasattr(kind, "columns") and hasattr(kind, "schema"):  # A table of Arrow.
        if any(map(_has_nulls, source.columns)):
            return "its nulls"
        dtypes = [plain_array(column).dtype for column in source.columns]
    else:
        dtypes = [plain_array(column).dtype for column in _inner_columns(source)]
    if any(not isinstance(each, np.dtype) or each != values.dtype for each in dtypes):
        return f"the dtypes of its columns, which would all become {values.dtype}"
    if _has_nulls(source):
        return "its nulls"
    declared = getattr(source, "dtype", getattr(source, "type", ""))
    zoned = getattr(declared, "value_type", declared)
    if getattr(zoned, "tz", None) or getattr(zoned, "time_zone", None):  # Of Arrow, or Polars.
        return "its time zone"
    if values.dtype.kind == "f" and _INTEGERS.search(str(declared)):
        return f"its integers, which would become {values.dtype}"
    is_text = values.dtype.kind in "SU" and hasattr(source, "to_list")
    if is_text and not _survives(source.to_list(), values.dtype):
        return "a string's trailing zero bytes"
    return "its units" if hasattr(kind, "units") else ""


def plain_array(source: ArrayLike) -> NDArray[Any]:
    """As numpy.asarray, but raises TypeError where that would drop a part of the meaning."""
    if isinstance(source, getattr(sys.modules.get("torch"), "Tensor", ())):
        from fairfetch._interop.tensors import as_array  # The package doesn't need PyTorch.

        return as_array(cast(Any, source))
    if isinstance(source, _SEQUENCES):
        _check_parts(source, ColumnPlaces())
    elif not isinstance(source, np.ndarray) and isinstance(source, Mapping):
        raise TypeError(f"this {type(source).__name__} would lose its values: give those instead")
    values = np.asanyarray(source)
    if loss := _loss(source, values):
        raise TypeError(
            f"this {type(source).__name__} would lose {loss}: convert it to plain ndarrays first"
        )
    plain(values.dtype)
    return np.asarray(values)


def has_labels(source: object) -> bool:
    """Whether `source[ids]` may go by label and not by place, as it does in pandas."""
    return hasattr(type(source), "iloc")


def require_places(source: object, what: str) -> None:
    if has_labels(source):
        raise TypeError(
            f"{what} can't be a {type(source).__name__}, which goes by its labels: give its .values"
        )


def _check_parts(parts: Sequence[Any], places: "ColumnPlaces") -> None:
    for part in parts:
        if type(part) in _NUMBERS:
            continue
        if isinstance(part, _SEQUENCES):
            _check_parts(part, places)
        else:
            places.require(_column_names(part) or _field_names(part))
            plain_array(part)


def is_comparable(other: object, dtype: "np.dtype[Any]") -> bool:
    """Whether an ndarray of this dtype would compare each of its values with that."""
    if isinstance(other, (str, bytes)):
        return dtype.kind in "SUVMm"
    values = (numbers.Number, datetime.date, datetime.timedelta, *_SEQUENCES)
    return isinstance(other, values) or hasattr(type(other), "__array__")


def _survives(part: Any, common: "np.dtype[Any]") -> bool:
    """Whether a part of a sequence keeps its values in the dtype that NumPy chose for the whole."""
    if isinstance(part, _SEQUENCES):
        return all(_survives(each, common) for each in part)
    if common.kind in "fc" and type(part) in _NUMBERS:
        return type(part) is not int or float(part) == part
    if isinstance(part, (bytes, str)) and part and ord(part[-1:]) == 0:
        return False  # NumPy takes that for padding.
    given = np.asarray(part)
    if common.names and given.dtype.names:
        return all(_survives(given[name], common[name].base) for name in common.names)
    if given.dtype.kind in "mM" and given.dtype.kind == common.kind and given.dtype != common:
        try:
            back = given.astype(common).astype(given.dtype)
        except OverflowError:  # Older releases of NumPy wrap round instead.
            return False
        return bool(np.all((back == given) | np.isnat(given)))
    if given.dtype.kind in "iu" and common.kind in "fc":
        with np.errstate(invalid="ignore"):
            return bool(np.array_equal(given.astype(common).real.astype(given.dtype), given))
    return given.dtype.kind == common.kind or {given.dtype.kind, common.kind} <= set("biufc")


def exact_array(source: ArrayLike) -> NDArray[Any]:
    """As plain_array, and also refuses a sequence whose parts have no dtype that holds them all."""
    values = plain_array(source)
    is_mixed = isinstance(source, _SEQUENCES) and values.dtype.kind not in "biu"
    if is_mixed and not _survives(source, values.dtype):
        raise TypeError(
            f"this {type(source).__name__} would lose values, which would all become "
            f"{values.dtype}: store its parts apart, or as a structured array"
        )
    return values


class ColumnPlaces:
    """NumPy goes by the columns' places alone, so a name must not move to another."""

    def __init__(self, names: Sequence[object] = ()) -> None:
        self._places: dict[object, list[int]] = {}
        self.require(names)

    def require(self, names: Sequence[object]) -> None:
        new: dict[object, list[int]] = {}
        for place, name in enumerate(names):
            if name not in self._places:
                new.setdefault(name, []).append(place)
            elif place not in self._places[name]:
                raise ValueError(
                    f"the column {name!r} was at place {self._places[name][0]}, and is now at "
                    f"{place}: give the columns in one order"
                )
        self._places |= new


def _column_names(source: Any) -> Sequence[object]:
    if type(getattr(source, "dtype", None)).__name__ == "Struct":  # Of Polars.
        return list(source.struct.fields)
    kind = type(source)  # Arrow's have the first, and pandas' the second.
    names = (getattr(source, each) for each in ("column_names", "columns") if hasattr(kind, each))
    return list(next(names, ()))


def _field_names(row: Any) -> Sequence[object]:
    """The labels of a pandas Series, if they are names, as those of a frame's row are."""
    labels = row.index if has_labels(row) else ()
    return list(labels) if all(isinstance(each, str) for each in labels) else ()


def exact_chunks(chunks: Iterator[ArrayLike]) -> Iterator[NDArray[Any]]:
    places = ColumnPlaces()

    def checked(chunk: ArrayLike) -> NDArray[Any]:
        places.require(_column_names(chunk))
        return exact_array(chunk)

    return map(checked, chunks)


def bytes_of(array: NDArray[Any]) -> NDArray[np.uint8]:
    return np.ascontiguousarray(plain_array(array)).reshape(-1).view(np.uint8)


def pieces(array: NDArray[Any], most_bytes: int) -> Iterator[NDArray[Any]]:
    """Views that hold the array's values in C order."""
    if array.ndim > 1 and array.nbytes // len(array) > most_bytes:
        for row in array:
            yield from pieces(row, most_bytes)
    else:
        step = max(most_bytes * len(array) // array.nbytes, 1)
        yield from (array[start:start + step] for start in range(0, len(array), step))
