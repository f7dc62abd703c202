"""Tables of float32 rows under any 64-bit ids. keyed.h has the rules."""

import copy
import ctypes
import operator
from collections.abc import Iterator
from ctypes import c_char_p, c_int, c_size_t, c_uint32, c_uint64, c_void_p
from typing import Any, NoReturn, Optional

import numpy as np
from numpy.typing import NDArray

from fairfetch._core.abi import BLOCK_SIZE, Handle, check, lib, text, unsigned
from fairfetch._core.layout import Layout
from fairfetch._core.membership import Membership
from fairfetch._tables.kernels import Ids
from fairfetch._tables.numpy_index import index_as_numpy, whole_rows
from fairfetch._tables.step_abi import Method
from fairfetch.region import STEP_BYTES, Region, as_unsent_copy
from fairfetch.table import Table

_ANY_ID = -1  # In place of the number of rows. See table.h.
_DEFAULT_SCALE = 0.01


class _Rows(ctypes.Structure):
    _fields_ = [("dim", c_uint32), ("scale", ctypes.c_float), ("seed", c_uint64)]


class _Options(ctypes.Structure):
    _fields_ = [("rows", _Rows), ("rule", c_int), ("min_servers", c_uint32), ("is_private", c_int)]


for _call, _result, _arguments in (
    (lib.ff_open_keyed, c_int, [c_void_p, c_char_p, c_void_p, c_void_p]),
    (lib.ff_use_keys, c_int, [c_void_p, c_void_p]),
    (lib.ff_has_keys, c_int, [c_void_p, c_void_p, c_size_t, c_void_p]),
    (lib.ff_list_keys, c_int, [c_void_p, c_void_p, c_void_p]),
    (lib.ff_free_keys, None, [c_void_p]),
    (lib.ff_forget_other_keys, c_int, [c_void_p, c_void_p, c_size_t]),
    (lib.ff_clear_other_states, c_int, [c_void_p]),
):
    _call.restype, _call.argtypes = _result, _arguments  # type: ignore[assignment]


def _bits_of(given: Any) -> int:
    if not -(1 << 63) <= (key := operator.index(given)) < 1 << 64:
        raise IndexError(f"id {key} doesn't fit in 64 bits")
    return key % (1 << 64)


