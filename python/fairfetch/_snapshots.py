"""Keeps batches as they were, though whoever made them may write the next ones in their memory."""

import array
import collections
import copy
import ctypes
import inspect
import operator
import sys
import types
import weakref
from typing import Any, Callable, Optional

import numpy as np

from ._tensor_moves import no_moves
from .job import Job
from .region import Region
from .table import Table

_MOST_LEVELS = 16
_DESCRIPTOR_BYTES = 4 << 20  # What a shared tensor counts for at least, as it keeps a file open.
_SEQUENCES = (list, tuple, collections.deque)
_C_DATA = (ctypes.Array, ctypes.Structure, ctypes.Union, ctypes._SimpleCData)
_LEFT_ALONE = (int, float, str, bytes, np.number, type, types.ModuleType, Job, Region, Table)

Place = tuple[Any, ...]  # The keys that lead from a batch to one of its parts.
Values = tuple[Any, Callable[[Any, Any], Any]]  # A copy of a part, and what compares the two.


def _have_same_bytes(one: Any, other: Any) -> bool:
    if isinstance(one, np.ndarray) and one.dtype.kind == "T":  # Its strings lie elsewhere.
        return bool(one.tolist() == other.tolist())
    return (one.shape, one.tobytes()) == (other.shape, other.tobytes())


def _have_same_values(one: Any, other: Any) -> bool:
    """Of tensors. A NaN is the same as another."""
    if one.shape != other.shape:
        return False
    with no_moves():
        return bool(one.equal(other) or (one.eq(other) | one.isnan() & other.isnan()).all())


def _is_dense(tensor: Any) -> bool:
    return str(tensor.layout) == "torch.strided" and not (tensor.is_nested or tensor.is_meta)


def _is_unwritten(tensor: Any) -> Callable[[Any, Any], bool]:
    """From now on, by PyTorch's own count. It keeps none in inference."""
    def writes() -> int:
        return 0 if tensor.is_inference() else int(tensor._version)

    before = writes()
    return lambda *_: writes() == before


def _of_tensor(part: Any) -> Values:
    """PyTorch compares only dense ones."""
    with no_moves():
        return part.clone(), _have_same_values if _is_dense(part) else _is_unwritten(part)


def _of_arrow(part: Any) -> Any:
    """`take` copies only a slice's own rows, but not of every type."""
    try:
        return part.take(np.arange(len(part)))
    except NotImplementedError:
        return copy.deepcopy(part)


def _holds_objects(part: Any) -> bool:
    return isinstance(part, np.ndarray) and part.dtype == object


def _values(part: Any) -> Optional[Values]:
    """None for a container."""
    kind: Any = type(part)
    if isinstance(part, (np.ndarray, np.void)) and not _holds_objects(part):
        return part.copy("K"), _have_same_bytes
    if isinstance(part, memoryview):
        return np.array(part).data, _have_same_bytes
    if isinstance(part, (bytearray, array.array, set)):
        return copy.copy(part), operator.eq
    if isinstance(part, _C_DATA):
        return kind.from_buffer_copy(part), lambda one, other: bytes(one) == bytes(other)
    if hasattr(kind, "is_inference"):
        return _of_tensor(part)
    if hasattr(kind, "equals") and hasattr(kind, "copy"):  # Of pandas.
        return part.copy(), kind.equals
    if hasattr(kind, "equals") and hasattr(kind, "take"):
        return _of_arrow(part), kind.equals
    return None


def address_of(part: Any) -> Optional[int]:
    """Where an array's values start, or None if it is no array. A list of numbers counts as one."""
    if hasattr(type(part), "is_inference"):
        return int(part.data_ptr()) if _is_dense(part) else None
    if isinstance(part, (np.ndarray, memoryview)) and not _holds_objects(part):
        return int(np.asarray(part).ctypes.data)
    is_numbers = isinstance(part, list) and part and isinstance(part[0], (int, float, np.number))
    return id(part) if is_numbers or isinstance(part, (bytearray, array.array, *_C_DATA)) else None


def _base_of(part: Any) -> Any:
    while isinstance(part, np.ndarray) and address_of(part.base):
        part = part.base
    return part


def owns_its_memory(part: Any) -> bool:
    """If an array doesn't, another process or a library's thread may write to it."""
    part = _base_of(part)
    if hasattr(type(part), "is_inference"):
        return bool(part.untyped_storage().resizable() and not part.is_shared())
    if isinstance(part, np.ndarray):
        return part.base is None
    return isinstance(part, (list, bytearray, array.array))


def memory_of(part: Any) -> tuple[Optional[int], int]:
    """The address and the bytes of all that an array keeps alive."""
    part = _base_of(part)
    if hasattr(type(part), "is_inference"):
        storage = part.untyped_storage()
        return storage.data_ptr(), max(storage.nbytes(), _DESCRIPTOR_BYTES * storage.is_shared())
    if isinstance(part, list):
        return id(part), sys.getsizeof(part)
    size_bytes = part.nbytes if isinstance(part, np.ndarray) else memoryview(part).nbytes
    return address_of(part), size_bytes


