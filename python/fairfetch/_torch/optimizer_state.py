"""What an optimizer keeps for one table: a state for each row, and a count of steps."""

import copy
import ctypes
import functools
import mmap
from typing import Any, SupportsIndex

import numpy as np
import torch
from numpy.typing import NDArray

from fairfetch._core.abi import BLOCK_SIZE, Error, Status, check, lib
from fairfetch._core.calls import arguments_of
from fairfetch._core.layout import Layout
from fairfetch._interop.tensors import as_array, as_tensor
from fairfetch._tables.kernels import Rows
from fairfetch._tables.lost_blocks import lost_spans
from fairfetch._tables.state import gathered, parts
from fairfetch._tables.step_abi import CStep, Method, Terms, open_state, real_of
from fairfetch._torch.state_tensors import Source, is_state_of, state_tensor
from fairfetch.region import Region
from fairfetch.table import Table, stand_in_for

_COUNT = Layout(np.dtype(np.int64), (1,), 0)
_ROW_BYTES_AT = 8  # In Adam's state, after the count. 0 until an optimizer has opened it.
_CACHE_LINE_BYTES = 64


def _claim_for_rows(state: Region, table: Table) -> None:
    """Adam's states for two cuts of one table lie alike, but have their moments in other places."""
    own = np.int64(table._row_bytes).tobytes()
    try:
        if not state.gather(_ROW_BYTES_AT, len(own)).any():
            state.compare_swap(_ROW_BYTES_AT, bytes(len(own)), own)
        (found,) = state.gather(_ROW_BYTES_AT, len(own)).view(np.int64)
    except Error as error:
        if error.status in (Status.DATA_LOST, Status.CORRUPT):  # A load can bring it back.
            return
        raise
    if found not in (0, table._row_bytes):
        raise ValueError(
            f"Adam's state is for rows of {found} bytes, and {table!r} is cut into others: open it "
            f"with that shape, or delete .state/{table.region._id}.adam to start afresh"
        )


