"""The tensors that stand for a table, or for an optimizer's state, in a state_dict.

Each is a view, as in PyTorch. An operator first reads the rows that it touches, and afterwards
stores those that it has changed. The tensor's own memory is only the place where that happens.
"""

import contextlib
import os
import threading
import weakref
from typing import Any, Callable, Hashable, Iterable, Iterator, NamedTuple, Optional

import numpy as np
import torch
from numpy.typing import NDArray

from fairfetch._core.abi import Error
from fairfetch._core.weak import WeakSet
from fairfetch._interop.guarded import GuardedTensor, Keeper
from fairfetch._interop.tensors import unguarded_tensor
from fairfetch._tables.kernels import Ids, Rows
from fairfetch._tables.numpy_index import read_only
from fairfetch._tables.protected_rows import ProtectedRows, protected_copy
from fairfetch._tables.snapshots import one_step
from fairfetch._tables.state import (
    fits_in_memory, gathered, identity, parts, present_shape, writing_in_parts,
)
from fairfetch.region import Region
from fairfetch.table import Table

OWN_COPY = (
    "has changed since this state was taken of it, so to load that would undo its trainers' steps: "
    "to go back, load a copy.deepcopy of the state, and otherwise leave the table out of it"
)


def home_of(table: Table) -> Hashable:
    """A cluster that was started from a backup has the live one's ids, but another folder."""
    folder = table.region._job._token.split(b" ", 9)[-1]
    return os.path.realpath(folder), identity(table)


class Source(NamedTuple):
    """Rows in far memory, as one handle reaches them."""

    table: Table
    shape: tuple[int, int]  # It may leave out the table's last columns.
    read: Callable[[slice], NDArray[Any]]  # It may give more columns.
    store: Callable[[Ids, NDArray[Any]], None]
    regions: tuple[Region, ...]  # All that must be open for that.

    @classmethod
    def of(cls, table: Table) -> "Source":
        rows, columns = present_shape(table)
        return cls(table, (rows, columns), table.__getitem__, table.__setitem__, (table.region,))

    @property
    def key(self) -> Hashable:
        """The same for all of a tenant's handles on these rows, in any job."""
        return self.table.region._job._credential, home_of(self.table), self.shape


_views: "WeakSet[_View]" = WeakSet()
_lock = threading.RLock()  # So that no read replaces what an operator has yet to store.
os.register_at_fork(
    before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_lock.release
)


def _differing(left: NDArray[Any], right: NDArray[Any]) -> NDArray[np.intp]:
    """The numbers of the rows whose bytes differ."""
    return np.flatnonzero((left.view(np.uint8) != right.view(np.uint8)).any(1))