def _is_data(member: Any) -> bool:
    is_model = callable(member) and hasattr(type(member), "forward")
    return not (isinstance(member, _LEFT_ALONE) or is_model or inspect.isroutine(member))


def _members(part: Any) -> dict[Any, Any]:
    if isinstance(part, dict):
        return dict(part)
    if isinstance(part, _SEQUENCES):
        return dict(enumerate(part))
    if _holds_objects(part):
        return dict(enumerate(part.flat))
    slots = {
        name: getattr(part, name)
        for kind in type(part).__mro__ if "__slots__" in vars(kind)
        for name, slot in vars(kind).items()
        if isinstance(slot, types.MemberDescriptorType) and hasattr(part, name)
    }
    return slots | dict(getattr(part, "__dict__", {}))


def _set_members(twin: Any, members: dict[Any, Any]) -> None:
    if isinstance(twin, dict):
        twin.clear()
        twin.update(members)
        return
    for key, member in members.items():
        if _holds_objects(twin):
            twin[np.unravel_index(key, twin.shape)] = member
        elif isinstance(getattr(type(twin), key, None), types.MemberDescriptorType):
            object.__setattr__(twin, key, member)
        else:
            vars(twin)[key] = member


class Part:
    """As it was when this was made."""

    def __init__(self, thing: Any, place: Place, is_lent: bool = False) -> None:
        """A lent tensor is not read if it counts its writes, as another thread may have it."""
        self.thing, self.place = thing, place
        self.counts_writes = hasattr(type(thing), "is_inference") and not thing.is_inference()
        self.values: Optional[Values] = (
            (None, _is_unwritten(thing)) if is_lent and self.counts_writes else _values(thing)
        )
        self.address = address_of(thing)
        self.members = {} if self.values else _members(thing)
        self.inner: dict[Any, Part] = {}

    def lent(self) -> "Part":
        """The same, for as long as the program has it."""
        return Part(self.thing, self.place, is_lent=True) if self.counts_writes else self

    def has_changed(self) -> bool:
        """Its members' own changes don't count."""
        if self.values:
            kept, are_equal = self.values
            return not are_equal(self.thing, kept)
        now, old = _members(self.thing), self.members
        return now.keys() != old.keys() or any(now[key] is not old[key] for key in now)


class Snapshot:
    """Of arrays and tensors, in containers or as attributes."""

    def __init__(self, batch: Any) -> None:
        self._parts: dict[int, Part] = {}
        self._root = self._take(batch, ())
        self.arrays = [part for part in self._parts.values() if part.address]
        self._by_address = {part.address: part for part in self.arrays}

    def _take(self, thing: Any, place: Place) -> Part:
        part = self._parts[id(thing)] = Part(thing, place)
        part.inner = {
            key: self._parts.get(id(member)) or self._take(member, (*place, key))
            for key, member in part.members.items()
            if len(place) < _MOST_LEVELS and _is_data(member)
        }
        return part

    def array_at(self, address: Optional[int]) -> Optional[Part]:
        return self._by_address.get(address)

    def parts_now(self) -> list[Part]:
        """The same ones, whether or not the batch's containers still hold them."""
        return [Part(part.thing, part.place) for part in self._parts.values()]

    def restored(self, places: set[Place], parts: set[Part]) -> Any:
        """The batch, with copies as they were of `parts` and of what has changed at `places`."""
        suspects = (p for p in self._parts.values() if p.place in places and p not in parts)
        copied = parts | {p for p in suspects if p.has_changed()}
        while copied and (holders := {
            p for p in self._parts.values()
            if p not in copied and not copied.isdisjoint(p.inner.values())
        }):
            copied |= holders
        return _rebuilt(self._root, copied, {})


def _rebuilt(part: Part, copied: set[Part], twins: dict[int, Any]) -> Any:
    thing = part.thing
    if id(thing) in twins:
        return twins[id(thing)]
    if isinstance(thing, weakref.ref) and id(thing()) in twins:  # As from PyG's stores to a graph.
        return weakref.ref(twins[id(thing())])
    if part not in copied:
        return thing
    if part.values:
        return part.values[0]
    is_sequence = isinstance(thing, _SEQUENCES)
    twins[id(thing)] = thing if is_sequence else copy.copy(thing)  # For members that refer back.
    members = part.members | {k: _rebuilt(each, copied, twins) for k, each in part.inner.items()}
    if is_sequence:
        twins[id(thing)] = getattr(thing, "_make", type(thing))(members.values())
    else:
        _set_members(twins[id(thing)], members)
    return twins[id(thing)]
