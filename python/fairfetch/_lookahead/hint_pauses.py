"""Stops a loop's hints while it would miss nothing without them, since they then only cost time."""

import ctypes
from typing import Any, Iterable

from fairfetch._core.abi import lib
from fairfetch.table import Table

# Hints are given for so many times a loop's depth before it tries to do without. Each try that
# fails costs it a depth's worth of batches, and makes the next stretch longer.
_FIRST_STRETCH = 8
_GROWTH = 4


def _tables_of(target: Any) -> list[Any]:
    if hasattr(target, "table_switch"):  # One of our modules, which need PyTorch.
        return [table for table in target.tables if isinstance(table, Table)]
    return [target if isinstance(target, Table) else None]


class HintPauses:
    """For any target that is no table or module of ours, it never pauses."""

    def __init__(self, targets: Iterable[Any], depth: int) -> None:
        self._targets = list(targets)
        self._left = self._stretch = self._least_stretch = _FIRST_STRETCH * (depth + 1)
        self._watched: list[Table] = []  # One of each job.
        self._misses = 0

    def allows_hint(self) -> bool:
        """Asked once for each batch."""
        if self._left == 0:
            if self._count_misses() == self._misses:
                self._stretch = max(self._stretch - _GROWTH, self._least_stretch // _GROWTH)
                return False
            self._left = self._stretch = _GROWTH * self._stretch
        self._left -= 1
        if self._left == 0:
            self._begin_pause()
        return True

    def _begin_pause(self) -> None:
        tables = [table for target in self._targets for table in _tables_of(target)]
        if any(table is None for table in tables):
            self._left = self._stretch
            return
        self._watched = list({id(table.region._job): table for table in tables}.values())
        self._misses = self._count_misses()

    def _count_misses(self) -> int:
        total, count = 0, ctypes.c_uint64()
        for table in self._watched:
            if (handle := table.region._open_handle) is not None:
                lib.ff_demand_reads(handle.owner, ctypes.byref(count))  # The reads report errors.
                total += count.value
        return total
