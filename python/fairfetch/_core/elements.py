"""Which arrays can be added to in far memory, and as what."""

from typing import Any, Optional

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fairfetch._core.values import ColumnPlaces, plain, plain_array

# NumPy has no such type. This one survives a .npy file, and can't pass for integers.
BFLOAT16 = np.dtype([("bfloat16", "<u2")])

# The values of ff_element.
_NAMES = ["i1", "u1", "<i2", "<u2", "<i4", "<u4", "<i8", "<u8", "<f2", "", "<f4", "<f8"]
_ELEMENTS = {np.dtype(name) if name else BFLOAT16: number for number, name in enumerate(_NAMES, 1)}
_ELEMENTS |= {np.dtype("<c8"): _ELEMENTS[np.dtype("<f4")]}
_ELEMENTS |= {np.dtype("<c16"): _ELEMENTS[np.dtype("<f8")]}


def element_of(dtype: "np.dtype[Any]") -> Optional[int]:
    """None if such values can't be added."""
    return _ELEMENTS.get(BFLOAT16 if dtype.name == "bfloat16" else dtype)  # That of ml_dtypes.


def as_dtype(given: Any) -> "np.dtype[Any]":
    """Takes PyTorch's dtypes too, and "bfloat16"."""
    if type(given).__module__ == "torch":
        given = str(given).removeprefix("torch.")
    return BFLOAT16 if isinstance(given, str) and given == "bfloat16" else plain(given)


def as_rows(
    source: ArrayLike, dtype: "np.dtype[Any]", shape: tuple[int, ...], adds: bool
) -> NDArray[Any]:
    """Converts and broadcasts as NumPy's assignment does, but adds no fraction to an integer."""
    given = plain_array(source)
    are_integers = given.dtype.kind in "biu" and dtype.kind in "iu"
    loses = adds and not are_integers and not np.can_cast(given.dtype, dtype, "same_kind")
    if given.size > 0 and (loses or (given.dtype == BFLOAT16) != (dtype == BFLOAT16)):
        raise TypeError(f"a table of {dtype} can't take {given.dtype}: convert the rows first")
    if dtype.names and given.dtype.names:
        ColumnPlaces(dtype.names).require(given.dtype.names)
    rows = np.empty(shape, dtype)
    rows[...] = given if adds or hasattr(source, "__array__") else source
    return rows


def as_new_rows(source: ArrayLike, dtype: "np.dtype[Any]") -> NDArray[Any]:
    """As as_rows, in the source's own shape. It may round to floats, and changes nothing else."""
    given = plain_array(source)
    if given.dtype == dtype:
        return given
    if dtype.names and not given.dtype.names:
        given = np.asarray(source, _with_objects(dtype))
    rows = as_rows(source, dtype, given.shape, adds=False)
    if rows.size > 0 and not _has_values_of(rows, given):
        raise TypeError(f"a table of {dtype} would change these values: convert the rows first")
    return rows


def _with_objects(dtype: "np.dtype[Any]") -> "np.dtype[Any]":
    """Its fields hold whatever they are given."""
    names = dtype.names or ()
    fields = [(name, _with_objects(dtype[name].base), dtype[name].shape) for name in names]
    return np.dtype(fields or object)


def _has_values_of(rows: NDArray[Any], given: NDArray[Any]) -> bool:
    if rows.dtype.names and given.dtype.names:
        pairs = zip(rows.dtype.names, given.dtype.names)
        return all(_has_values_of(rows[own], given[other]) for own, other in pairs)
    if given.dtype.hasobject:
        given = np.array(given.tolist())
    return not np.count_nonzero(_changes(rows, given))  # `any` imports, which a finalizer can't.


def _as_meant(given: NDArray[Any], kind: str) -> NDArray[Any]:
    """Text and times, as the numbers or times that they stand for in that kind."""
    is_text = given.dtype.kind in "SU"
    if kind in "mM" and is_text:
        return given.astype(f"{kind}8")  # In the unit that they need.
    if is_text and kind in "iu":
        return np.array([*map(int, given.flat)], object).reshape(given.shape)
    if kind in "fc" and (is_text or given.dtype.hasobject):
        return given.astype(float if kind == "f" else complex)
    return given.astype(np.int64) if given.dtype.kind in "mM" and kind in "biufc" else given


def _changes(rows: NDArray[Any], source: NDArray[Any]) -> Any:
    kind = rows.dtype.kind
    if kind in "SU":
        return rows != source.astype(kind)
    given = _as_meant(source, kind)
    given_kind = given.dtype.kind
    if kind in "fc":
        overflows = np.isinf(rows) & ~np.isinf(given)
        return overflows | (given.imag != 0) if kind == "f" and given_kind == "c" else overflows
    if kind in "biu" and given_kind in "biufcO":  # Either way alone could wrap round, or round.
        return (rows != given) | (rows.astype(given.dtype) != given)
    if kind in "mM" and given_kind == kind:
        return (rows.astype(given.dtype) != given) & ~np.isnat(given)
    if kind in "mM":  # A number is a count of its units.
        return given_kind in "mM" or _changes(rows.astype(np.int64), given)
    if kind == "V":  # Bytes that are cut off.
        return given.itemsize > rows.itemsize
    return True  # Such as text for a truth value: all but "" would be True.