class _View(Keeper):
    def __init__(self, source: Source) -> None:
        self.key: Optional[Hashable] = source.key  # None once all its handles are closed.
        self._sources = [source]  # The last one is used.
        self._memory = ProtectedRows(source.table.dtype.newbyteorder("="), source.shape)
        self._is_final = False  # The memory has all the rows, and they can change no more.
        self._tensor: Callable[[], Optional[torch.Tensor]] = lambda: None
        self.rows_identity, self._home = identity(source.table), home_of(source.table)
        self.tensors: "WeakSet[torch.Tensor]" = WeakSet()
        _views.add(self)

    def note_tensor(self, tensor: torch.Tensor) -> None:
        self.tensors.add(tensor)

    def tensor(self, source: Source) -> torch.Tensor:
        self._sources = [*(x for x in self._sources if x.regions != source.regions), source]
        for region in source.regions:
            region._tell_before_closing(self)
        if (tensor := self._tensor()) is None:
            with torch.inference_mode(False):
                tensor = GuardedTensor(unguarded_tensor(self._memory.rows), self)
            self._tensor = weakref.ref(tensor)
        return tensor

    @property
    def is_closing_slow(self) -> bool:
        """torch.distributed.checkpoint leaves the states that it has saved in cycles."""
        is_unread = self.key is not None and not self._is_final
        return is_unread and not fits_in_memory(self._memory.rows.nbytes)

    def note_closing(self, region: Region) -> None:
        """A state outlasts its last handle, with the rows of that moment."""
        with _lock:
            others = [each for each in self._sources if region not in each.regions]
            if others:
                self._sources = others
            elif self.key is not None:
                self.key = None
                with contextlib.suppress(Error, OSError, ValueError):  # Its next use raises.
                    self._read(slice(0, len(self._memory.rows)))
                    self._is_final = True

    def _span(self, view: torch.Tensor) -> slice:
        """The rows from the first to the last that it touches."""
        if view.numel() == 0:
            return slice(0, 0)
        rows = self._memory.rows
        first = view.data_ptr() - rows.ctypes.data
        reach = sum((size - 1) * stride for size, stride in zip(view.shape, view.stride()))
        last, row_bytes = first + (reach + 1) * view.element_size() - 1, rows[0].nbytes
        return slice(first // row_bytes, last // row_bytes + 1)

    def shows(self, source: Source) -> bool:
        """Whether it still follows those rows, through any tenant's handle."""
        own = self._home, self._memory.rows.shape
        return self.key is not None and own == (home_of(source.table), source.shape)

    def is_whole_in(self, view: torch.Tensor) -> bool:
        whole = unguarded_tensor(self._memory.rows)
        is_marked = view.is_conj() or view.is_neg()
        is_alike = (view.dtype, view.numel()) == (whole.dtype, whole.numel())
        return bool(is_alike and view.is_contiguous() and not is_marked)

    def _read(self, span: slice) -> None:
        if self._is_final:
            return
        source, rows = self._sources[-1], self._memory.rows
        for part in parts(rows, span):
            # This raises if a restore from a backup has left the table with fewer rows.
            self._memory.fill(part, source.read(part)[:, :rows.shape[1]].reshape(rows[part].shape))
        self._is_final = source.table.region._is_frozen and span == slice(0, len(rows))

    def refresh(self, view: torch.Tensor) -> None:
        with _lock:
            self._read(self._span(view))

    def detached(self, array: NDArray[Any]) -> NDArray[Any]:
        return protected_copy(array)

    @contextlib.contextmanager
    def __call__(self, view: torch.Tensor) -> Iterator[None]:
        """Stores only the rows that change, since other processes may be training the rest."""
        with _lock:
            source, span = self._sources[-1], self._span(view)
            if self.key is None:
                raise RuntimeError(f"{source.table!r} is closed: change a clone() of its state")
            self._is_final = False
            self._read(span)
            self._is_final, rows = False, self._memory.rows[span]
            before = gathered([rows], rows.dtype, rows.shape)
            with self._memory.writable(span):
                yield
            with writing_in_parts(), one_step([source.table]):
                for part in parts(rows):
                    changed = _differing(rows[part], before[part])
                    if changed.size and source.table.region.kind == "sealed":
                        raise RuntimeError(
                            f"{source.table!r} is sealed: change a clone() of its state"
                        )
                    if changed.size:
                        source.store(changed + span.start + part.start, rows[part][changed])


def state_tensor(source: Source) -> torch.Tensor:
    """It reads nothing yet. All states of the same writable rows are one, as tied weights are."""
    with _lock:
        key, known = source.key, [] if source.table.region._is_frozen else list(_views)
        return (next((x for x in known if x.key == key), None) or _View(source)).tensor(source)


def note_change(tables: Iterable[Optional[Rows]]) -> None:
    """As in PyTorch, a backward pass that has saved one of their states will then raise."""
    if views := [each for each in _views if each.key is not None]:
        changed = set(map(identity, tables))
        for tensor in (x for each in views if each.rows_identity in changed for x in each.tensors):
            torch.autograd.graph.increment_version(tensor)


def is_state_of(source: Source, value: torch.Tensor) -> bool:
    """To load such a state changes nothing, but copying it would undo other trainers' steps."""
    view = value._writer if isinstance(value, GuardedTensor) else None
    return isinstance(view, _View) and view.shows(source) and view.is_whole_in(value._plain)


def state_copy(rows: NDArray[Any], origin: Hashable) -> torch.Tensor:
    """For rows that can have no view. It refuses a change, which would not reach them."""
    tensor = GuardedTensor(unguarded_tensor(read_only(rows)))
    tensor._storages["origin"] = origin
    return tensor


def is_copy_of(origin: Hashable, value: object) -> bool:
    """PyTorch would load such a state as the view that it would be, and change nothing. But a
    program that knows it for a copy may mean to go back to it, so neither can be assumed.
    """
    return isinstance(value, GuardedTensor) and value._storages.get("origin") == origin
