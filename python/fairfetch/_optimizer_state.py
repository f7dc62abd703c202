"""What an optimizer keeps for one table: a state for each row, and a count of steps."""

import copy
import ctypes
import mmap
from collections.abc import Iterable, Iterator
from typing import Any, SupportsIndex

import numpy as np
from numpy.typing import NDArray

from ._abi import CRows, Handle, check, lib
from ._kernels import Rows
from ._keyed_state import keys_beyond
from ._layout import Layout
from ._state import gathered, parts
from ._step_abi import CStep, Method, Terms, real_of
from .region import Region
from ._tensors import as_array, as_tensor
from .keyed import KeyedTable
from .table import Table, stand_ins

_COUNT = Layout(np.dtype(np.int64), (1,), 0)
_CACHE_LINE_BYTES = 64


class State:
    """A Table's is at its servers, and all its optimizers of one method share it.

    An array's is in memory that forked processes share.
    """

    rows: Rows
    count: Rows  # One number.

    def __init__(self, table: Rows, method: Method) -> None:
        self.table, self._terms = table, Terms(method)
        real, columns = real_of(table), table.shape[1]
        width = {Method.ROW_WISE_ADAGRAD: 1, Method.ADAM: 2 * columns}.get(method, columns)
        length = 0 if isinstance(table, KeyedTable) else len(table)
        layout = Layout(real, (length, width), _CACHE_LINE_BYTES)
        if isinstance(table, Table):
            self._open(table, layout)
        else:
            memory = mmap.mmap(-1, layout.size_bytes)
            self.rows = np.ndarray(layout.shape, real, memory, layout.offset)
            self.count = np.ndarray(_COUNT.shape, _COUNT.dtype, memory)

    def _open(self, table: Table, layout: Layout) -> None:
        job, found = table.region._job, CRows()
        handle = Handle(lib.ff_close, job)
        try:
            check(lib.ff_open_state(ctypes.byref(CStep(table, self._terms)), ctypes.byref(found)))
        finally:
            ctypes.cast(handle.out(), ctypes.POINTER(ctypes.c_void_p))[0] = found.region
        region = Region(f"state of {table.region.name}", handle)
        job.regions.add(region)
        self.rows = Table._laid_out(region, layout._replace(offset=found.first_byte))
        self.count = Table._laid_out(region, _COUNT)

    def __deepcopy__(self, memo: dict[int, Any]) -> "State":
        return _filled(copy.deepcopy(self.table, memo), self._terms.method, *self.saved().values())

    def __reduce_ex__(self, protocol: SupportsIndex) -> Any:
        """A pickle that holds a copy of the table, as torch.save's does, has one of this too."""
        if not isinstance(self.table, Table) or not any(each(self.table) for each in stand_ins):
            return super().__reduce_ex__(protocol)
        return _filled, (self.table, self._terms.method, *self.saved().values())

    @property
    def shape(self) -> tuple[int, int]:
        return len(self.table), self.rows.shape[1]

    def _set(self, ids: NDArray[np.int64], rows: NDArray[Any]) -> None:
        step = CStep(self.table, self._terms, self.rows).of(ids, np.asarray(rows, self.rows.dtype))
        check(lib.ff_set_states(ctypes.byref(step), 1))

    def saved(self) -> dict[str, Any]:
        """Copies of the count and the rows, as a state_dict has them."""
        if isinstance(rows := self.rows, Table):
            length = len(self.table)
            numbers = (np.arange(part.start, part.stop) for part in self._parts(length))
            copied = _read_states(rows, numbers, length)
        else:
            copied = rows.copy()
        return {"step": int(self.count[0]), "rows": as_tensor(copied)}

    def _parts(self, length: int) -> Iterator[slice]:
        return parts(np.broadcast_to(np.zeros((), self.rows.dtype), (length, self.rows.shape[1])))

    def fits(self, saved: dict[str, Any]) -> bool:
        return "keys" not in saved and self.shape == tuple(saved["rows"].shape)

    def load(self, saved: dict[str, Any]) -> None:
        rows = as_array(saved["rows"])
        if isinstance(self.rows, Table):
            for part in self._parts(len(rows)):
                self._set(np.arange(part.start, part.stop), rows[part])
        else:
            self.rows[:] = rows
        self.count[0] = saved["step"]


class KeyedState(State):
    """It is saved by key, since another table would give the keys other rows."""

    table: KeyedTable
    rows: Table

    def saved(self) -> dict[str, Any]:
        keys = self.table.keys()
        numbers = (self.table._numbers_of(keys[part]) for part in self._parts(len(keys)))
        rows = _read_states(self.rows, numbers, len(keys))
        return {"step": int(self.count[0]), "rows": as_tensor(rows), "keys": as_tensor(keys)}

    def fits(self, saved: dict[str, Any]) -> bool:
        return "keys" in saved and saved["rows"].shape == (len(saved["keys"]), self.rows.shape[1])

    def load(self, saved: dict[str, Any]) -> None:
        keys, rows = as_array(saved["keys"]), as_array(saved["rows"])
        for part in self.table._parts(keys):
            self._set(keys[part], rows[part])
        for newer in keys_beyond(self.table, keys):
            self._set(newer, np.zeros((len(newer), rows.shape[1]), rows.dtype))
        self.count[0] = saved["step"]


def _read_states(states: Table, numbers: Iterable[NDArray[np.int64]], count: int) -> NDArray[Any]:
    """The region may not have grown with its table. Rows beyond it have taken no step."""
    states.region.refresh()
    layout, width = states._layout, states.shape[1]
    length = (states.region.size_bytes - layout.offset) // layout.row_bytes
    stored = Table._laid_out(states.region, layout._replace(shape=(length, width)))

    def read(some: NDArray[np.int64]) -> NDArray[Any]:
        if (is_stored := some < length).all():
            return stored[some]
        rows = np.zeros((len(some), width), layout.dtype)
        rows[is_stored] = stored[some[is_stored]]
        return rows

    return gathered(map(read, numbers), layout.dtype, (count, width))


def open_state(table: Rows, method: Method) -> State:
    return (KeyedState if isinstance(table, KeyedTable) else State)(table, method)


def _filled(table: Rows, method: Method, *saved: Any) -> State:
    state = open_state(table, method)
    state.load(dict(zip(("step", "rows", "keys"), saved)))
    return state