class State:
    """A Table's is at its servers, and all its optimizers of one method share it.

    An array's is in memory that forked processes share.
    """

    rows: Rows
    count: Rows  # One number.

    def __init__(self, table: Rows, method: Method, creates: bool = True) -> None:
        self.table, self._terms = table, Terms(method)
        layout = Layout(real_of(table), self.shape, _CACHE_LINE_BYTES)
        if isinstance(table, Table):
            self._open(table, layout, creates)
        else:
            memory = mmap.mmap(-1, layout.size_bytes)
            self.rows = np.ndarray(layout.shape, layout.dtype, memory, layout.offset)
            self.count = np.ndarray(_COUNT.shape, _COUNT.dtype, memory)

    def _open(self, table: Table, layout: Layout, creates: bool) -> None:
        found = open_state(table, self._terms.method, creates)
        region, self._is_inline = found.region, found.is_inline
        padded = layout.shape[0], found.row_bytes // layout.dtype.itemsize
        self.rows = Table._laid_out(region, layout._replace(shape=padded, offset=found.first_byte))
        self.count = Table._laid_out(region, _COUNT)
        if creates and self._terms.method == Method.ADAM:
            _claim_for_rows(region, table)

    def __deepcopy__(self, memo: dict[int, Any]) -> "State":
        return _filled(copy.deepcopy(self.table, memo), self._terms.method, *self.saved())

    def __reduce_ex__(self, protocol: SupportsIndex) -> Any:
        """A pickle that holds a copy of the table, as torch.save's does, has one of this too."""
        if not isinstance(self.table, Table) or not (saved := stand_in_for(self.table)):
            return super().__reduce_ex__(protocol)
        count, rows = self.saved()
        return _filled, (self.table, self._terms.method, count, saved.packed(rows))

    @property
    def shape(self) -> tuple[int, int]:
        """Without the padding that `rows` may have."""
        return len(self.table), self._width

    @property
    def _width(self) -> int:
        columns = self.table.shape[1]
        widths = {Method.ROW_WISE_ADAGRAD: 1, Method.ADAM: 2 * columns}
        return widths.get(self._terms.method, columns)

    def fits(self, saved: dict[str, Any]) -> bool:
        return self.shape == tuple(saved["rows"].shape) and "keys" not in saved

    def _padded(self, rows: NDArray[Any]) -> NDArray[Any]:
        padded = np.zeros((len(rows), self.rows.shape[1]), self.rows.dtype)
        padded[:, :rows.shape[1]] = rows
        return padded

    def _set(self, ids: NDArray[np.int64], rows: NDArray[Any]) -> None:
        step = CStep(self.table, self._terms, self.rows).of(ids, self._padded(rows))
        check(lib.ff_set_states(ctypes.byref(step), 1))

    @functools.cached_property
    def _is_inline(self) -> bool:
        """Whether `rows` has only the states' shape. Pickles up to release 0.6 don't say."""
        table = self.table
        return isinstance(table, Table) and open_state(table, self._terms.method).is_inline

    def _read(self, stored: Table, part: slice) -> NDArray[Any]:
        if not self._is_inline:
            rows: NDArray[Any] = stored[part]
            return rows
        ids = np.arange(part.start, part.stop)
        rows = np.empty((len(ids), stored.shape[1]), stored.dtype)
        check(lib.ff_get_states(ctypes.byref(CStep(self.table, self._terms, stored).of(ids, rows))))
        return rows

    def _caught_up(self, rows: Table) -> Table:
        """With a row for each of the table's, which may have grown."""
        shape = len(self.table), rows.shape[1]
        self.make_room(shape[0])
        return Table._laid_out(rows.region, rows._layout._replace(shape=shape))

    def make_room(self, rows: int) -> None:
        """A step would do that too, but its FULL doesn't tell whether any row has changed."""
        if not isinstance(self.rows, Table) or self._is_inline:
            return
        region, size_bytes = self.rows.region, self.rows._offset + rows * self.rows._row_bytes
        if not region.holds(size_bytes):
            self._set(np.arange(0), np.empty((0, 0)))  # For the spare rows too, if they fit.
        if not region.holds(size_bytes):
            region.grow(size_bytes)

    def saved(self) -> tuple[int, NDArray[Any]]:
        """Copies of the count and the rows."""
        if not isinstance(self.rows, Table):
            return int(self.count[0]), self.rows.copy()
        count, stored, columns = int(self.count[0]), self._caught_up(self.rows), self.shape[1]
        pieces = (self._read(stored, part)[:, :columns] for part in parts(stored))
        return count, gathered(pieces, stored.dtype, (len(stored), columns))

    def _sources(self, rows: Table) -> dict[str, Source]:
        assert isinstance(self.table, Table)
        stored, regions = self._caught_up(rows), (rows.region, self.table.region)
        count = Table._laid_out(rows.region, _COUNT._replace(shape=(1, 1)))
        shape = stored.shape[0], self.shape[1]
        read = functools.partial(self._read, stored)
        return {"step": Source.of(count), "rows": Source(stored, shape, read, self._set, regions)}

    def views(self) -> dict[str, torch.Tensor]:
        """The count and the rows, for a state_dict."""
        if not isinstance(self.rows, Table):
            return {"step": as_tensor(self.count[:])[0], "rows": as_tensor(self.rows)}
        step, rows = map(state_tensor, self._sources(self.rows).values())
        return {"step": step[0, 0], "rows": rows}

    def _is_own(self, saved: dict[str, Any], key: str) -> bool:
        rows = self.rows
        return isinstance(rows, Table) and is_state_of(self._sources(rows)[key], saved[key])

    def needs_load(self, saved: dict[str, Any]) -> bool:
        """Not if it is this very state. Raises ValueError if that leaves the intent in doubt."""
        return not (self._is_own(saved, "step") and self._is_own(saved, "rows"))

    def load_views(self, saved: dict[str, Any]) -> None:
        """Takes what `views` gave, or copies of that."""
        if self._is_own(saved, "rows"):
            self.count[0] = int(saved["step"])
        else:
            self.load(int(saved["step"]), as_array(saved["rows"]))

    def load(self, count: int, rows: NDArray[Any]) -> None:
        if not isinstance(self.rows, Table):
            self.rows[:], self.count[0] = rows, count
            return
        stored = self._caught_up(self.rows)
        try:
            self._set_all(stored, count, rows)
        except Error as error:
            if error.status != Status.DATA_LOST:
                raise
            self._write_lost_blocks(stored, count, rows)
            self._set_all(stored, count, rows)

    def _set_all(self, stored: Table, count: int, rows: NDArray[Any]) -> None:
        for part in parts(stored, slice(len(rows))):
            self._set(np.arange(part.start, part.stop), rows[part])
        self.count[0] = count

    def _write_lost_blocks(self, stored: Table, count: int, rows: NDArray[Any]) -> None:
        """A state is set row by row, and a lost block must be written whole."""
        region, offset, row_bytes = stored.region, stored._offset, stored._row_bytes
        region.write(0, np.int64(count).tobytes().ljust(BLOCK_SIZE, b"\0"))
        for span in lost_spans(region, BLOCK_SIZE):
            first, skipped = divmod(max(span.start - offset, 0), row_bytes)
            padded = self._padded(rows[first:first + len(span) // row_bytes + 2])
            image = bytes(max(offset - span.start, 0)) + padded.tobytes()[skipped:]
            region.scatter(span.start, image[:len(span)].ljust(len(span), b"\0"))


class _LateState(State):
    """In the older format of torch.save, releases up to 0.8 put the rows in a tensor, which is
    filled only after all has been unpickled. So it takes them when it is first used.
    """

    def __init__(self, table: Rows, method: Method, count: int, rows: torch.Tensor) -> None:
        self.table, self._terms, self._saved = table, Terms(method), (count, rows)

    def __getattr__(self, name: str) -> Any:
        if name not in ("rows", "count"):
            raise AttributeError(name)
        count, rows = self._saved
        self.__dict__ = vars(_filled(self.table, self._terms.method, count, as_array(rows)))
        self.__class__ = State  # type: ignore[assignment]
        return getattr(self, name)

    def __reduce_ex__(self, protocol: SupportsIndex) -> Any:
        self.rows
        return self.__reduce_ex__(protocol)


def _filled(table: Rows, method: Method, count: int, rows: Any) -> State:
    if isinstance(rows, torch.Tensor) and arguments_of(torch.serialization._legacy_load):
        return _LateState(table, method, count, rows)
    state = State(table, method)
    state.load(count, np.asarray(rows))
    return state
