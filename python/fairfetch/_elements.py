"""Which arrays can be added to in far memory, and as what."""

from typing import Any, Optional

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ._values import ColumnPlaces, plain, plain_array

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
