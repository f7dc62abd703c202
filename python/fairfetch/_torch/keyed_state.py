"""An optimizer's state for a keyed table. It is saved by key, since rows' places are not kept."""

import copy
import ctypes
from typing import Any, Iterator, SupportsIndex

import numpy as np
import torch
from numpy.typing import NDArray

from fairfetch._core.abi import Error, Status, check, lib
from fairfetch._core.weak import WeakSet
from fairfetch._interop.tensors import as_array, as_tensor
from fairfetch._tables.kernels import Ids, Rows
from fairfetch._tables.keyed_items import are_keys_for
from fairfetch._tables.numpy_index import read_only
from fairfetch._tables.state import gathered, identity
from fairfetch._tables.step_abi import CStep, Method
from fairfetch._torch.optimizer_state import State
from fairfetch._torch.state_tensors import OWN_COPY, home_of, is_copy_of, state_copy
from fairfetch.keyed import KeyedTable
from fairfetch.table import Table, stand_in_for

_private: "WeakSet[KeyedState]" = WeakSet()  # A private table's states can't be opened by name.


class KeyedState(State):
    table: KeyedTable

    def __init__(self, table: KeyedTable, method: Method, creates: bool = True) -> None:
        super().__init__(table, method, creates)
        self._enlist()

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        self._enlist()

    def _enlist(self) -> None:
        if self.table.region.kind == "private":
            _private.add(self)

    @property
    def _origin(self) -> object:
        assert isinstance(self.rows, Table)
        return home_of(self.rows)

    @property
    def shape(self) -> tuple[int, int]:
        """`rows` is never read by number."""
        return 0, self._width

    def make_room(self, rows: int) -> None:
        """Only the library knows the rows' numbers."""

    def __deepcopy__(self, memo: dict[int, Any]) -> State:
        return _filled(copy.deepcopy(self.table, memo), self._terms.method, self.views())

    def __reduce_ex__(self, protocol: SupportsIndex) -> Any:
        if not stand_in_for(self.table):
            return object.__reduce_ex__(self, protocol)
        # The older format of torch.save fills its tensors too late, so these are arrays.
        saved = {name: as_array(each) for name, each in self.views().items()}
        return _filled, (self.table, self._terms.method, saved)

    def _step(self, keys: Ids, rows: NDArray[Any]) -> Any:
        return ctypes.byref(CStep(self.table, self._terms, self.rows).of(keys, rows))

    def _of(self, keys: Ids) -> NDArray[Any]:
        rows = np.empty((len(keys), self.rows.shape[1]), self.rows.dtype)
        check(lib.ff_get_states(self._step(keys, rows)))
        return rows[:, :self._width]

    def views(self) -> dict[str, torch.Tensor]:
        """They are copies, and refuse a change that would not reach the state."""
        count, keys = np.array(self.count[0]), self.table.keys()
        pieces = (self._of(keys[part]) for part in self.table._parts(keys))
        rows = gathered(pieces, self.rows.dtype, (len(keys), self._width))
        step, listed = (as_tensor(read_only(each)) for each in (count, keys))
        return {"step": step, "rows": state_copy(rows, self._origin), "keys": listed}

    def fits(self, saved: dict[str, Any]) -> bool:
        shape = tuple(saved["rows"].shape)
        return "keys" in saved and are_keys_for(as_array(saved["keys"]), shape, self._width)

    def needs_load(self, saved: dict[str, Any]) -> bool:
        if not is_copy_of(self._origin, saved["rows"]):
            return True
        keys, rows = as_array(saved["keys"]), as_array(saved["rows"])
        pairs = ((self._of(keys[part]), rows[part]) for part in self.table._parts(keys))
        if self.count[0] != int(saved["step"]) or any(x.tobytes() != y.tobytes() for x, y in pairs):
            raise ValueError(f"the optimizer's state of {self.table!r} {OWN_COPY}")
        return False

    def clear_others(self, keys: Ids) -> None:
        check(lib.ff_clear_other_states(self._step(keys, np.empty(0))))

    def load_views(self, saved: dict[str, Any]) -> None:
        keys, rows = as_array(saved["keys"]), as_array(saved["rows"])
        for part in self.table._parts(keys):
            self._set(keys[part], rows[part])
        self.clear_others(keys)
        self.count[0] = int(saved["step"])


def state_for(table: Rows, method: Method) -> State:
    return KeyedState(table, method) if isinstance(table, KeyedTable) else State(table, method)


def _states_of(table: KeyedTable) -> Iterator[KeyedState]:
    yield from (each for each in _private if identity(each.table) == identity(table))
    for method in set(Method) - {Method.SGD} if table.region.kind == "shared" else ():
        try:
            yield KeyedState(table, method, creates=False)
        except Error as error:
            if error.status != Status.NOT_FOUND:
                raise


def clear_other_states(table: KeyedTable, keys: Ids) -> None:
    """An id that has lost its row must start afresh, since no checkpoint would have its state."""
    for state in _states_of(table):
        state.clear_others(keys)


def _filled(table: KeyedTable, method: Method, saved: dict[str, Any]) -> State:
    state = KeyedState(table, method)
    state.load_views({name: as_tensor(np.asarray(each)) for name, each in saved.items()})
    return state
