"""What a graph works out from its arrays, each kept for as long as it is true of them."""

from typing import Any, Callable, Hashable, Sequence, TypeVar

import numpy as np
from numpy.typing import NDArray

from fairfetch._graphs.csr import Csr
from fairfetch._tables.kernels import Rows
from fairfetch.table import Table

Summary = TypeVar("Summary")


class Summaries:
    """Nothing announces a write to an array, so one that can change is read through at each use."""

    def __init__(self) -> None:
        self._copies: list[NDArray[Any]] = []
        self._kept: dict[str, tuple[Hashable, Any]] = {}

    def __setstate__(self, state: dict[str, Any]) -> None:
        self.__dict__.update(state)
        for copy in self._copies:
            copy.flags.writeable = False

    def frozen(self, rows: Rows) -> Rows:
        """For an ndarray, a read-only copy, which needn't be read through again."""
        if not isinstance(rows, np.ndarray):
            return rows
        copy = rows.copy()
        copy.flags.writeable = False
        self._copies.append(copy[:])  # The flag of a view can't be set again.
        return self._copies[-1]

    def without(self, name: str) -> "Summaries":
        others = Summaries()
        others._copies, others._kept = self._copies, self._kept.copy()
        others._kept.pop(name, None)
        return others

    def get(
        self,
        name: str,
        arrays: Sequence[Rows],
        make: Callable[[], Summary],
        threads: int = 1,
        owner: Hashable = 0,
    ) -> Summary:
        """What `make` gives for these arrays as they are now. No other `owner` gets the same."""
        def versions() -> Hashable:
            return owner, *(self._version(rows, threads) for rows in arrays)

        present = versions()
        summary: Summary
        made_from, summary = self._kept.get(name, (None, None))
        if made_from != present:
            del summary
            self._kept.pop(name, None)
            summary = make()
            if versions() == present:
                self._kept[name] = present, summary
        return summary

    def _version(self, rows: Rows, threads: int) -> Hashable:
        if isinstance(rows, Table) and rows.region._is_frozen:
            return rows.region._id, rows._layout
        for number, copy in enumerate(self._copies):
            if rows is copy and not copy.flags.writeable:
                return number
        place = None  # A summary may go on reading a table, so an equal one won't do.
        if isinstance(rows, Table):
            place = rows.region._id, rows._offset, len(rows)  # That brings its shape up to date.
        form, tail = (place, rows.dtype, rows.shape), b""
        if isinstance(rows, np.ndarray) and rows.flags.c_contiguous:  # Whole words are faster.
            content = np.asarray(rows).view(np.uint8)
            words, rest = np.split(content, [len(content) // 8 * 8])
            rows, tail = words.view(np.float64), rest.tobytes()
        return form, tail, Csr(threads, rows, rows).digest()
