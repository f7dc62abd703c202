"""The tensors that stand for tables in a state_dict.

Each is a copy. In PyTorch it would be the weights themselves, so a write to one goes to the table,
and to every other copy of that table.
"""

import contextlib
import ctypes
import mmap
import os
import sys
import threading
import weakref
from typing import Any, Iterator, NoReturn, Optional

import numpy as np
import torch
from numpy.typing import NDArray

from ._abi import Error
from ._calls import arguments_of
from ._guarded import GuardedTensor, Keeper
from ._kernels import Rows
from ._state import gathered, has_rows, identity, parts, writing_in_parts
from ._tensors import unguarded_tensor
from ._weak import WeakSet
from .table import Table

# Their result doesn't depend on what they overwrite.
_OVERWRITING = {"aten::copy_", "aten::fill_", "aten::zero_"}

_mprotect = ctypes.CDLL(None, use_errno=True).mprotect
_mprotect.argtypes = [ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int]

_copies: "WeakSet[_Copy]" = WeakSet()
_writing = threading.RLock()
os.register_at_fork(
    before=_writing.acquire, after_in_parent=_writing.release, after_in_child=_writing.release
)


def _read(table: Table, span: slice, dtype: "np.dtype[Any]") -> NDArray[Any]:
    pieces = (np.asarray(table[part], dtype) for part in parts(table, span))
    return gathered(pieces, dtype, (span.stop - span.start, *table.shape[1:]))


def _differing(left: NDArray[Any], right: NDArray[Any]) -> NDArray[np.intp]:
    """The numbers of the rows whose bytes differ."""
    return np.flatnonzero((left.view(np.uint8) != right.view(np.uint8)).any(1))


def _is_loading_checkpoint() -> bool:
    loader = sys.modules.get("torch.distributed.checkpoint.state_dict_loader")
    return loader is not None and arguments_of(loader._load_state_dict) is not None


class _Copy(Keeper):
    """Its memory is read-only between writes, so that no pointer can change it unnoticed."""

    def __init__(self, table: Table) -> None:
        self.table, self.identity = table, identity(table)
        native = table.dtype.newbyteorder("=")
        self.rows = _read(table, slice(0, len(table)), native)
        # The rows that something has been computed from, and that have yet to be checked.
        self.used: Optional[NDArray[np.bool_]] = None
        self.has_used_old_rows = False
        self._given: Optional[weakref.ref[torch.Tensor]] = None
        self._open_writes = 0
        self._protect()
        _copies.add(self)

    def tensor(self) -> torch.Tensor:
        tensor = None if self._given is None else self._given()
        if tensor is None:
            with torch.inference_mode(False):
                tensor = GuardedTensor(unguarded_tensor(self.rows), self)
            self._given = weakref.ref(tensor)
        return tensor

    def is_current(self, table: Table) -> bool:
        return has_rows(table, lambda part: np.asarray(self.rows[part], table.dtype))

    def _protect(self) -> None:
        access = mmap.PROT_READ | (mmap.PROT_WRITE if self._open_writes else 0)
        if self.rows.size and _mprotect(self.rows.ctypes.data, self.rows.nbytes, access) != 0:
            raise OSError(ctypes.get_errno(), "can't change the protection of a table's copy")

    @contextlib.contextmanager
    def _writable(self) -> Iterator[None]:
        self._open_writes += 1
        try:
            self._protect()
            yield
        finally:
            self._open_writes -= 1
            self._protect()

    def _span(self, view: torch.Tensor) -> slice:
        """The rows from the first to the last that it touches."""
        if view.numel() == 0:
            return slice(0, 0)
        first = view.data_ptr() - self.rows.ctypes.data
        reach = sum((size - 1) * stride for size, stride in zip(view.shape, view.stride()))
        last, row_bytes = first + (reach + 1) * view.element_size() - 1, self.rows[0].nbytes
        return slice(first // row_bytes, last // row_bytes + 1)

    def note_use(self, view: torch.Tensor) -> None:
        with _writing:
            if self.used is None:
                self.used = np.zeros(len(self.rows), bool)
            self.used[self._span(view)] = True

    def _refuse_old_rows(self) -> NoReturn:
        raise RuntimeError(
            f"{self.table!r} has changed since this state was taken: change a new state_dict(), "
            "or a clone() of this one"
        )

    def check_uses(self, table: Table) -> None:
        """What is written later may come from the used rows, and would undo their training."""
        if self.used is None:
            return
        for part in parts(table, slice(len(self.used))):
            ids = np.flatnonzero(self.used[part]) + part.start
            if ids.size and not self.has_used_old_rows:
                present = np.asarray(table[ids], self.rows.dtype)
                self.has_used_old_rows = _differing(self.rows[ids], present).size > 0
        self.used = None

    @contextlib.contextmanager
    def __call__(self, operator: Any, view: torch.Tensor) -> Iterator[None]:
        """Stores only the rows that change, since other processes may be training the rest."""
        table, span = self.table, self._span(view)
        with _writing, self._writable(), writing_in_parts():
            twins = [each for each in _copies if each.identity == self.identity]
            for each in twins:
                each.check_uses(table)
            # What was computed from old rows may be written at any later time, even if the state
            # has come to equal its table meanwhile.
            is_reloading = self.has_used_old_rows and _is_loading_checkpoint()
            if self.has_used_old_rows and not is_reloading:
                if operator._schema.name != "aten::zero_":
                    self._refuse_old_rows()
            rows = self.rows[span]
            before = _read(table, span, rows.dtype)
            pieces = list(parts(table, slice(0, len(rows))))
            for part in pieces:
                outdated = _differing(rows[part], before[part])
                if outdated.size and operator._schema.name not in _OVERWRITING:
                    self._refuse_old_rows()
                rows[part][outdated] = before[part][outdated]
            yield
            for part in pieces:
                changed = _differing(rows[part], before[part])
                if table.region.kind != "sealed":
                    table[changed + span.start + part.start] = rows[part][changed]
                elif changed.size:
                    rows[:] = before
                    raise RuntimeError(f"{table!r} is sealed: change a clone() of its state")
            for other in twins:
                if other is not self:
                    with other._writable():
                        other.rows[span] = rows[:len(other.rows[span])]  # It may be shorter.
            if is_reloading and self.is_current(table):
                self.has_used_old_rows = False  # No training is left to undo.


def check_uses_before_change(tables: list[Rows]) -> None:
    """Then what was computed from a state while it was current doesn't count against it."""
    for copy in [each for each in _copies if each.used is not None and not each.has_used_old_rows]:
        for table in tables:
            if not isinstance(table, Table) or table.region._open_handle is None:
                continue
            if identity(table) == copy.identity:
                with _writing, contextlib.suppress(Error):  # Its next write checks them, then.
                    copy.check_uses(table)


def state_tensor(table: Table) -> torch.Tensor:
    """While a writable table stays as it is, all its states are one tensor, as tied weights are."""
    known = [] if table.region._is_frozen else list(_copies)
    same = (each for each in known if each.identity == identity(table) and each.is_current(table))
    if (copy := next(same, None)) is None:
        return _Copy(table).tensor()
    copy.table = table  # The earlier one may have been closed.
    with _writing:
        copy.used, copy.has_used_old_rows = None, False
    return copy.tensor()
