"""Compiled loops, which run without the GIL, and what the modules that use them read rows from."""

import ctypes
from ctypes import c_size_t, c_void_p
from typing import TYPE_CHECKING, Any, Optional, Union

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fairfetch._core.abi import PREFIX
from fairfetch.region import as_integers

if TYPE_CHECKING:
    from fairfetch.table import Table

Ids = NDArray[np.int64]
Rows = Union["Table", NDArray[Any]]

MOST_IDS = 1 << 30
MOST_CELLS_PER_ID = 16  # Zeroing more would take longer than hashing does.
_NO_IDS: Ids = np.empty(0, np.int64)

LIBRARY = str(PREFIX / "lib/fairfetch/_kernels.so")
_lib = ctypes.CDLL(LIBRARY)
_lib.sort_records.restype = None
_lib.sort_records.argtypes = [c_void_p, c_void_p, c_size_t, c_size_t]
_lib.number_ids.restype = c_size_t
_lib.number_ids.argtypes = [c_void_p, c_size_t, c_void_p, c_size_t, c_void_p, c_void_p, c_size_t]
_lib.number_dense_ids.restype = c_size_t
_lib.number_dense_ids.argtypes = _lib.number_ids.argtypes[:-1]


def checked_ids(ids: ArrayLike, end: int, what: str) -> Ids:
    """Contiguous, and from 0 up to `end`: a table would count negative ids from its end."""
    array = np.asarray(as_integers(ids), order="C")
    unsigned = array.view(np.uint64)
    if array.size > 0 and int(unsigned.max()) >= end:
        raise IndexError(f"{what} {array.flat[unsigned.argmax()]} is not from 0 to {end - 1}")
    return array


def number_ids(
    ids: Ids, known: Ids = _NO_IDS, out: Optional[Ids] = None, end: Optional[int] = None
) -> tuple[Ids, Ids]:
    """`known` and then the other distinct ids as they come, and each id's first place in those.

    The places go to `out`, which may be `ids`. Give `end` if all are known to be from 0 up to that.
    """
    most = known.size + ids.size
    if most > MOST_IDS:
        raise ValueError(f"a batch may have {MOST_IDS} ids, not {most}")
    distinct = np.empty(most, np.int64)
    places = np.empty(ids.shape, np.int64) if out is None else out
    distinct[:known.size] = known
    arrays = ids.ctypes.data, ids.size, distinct.ctypes.data, known.size, places.ctypes.data
    if end is not None and end <= MOST_CELLS_PER_ID * most:
        cells = np.zeros(end, np.uint32)
        count = _lib.number_dense_ids(*arrays, cells.ctypes.data)
    else:
        cells = np.zeros(2 << most.bit_length(), np.uint32)
        count = _lib.number_ids(*arrays, cells.ctypes.data, cells.size)
    return distinct[:count], places


def sort_records(records: NDArray[np.uint64]) -> None:
    """Sorts contiguous rows of one or two words by the first, and keeps the order of equal ones."""
    spare = np.empty_like(records)
    _lib.sort_records(records.ctypes.data, spare.ctypes.data, *records.shape)
