"""Keeps batches as they were, though whoever made them may write the next ones in their memory."""

import array
import collections
import copy
import functools
import operator
import types
from typing import Any, Callable

import numpy as np

from .job import Job
from .region import Region
from .table import Table

_MOST_LEVELS = 16
_SEQUENCES = (list, tuple, collections.deque)
_LEFT_ALONE = (int, float, str, bytes, np.number, types.ModuleType, Job, Region, Table)


# Gives what it was taken of, if that is unchanged, and else a copy of that as it was.
Snapshot = Callable[[], Any]


def _have_same_bytes(one: Any, other: Any) -> bool:
    return (one.shape, one.tobytes()) == (other.shape, other.tobytes())


def _have_same_values(one: Any, other: Any) -> bool:
    """Of tensors. A NaN is the same as another."""
    if one.shape != other.shape:
        return False
    return bool(one.equal(other) or (one.eq(other) | one.isnan() & other.isnan()).all())


def _of_values(part: Any, kept: Any, are_equal: Callable[[Any, Any], Any]) -> Snapshot:
    return lambda: part if are_equal(part, kept) else kept


def _of_tensor(part: Any) -> Snapshot:
    if str(part.layout) == "torch.strided" and not (part.is_nested or part.is_meta):
        return _of_values(part, part.clone(), _have_same_values)

    def changes() -> int:  # PyTorch can't compare the others, but counts writes outside inference.
        return 0 if part.is_inference() else int(part._version)

    before = changes()
    return _of_values(part, part.clone(), lambda *_: changes() == before)


def _members(part: Any) -> dict[Any, Any]:
    if isinstance(part, dict):
        return dict(part)
    if isinstance(part, _SEQUENCES):
        return dict(enumerate(part))
    slots = {
        name: getattr(part, name)
        for kind in type(part).__mro__ if "__slots__" in vars(kind)
        for name, slot in vars(kind).items()
        if isinstance(slot, types.MemberDescriptorType) and hasattr(part, name)
    }
    return slots | dict(getattr(part, "__dict__", {}))


def _with_members(part: Any, members: dict[Any, Any]) -> Any:
    if isinstance(part, _SEQUENCES):
        return getattr(part, "_make", type(part))(members.values())
    twin = copy.copy(part)
    if isinstance(twin, dict):
        twin.clear()
        twin.update(members)
    else:
        for name, member in members.items():
            object.__setattr__(twin, name, member)
    return twin


def snapshot(batch: Any) -> Snapshot:
    """Of arrays and tensors, in containers or as attributes. A copy shares what has not changed."""
    return _take_once(batch, {}, 0)


def _take_once(part: Any, taken: dict[int, Snapshot], level: int) -> Snapshot:
    if id(part) not in taken:
        taken[id(part)] = lambda: part  # For members that refer back to it.
        taken[id(part)] = functools.cache(_take(part, taken, level))
    return taken[id(part)]


def _take(part: Any, taken: dict[int, Snapshot], level: int) -> Snapshot:
    if isinstance(part, (np.ndarray, np.void)):
        return _of_values(part, part.copy("K"), _have_same_bytes)
    if isinstance(part, memoryview):
        return _of_values(part, np.array(part).data, _have_same_bytes)
    if isinstance(part, (bytearray, array.array, set)):
        return _of_values(part, copy.copy(part), operator.eq)
    kind: Any = type(part)
    if hasattr(kind, "is_inference"):
        return _of_tensor(part)
    if hasattr(kind, "equals") and hasattr(kind, "copy"):  # Of pandas.
        return _of_values(part, part.copy(), kind.equals)
    if hasattr(kind, "equals") and hasattr(kind, "take"):  # Of Arrow.
        return _of_values(part, part.take(np.arange(len(part))), kind.equals)

    members = _members(part)
    inner = {
        key: _take_once(member, taken, level + 1)
        for key, member in members.items()
        if level < _MOST_LEVELS and not (isinstance(member, _LEFT_ALONE) or callable(member))
    }

    def give() -> Any:
        old, now = members | {key: each() for key, each in inner.items()}, _members(part)
        is_same = now.keys() == old.keys() and all(now[key] is old[key] for key in now)
        return part if is_same else _with_members(part, old)

    return give
