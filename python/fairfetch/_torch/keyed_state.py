"""An optimizer's state for a keyed table. It is saved by key, since rows' places are not kept."""

import copy
import ctypes
from typing import Any, SupportsIndex

import numpy as np
import torch
from numpy.typing import NDArray

from fairfetch._core.abi import check, lib
from fairfetch._interop.tensors import as_array, as_tensor
from fairfetch._tables.kernels import Ids, Rows
from fairfetch._tables.keyed_items import are_keys_for
from fairfetch._tables.numpy_index import read_only
from fairfetch._tables.state import gathered
from fairfetch._tables.step_abi import CStep, Method
from fairfetch._torch.optimizer_state import State
from fairfetch.keyed import KeyedTable
from fairfetch.table import stand_ins


class KeyedState(State):
    table: KeyedTable

    @property
    def shape(self) -> tuple[int, int]:
        """`rows` is never read by number."""
        return 0, self._width

    def make_room(self, rows: int) -> None:
        """Only the library knows the rows' numbers."""

    def __deepcopy__(self, memo: dict[int, Any]) -> State:
        return _filled(copy.deepcopy(self.table, memo), self._terms.method, self.views())

    def __reduce_ex__(self, protocol: SupportsIndex) -> Any:
        if not any(each(self.table) for each in stand_ins):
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
        saved = {"step": count, "rows": rows, "keys": keys}
        return {name: as_tensor(read_only(each)) for name, each in saved.items()}

    def fits(self, saved: dict[str, Any]) -> bool:
        shape = tuple(saved["rows"].shape)
        return "keys" in saved and are_keys_for(as_array(saved["keys"]), shape, self._width)

    def load_views(self, saved: dict[str, Any]) -> None:
        keys, rows = as_array(saved["keys"]), as_array(saved["rows"])
        for part in self.table._parts(keys):
            self._set(keys[part], rows[part])
        check(lib.ff_clear_other_states(self._step(keys, rows[:0])))
        self.count[0] = int(saved["step"])


def state_for(table: Rows, method: Method) -> State:
    return (KeyedState if isinstance(table, KeyedTable) else State)(table, method)


def _filled(table: KeyedTable, method: Method, saved: dict[str, Any]) -> State:
    state = KeyedState(table, method)
    state.load_views({name: as_tensor(np.asarray(each)) for name, each in saved.items()})
    return state
