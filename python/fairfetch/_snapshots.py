"""Keeps batches as they were, though whoever made them may write the next ones in their memory."""

import array
import copy
import dataclasses
import operator
import types
from typing import Any, Callable, NamedTuple

import numpy as np

from .job import Job
from .region import Region
from .table import Table

_LEFT_ALONE = (int, float, str, bytes, np.number, types.ModuleType, Job, Region, Table)


class _Snapshot(NamedTuple):
    is_current: Callable[[], bool]
    rebuild: Callable[[], Any]


def _have_same_bytes(one: Any, other: Any) -> bool:
    return (one.shape, one.tobytes()) == (other.shape, other.tobytes())


def _of_values(part: Any, kept: Any, are_equal: Callable[[Any, Any], Any]) -> _Snapshot:
    return _Snapshot(lambda: bool(are_equal(part, kept)), lambda: kept)


def _members(part: Any) -> dict[Any, Any]:
    if isinstance(part, dict):
        return dict(part)
    if isinstance(part, (list, tuple)):
        return dict(enumerate(part))
    if dataclasses.is_dataclass(part) and not hasattr(part, "__dict__"):
        return {field.name: getattr(part, field.name) for field in dataclasses.fields(part)}
    return dict(getattr(part, "__dict__", {}))


def _with_members(part: Any, members: dict[Any, Any]) -> Any:
    if isinstance(part, (list, tuple)):
        return getattr(part, "_make", type(part))(members.values())
    twin = copy.copy(part)
    if isinstance(twin, dict):
        twin.clear()
        twin.update(members)
    else:
        for name, member in members.items():
            object.__setattr__(twin, name, member)
    return twin


def _take(part: Any, around: frozenset[int]) -> _Snapshot:
    """`around` names the containers that hold the part, one of which it may refer back to."""
    if isinstance(part, (np.ndarray, np.void)):
        return _of_values(part, part.copy("K"), _have_same_bytes)
    if isinstance(part, memoryview):
        return _of_values(part, np.array(part).data, _have_same_bytes)
    if isinstance(part, (bytearray, array.array, set)):
        return _of_values(part, copy.copy(part), operator.eq)
    kind: Any = type(part)
    if hasattr(kind, "equal") and hasattr(kind, "clone") and not part.is_sparse:  # A tensor.
        return _of_values(part, part.clone(), kind.equal)
    if hasattr(kind, "equals") and hasattr(kind, "copy"):  # Of pandas.
        return _of_values(part, part.copy(), kind.equals)

    members = _members(part)
    around |= {id(part)}
    inner = {
        key: _take(member, around)
        for key, member in members.items()
        if not (isinstance(member, _LEFT_ALONE) or callable(member) or id(member) in around)
    }

    def is_current() -> bool:
        now = _members(part)
        is_same = now.keys() == members.keys() and all(now[key] is members[key] for key in now)
        return is_same and all(snapshot.is_current() for snapshot in inner.values())

    def rebuild() -> Any:
        rebuilt = {key: snapshot.rebuild() for key, snapshot in inner.items()}
        is_same = all(rebuilt[key] is members[key] for key in inner) and is_current()
        return part if is_same else _with_members(part, members | rebuilt)

    return _Snapshot(is_current, rebuild)


class Snapshots:
    """Of one iterator's batches: arrays and tensors, in containers or as objects' attributes."""

    def __init__(self) -> None:
        self._has_seen_reuse = False

    def keep(self, batch: Any) -> Callable[[], Any]:
        """Gives a function that gives the batch itself, or a copy once any has been overwritten."""
        snapshot = _take(batch, frozenset())

        def give() -> Any:
            self._has_seen_reuse = self._has_seen_reuse or not snapshot.is_current()
            return snapshot.rebuild() if self._has_seen_reuse else batch

        return give
