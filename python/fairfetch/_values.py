"""Which arrays are wholly said by their dtype, shape and bytes, and how to get those bytes."""

from typing import Any, Iterator

import numpy as np
from numpy.typing import ArrayLike, DTypeLike, NDArray

from ._abi import BLOCK_SIZE

_PLAIN_ARRAYS = (np.ndarray, np.memmap, np.recarray)
_NUMBERS = {bool, int, float, complex}


def plain(dtype: DTypeLike) -> "np.dtype[Any]":
    result = np.dtype(dtype)
    if result.hasobject:
        raise TypeError("Python objects can't be kept in far memory")
    return result


def _loss(source: Any, values: NDArray[Any]) -> str:
    """What `source` says that the values, which NumPy made of it, don't."""
    if type(values) not in _PLAIN_ARRAYS:
        return "its mask" if hasattr(values, "mask") else "what its class adds to an ndarray"
    if isinstance(source, np.ndarray):
        return ""
    if hasattr(type(source), "dtypes"):  # pandas. A series has one, and a frame several.
        dtypes = source.dtypes if values.ndim > 1 else [source.dtypes]
        if any(not isinstance(each, np.dtype) or each != values.dtype for each in dtypes):
            return f"the dtypes of its columns, which would all become {values.dtype}"
    elif isinstance(getattr(source, "null_count", None), int) and source.null_count:  # Arrow.
        return "its nulls"
    return "its units" if hasattr(type(source), "units") else ""


def plain_array(source: ArrayLike) -> NDArray[Any]:
    """As numpy.asarray, but raises TypeError where that would drop a part of the meaning."""
    if isinstance(source, (list, tuple)):
        for part in source:
            if type(part) not in _NUMBERS:
                plain_array(part)
    values = np.asanyarray(source)
    if loss := _loss(source, values):
        raise TypeError(
            f"this {type(source).__name__} would lose {loss}: convert it to plain ndarrays first"
        )
    plain(values.dtype)
    return np.asarray(values)


def bytes_of(array: NDArray[Any]) -> NDArray[np.uint8]:
    return np.ascontiguousarray(plain_array(array)).reshape(-1).view(np.uint8)


def _pieces(array: NDArray[Any], most_bytes: int) -> Iterator[NDArray[Any]]:
    """Views that hold the array's values in C order."""
    if array.ndim > 1 and array.nbytes // len(array) > most_bytes:
        for row in array:
            yield from _pieces(row, most_bytes)
    else:
        step = max(most_bytes * len(array) // array.nbytes, 1)
        yield from (array[start:start + step] for start in range(0, len(array), step))


def whole_blocks(array: NDArray[Any], step_bytes: int) -> Iterator[NDArray[np.uint8]]:
    """The array's bytes in C order, padded to a block, without a copy of them all at once."""
    rest = np.empty(0, np.uint8)
    for piece in _pieces(array, step_bytes) if array.nbytes else ():
        part = bytes_of(piece)
        missing = -rest.size % BLOCK_SIZE
        rest, part = np.concatenate([rest, part[:missing]]), part[missing:]
        if rest.size % BLOCK_SIZE == 0:
            end = part.size - part.size % BLOCK_SIZE
            yield from (blocks for blocks in (rest, part[:end]) if blocks.size)
            rest = part[end:]
    if rest.size:
        yield np.pad(rest, (0, BLOCK_SIZE - rest.size))
