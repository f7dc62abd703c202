"""What an optimizer keeps for one table: a state for each row, and a count of steps."""

import copy
import ctypes
import mmap
from typing import Any, SupportsIndex

import numpy as np
from numpy.typing import NDArray

from ._abi import Handle, check, lib
from ._kernels import Rows
from ._layout import Layout
from ._state import parts, saved_rows
from ._step_abi import CRows, CStep, Method, Terms, real_of
from .region import Region
from ._tensors import as_tensor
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
        layout = Layout(real_of(table), self.shape, _CACHE_LINE_BYTES)
        if isinstance(table, Table):
            self._open(table, layout)
        else:
            memory = mmap.mmap(-1, layout.size_bytes)
            self.rows = np.ndarray(layout.shape, layout.dtype, memory, layout.offset)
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
        padded = layout.shape[0], found.row_bytes // layout.dtype.itemsize
        self.rows = Table._laid_out(region, layout._replace(shape=padded, offset=found.first_byte))
        self.count = Table._laid_out(region, _COUNT)

    def __deepcopy__(self, memo: dict[int, Any]) -> "State":
        return _filled(copy.deepcopy(self.table, memo), self._terms.method, *self.saved())

    def __reduce_ex__(self, protocol: SupportsIndex) -> Any:
        """A pickle that holds a copy of the table, as torch.save's does, has one of this too."""
        if not isinstance(self.table, Table) or not any(each(self.table) for each in stand_ins):
            return super().__reduce_ex__(protocol)
        count, rows = self.saved()
        return _filled, (self.table, self._terms.method, count, as_tensor(rows))

    @property
    def shape(self) -> tuple[int, int]:
        """Without the padding that `rows` may have."""
        columns = self.table.shape[1]
        widths = {Method.ROW_WISE_ADAGRAD: 1, Method.ADAM: 2 * columns}
        return len(self.table), widths.get(self._terms.method, columns)

    def _set(self, ids: NDArray[np.int64], rows: NDArray[Any]) -> None:
        padded = np.zeros((len(ids), self.rows.shape[1]), self.rows.dtype)
        padded[:, :rows.shape[1]] = rows
        step = CStep(self.table, self._terms, self.rows).of(ids, padded)
        check(lib.ff_set_states(ctypes.byref(step), 1))

    def _caught_up(self, rows: Table) -> Table:
        """With a row for each of the table's, which may have grown."""
        shape = len(self.table), rows.shape[1]
        self._set(np.arange(0), np.empty((0, 0)))
        rows.region.refresh()
        return Table._laid_out(rows.region, rows._layout._replace(shape=shape))

    def saved(self) -> tuple[int, NDArray[Any]]:
        """Copies of the count and the rows."""
        if not isinstance(self.rows, Table):
            return int(self.count[0]), self.rows.copy()
        return int(self.count[0]), saved_rows(self._caught_up(self.rows), self.shape[1])

    def load(self, count: int, rows: NDArray[Any]) -> None:
        if isinstance(self.rows, Table):
            for part in parts(self._caught_up(self.rows), slice(len(rows))):
                self._set(np.arange(part.start, part.stop), rows[part])
        else:
            self.rows[:] = rows
        self.count[0] = count


def _filled(table: Rows, method: Method, count: int, rows: Any) -> State:
    state = State(table, method)
    state.load(count, np.asarray(rows))
    return state