def as_keys(ids: Any) -> Ids:
    """Contiguous, and with the same 64 bits."""
    if isinstance(ids, slice) or ids is ...:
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

    Programs that meet a new id together get one row, and none waits for another. A call that fails
    or is killed may leave some of its ids with rows that have their initial values.

    A table has about 3 billion rows at most, and ids can't be removed. Its index takes about 21
    bytes for each id. With no room left, a new id gives FULL, and the others keep working. Only the
    table's own tenant can make it grow, so a grantee can add ids only while it has spare room.

    Each opening remembers where the rows of the ids that it has met are, in 21 to 43 bytes each.
    That is beyond `local_bytes`, and at most half as much again, or 4 MiB. Any other id costs two
    more round trips unless its part of the index is cached, and `hint` and `take_async` wait for
    those.

    It differs from other tables in these ways too:

    - Slices, `append`, `ranges`, numpy.asarray, Arrow, a DataLoader, AveragedModel and a graph's
      features need numbered rows, and refuse it.
    - A module's `adagrad` must be another keyed table, made with `scale=0`, and its `padding_idx`
      must be from 0 to 2**63 - 1. The module gives zeros for that id, unless it has a row.
    - A module's `state_dict` has `weight_keys` and `weight_seed` beside `weight`, and an
      optimizer's has `keys`. They are read-only copies, so torch.distributed.checkpoint can save
      them but not load them. `load_state_dict` needs the same `scale` and `seed`, and leaves the
      table exactly the saved ids. The others lose their optimizers' states too. It refuses the very
      tensors that this table gave if that has changed since: to go back, load a copy.deepcopy.
    - A restore passes the rows through the node, and needs a snapshot with the same `dim`, `scale`
      and `seed`. Ids that came later have no row afterwards, but keep their room.
    - After blocks were lost, reads give DATA_LOST until the restore has ended, and new ids then
      need new room. Another table's snapshot can only replace it, so give the table's name.
    - `fairfetch get` fails if it gains ids meanwhile, and the mount and fsspec give EBUSY, so copy
      a snapshot. The file is of use only to `fairfetch put`.
    """

    dim: int
    seed: int
    scale: float

    def __init__(self, region: Region) -> None:
        rows = _Rows()
        check(lib.ff_use_keys(region._handle, ctypes.byref(rows)))
        self.dim, self.scale, self.seed = rows.dim, rows.scale, rows.seed
        self._lay_out(region, Layout(np.dtype(np.float32), (_ANY_ID, self.dim), 0))

    def __setstate__(self, state: tuple[Region, Layout]) -> None:
        self._take_over(*state)

    def _take_over(self, region: Region, layout: Layout) -> None:
        KeyedTable.__init__(self, region)

    def _take_length(self, layout: Layout) -> None:
        self._refuses_writes, self._layout, self._rows = False, layout, _ANY_ID
        self.shape: Any = None, self.dim

    def _confirm(self, end: int, /) -> None:
        """It has all ids."""

    def __repr__(self) -> str:
        return f"<fairfetch.KeyedTable {self.region.name!r}: float32[{self.dim}]>"

    def __len__(self) -> int:
        """How many ids have a row. It reads the whole index, about 20 bytes for each."""
        count = c_size_t()
        check(lib.ff_list_keys(self.region._handle, None, ctypes.byref(count)))
        return count.value

    def __bool__(self) -> bool:
        return True

    def keys(self) -> Ids:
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
        keys = as_keys(ids).copy()  # Another thread may change them.
        found = np.empty(keys.shape, bool)
        check(lib.ff_has_keys(self.region._handle, keys.ctypes.data, keys.size, found.ctypes.data))
        return found

    def __contains__(self, key: Any) -> bool:
        return bool(self.contains(operator.index(key)))

    def _row_numbers(self, ids: Any) -> Ids:
        return as_keys(whole_rows(ids, self.ndim) if isinstance(ids, tuple) else ids)

    _converted = _row_numbers

    def _look_up_slowly(self, ids: Any) -> NDArray[Any]:
        self.region._handle  # Raises if it is closed.
        if not isinstance(ids, tuple):
            return self[as_keys(ids)]
        return index_as_numpy(self, (as_keys(ids[0] if ids else ...)[()], *ids[1:]))

    def take(self, ids: Any, out: Optional[NDArray[Any]] = None, **as_numpy: Any) -> NDArray[Any]:
        if not as_numpy.items() <= {("axis", 0), ("mode", "raise")}:
            self._refuse()
        return super().take(ids, out)

    def pin(self) -> None:
        """With its index. Pin it again to keep what it has grown by."""
        self.region.pin()

    def _refuse(self, *arguments: Any, **keywords: Any) -> NoReturn:
        raise TypeError(f"the rows of {self!r} have no order: use their ids, which `keys()` lists")

    __array__ = __reversed__ = append = ranges = _refuse
    # Arrow and PyTorch's DataLoader would otherwise take it for a sequence of the ids from 0 on.
    __arrow_array__ = __getitems__ = _refuse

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

    def _parts(self, keys: Ids) -> Iterator[slice]:
        """Cuts these into parts whose rows fit in local memory."""
        step = STEP_BYTES // max(self._row_bytes, 64)
        return (slice(start, start + step) for start in range(0, len(keys), step))


def require_numbered(rows: object, what: str) -> None:
    if isinstance(rows, KeyedTable):
        raise TypeError(f"{what} must have rows that are numbered from 0, and {rows!r} has keys")


def _open(job: Membership, name: str, options: _Options) -> Region:
    handle = Handle(lib.ff_close, job)
    check(lib.ff_open_keyed(job, text(name), ctypes.byref(options), handle.out()))
    return Region(name, handle, is_published=True)


def blank_table(job: Membership, name: str, dim: int, scale: float, seed: int) -> KeyedTable:
    """A private one, for a copy of the one that has this name."""
    options = _Options(_Rows(dim, scale, seed), is_private=True)
    return KeyedTable(as_unsent_copy(_open(job, name.rpartition("/")[2], options)))


def open_or_create(
    job: Membership,
    name: str,
    dim: int,
    scale: Optional[float],
    seed: Optional[int],
    method: Method,
    min_servers: int,
) -> KeyedTable:
    if not 1 <= unsigned("dim", dim, 32) <= BLOCK_SIZE // 4:
        raise ValueError(f"dim must be from 1 to {BLOCK_SIZE // 4}, not {dim}")
    rows = _Rows(dim, _DEFAULT_SCALE if scale is None else scale, unsigned("seed", seed or 0, 64))
    if not 0 <= rows.scale < np.inf:
        raise ValueError(f"scale must be finite and 0 or more, not {scale}")
    options = _Options(rows, method, unsigned("min_servers", min_servers, 32))
    table = KeyedTable(_open(job, name, options))
    if seed is not None and table.seed != rows.seed:
        raise ValueError(f"keyed table '{name}' has the seed {table.seed}, not {seed}")
    if scale is not None and table.scale != rows.scale:
        raise ValueError(f"keyed table '{name}' has the scale {table.scale:g}, not {scale}")
    return table
