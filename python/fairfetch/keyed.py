"""Tables of float32 rows under any 64-bit ids. keyed.h has the rules."""

import copy
import ctypes
import operator
from collections.abc import Iterator
from ctypes import c_char_p, c_int, c_size_t, c_uint32, c_uint64, c_void_p
from typing import Any, NoReturn, Optional

import numpy as np
from numpy.typing import NDArray

from ._abi import BLOCK_SIZE, Error, Handle, Status, check, lib, text, unsigned
from ._layout import Layout
from ._membership import Membership
from ._numpy_index import index_as_numpy, whole_rows
from .region import STEP_BYTES, Kind, Region, as_unsent_copy, region_options
from .table import Table

Keys = NDArray[np.int64]

_ANY_ID = -1  # In place of the number of rows. See table.h.
_DEFAULT_SCALE = 0.01


class KeyedRows(ctypes.Structure):
    _fields_ = [("dim", c_uint32), ("scale", ctypes.c_float), ("seed", c_uint64)]


for _call, _result, _arguments in (
    (lib.ff_create_keyed, c_int, [c_void_p, c_char_p, c_void_p, c_void_p, c_uint32, c_void_p]),
    (lib.ff_use_keys, c_int, [c_void_p, c_void_p]),
    (lib.ff_find_keys, c_int, [c_void_p, c_void_p, c_size_t, c_void_p]),
    (lib.ff_list_keys, c_int, [c_void_p, c_void_p, c_void_p]),
    (lib.ff_free_keys, None, [c_void_p]),
):
    _call.restype, _call.argtypes = _result, _arguments  # type: ignore[assignment]


def _bits_of(given: Any) -> int:
    if not -(1 << 63) <= (key := operator.index(given)) < 1 << 64:
        raise IndexError(f"id {key} doesn't fit in 64 bits")
    return key % (1 << 64)


def as_keys(ids: Any) -> Keys:
    """Contiguous, and with the same 64 bits."""
    if isinstance(ids, (slice, tuple)) or ids is ...:
        raise TypeError("a keyed table takes an id, or a list or array of them, as `keys()` gives")
    array = np.asarray(ids)
    # NumPy makes floats of a list with both negative and very large integers.
    if array.dtype == object or (array.dtype.kind == "f" and not hasattr(ids, "dtype")):
        exact = np.asarray(ids, object)
        array = np.fromiter(map(_bits_of, exact.flat), np.uint64).reshape(exact.shape)
    if array.dtype.kind not in "iu" and array.size > 0:
        raise TypeError(f"ids must be integers, not {array.dtype}")
    return np.asarray(array, np.int64, order="C")


class KeyedTable(Table):
    """A table whose ids are any 64 bits, so that -1 and 2**64 - 1 are one id.

    An id gets its row when it is first written, added to, or looked up by a module that learns.
    Until then it reads as the value that its row will start with, and takes no room.
    """

    dim: int
    seed: int
    scale: float

    def __init__(self, region: Region) -> None:
        rows = KeyedRows()
        check(lib.ff_use_keys(region._handle, ctypes.byref(rows)))
        self.dim, self.scale, self.seed = rows.dim, rows.scale, rows.seed
        super().__setstate__((region, Layout(np.dtype(np.float32), (_ANY_ID, self.dim), 0)))
        self.shape: Any = None, self.dim
        del self.size, self.nbytes

    def __setstate__(self, state: tuple[Region, Layout]) -> None:
        KeyedTable.__init__(self, state[0])

    def __repr__(self) -> str:
        return f"<fairfetch.KeyedTable {self.region.name!r}: float32[{self.dim}]>"

    def __len__(self) -> int:
        """How many ids have a row. It reads the whole index, about 20 bytes for each."""
        count = c_size_t()
        check(lib.ff_list_keys(self.region._handle, None, ctypes.byref(count)))
        return count.value

    def __bool__(self) -> bool:
        return True

    def keys(self) -> Keys:
        """The ids that have a row, sorted. Their `view(np.uint64)` has no negative ones."""
        listed, count = Handle(lib.ff_free_keys), c_size_t()
        check(lib.ff_list_keys(self.region._handle, listed.out(), ctypes.byref(count)))
        keys = np.empty(count.value, np.int64)
        ctypes.memmove(keys.ctypes.data, listed.address or 0, keys.nbytes)
        keys.sort()
        return keys

    def __iter__(self) -> Iterator[int]:
        return map(int, self.keys())

    def contains(self, ids: Any) -> NDArray[np.bool_]:
        """Whether each has a row."""
        return self._numbers_of(ids).astype(bool)

    def __contains__(self, key: Any) -> bool:
        return bool(self.contains(operator.index(key)))

    def _numbers_of(self, ids: Any) -> NDArray[np.int64]:
        keys = as_keys(ids)
        numbers = np.empty_like(keys)
        handle = self.region._handle
        check(lib.ff_find_keys(handle, keys.ctypes.data, keys.size, numbers.ctypes.data))
        return numbers

    def _row_numbers(self, ids: Any) -> Keys:
        return as_keys(whole_rows(ids, self.ndim) if isinstance(ids, tuple) else ids)

    _converted = _row_numbers

    def _look_up_slowly(self, ids: Any) -> NDArray[Any]:
        self.region._handle  # Raises if it is closed.
        if not isinstance(ids, tuple) or not ids:
            return self[as_keys(ids)]
        return index_as_numpy(self, (as_keys(ids[0])[()], *ids[1:]))

    def take(self, ids: Any, out: Optional[NDArray[Any]] = None, **as_numpy: Any) -> NDArray[Any]:
        if not as_numpy.items() <= {("axis", 0), ("mode", "raise")}:
            self._refuse()
        return super().take(ids, out)

    def _refuse(self, *arguments: Any, **keywords: Any) -> NoReturn:
        raise TypeError(f"the rows of {self!r} have no order: use their ids, which `keys()` lists")

    __array__ = __reversed__ = append = ranges = _refuse

    def __deepcopy__(self, memo: dict[int, Any]) -> "KeyedTable":
        """By its keys, since the bytes of an index that is growing may not fit together."""
        if self.region._is_frozen:
            return KeyedTable(copy.copy(self.region))
        if (key := -self.region._id) not in memo:
            twin = blank_table(self.region._job, self.region.name, self.dim, self.scale, self.seed)
            for part in self._parts(keys := self.keys()):
                twin[keys[part]] = self[keys[part]]
            memo[key] = twin.region
        return KeyedTable(memo[key])

    def _parts(self, keys: Keys) -> Iterator[slice]:
        """Cuts these into parts whose rows fit in local memory."""
        step = STEP_BYTES // self._row_bytes
        return (slice(start, start + step) for start in range(0, len(keys), step))


def _create(job: Membership, name: str, kind: Kind, rows: KeyedRows, min_servers: int) -> Region:
    options, handle = ctypes.byref(region_options(0, kind, False)), Handle(lib.ff_close, job)
    servers = unsigned("min_servers", min_servers, 32)
    check(lib.ff_create_keyed(job, text(name), options, ctypes.byref(rows), servers, handle.out()))
    return Region(name, handle)


def blank_table(job: Membership, name: str, dim: int, scale: float, seed: int) -> KeyedTable:
    """A private one, for a copy of the one that has this name."""
    region = _create(job, name.rpartition("/")[2], "private", KeyedRows(dim, scale, seed), 0)
    return KeyedTable(as_unsent_copy(region))


def open_or_create(job: Any, name: str, min_servers: int, **given: Any) -> KeyedTable:
    """`given` has the members of KeyedRows, or None for each that doesn't matter."""
    given = {what: value for what, value in given.items() if value is not None}
    if not 1 <= unsigned("dim", given.get("dim", 1), 32) <= BLOCK_SIZE // 4:
        raise ValueError(f"dim must be from 1 to {BLOCK_SIZE // 4}, not {given['dim']}")
    unsigned("seed", given.get("seed", 0), 64)
    rows = KeyedRows(**{"scale": _DEFAULT_SCALE, **given})
    if not 0 <= rows.scale < np.inf:
        raise ValueError(f"scale must be finite and 0 or more, not {given['scale']}")
    table = KeyedTable(_region(job, name, rows, min_servers))
    for what in given:
        if (found := getattr(table, what)) != getattr(rows, what):
            shown = np.float32(found) if what == "scale" else found
            raise ValueError(f"keyed table '{name}' has the {what} {shown!s}, not {given[what]}")
    return table


def _region(job: Any, name: str, rows: KeyedRows, min_servers: int) -> Any:
    """Others may be making it at the same time."""
    try:
        return job.open(name)
    except Error as error:
        if error.status != Status.NOT_FOUND or rows.dim == 0:
            raise
    try:
        return job._adopt(_create(job._handle, name, "shared", rows, min_servers))
    except Error as error:
        if error.status != Status.EXISTS:
            raise
    return job.open(name)
