"""Sees a Parquet file's reads as steps in series: the same columns of each row group."""

import struct
from typing import Callable, NamedTuple, Optional

import numpy as np

from ._kernels import parquet_chunks

Series = tuple[int, int]

_PARQUET_MARK = b"PAR1"
_MOST_FOOTER_BYTES = 64 << 20


class Extent(NamedTuple):
    start: int
    length: int


class ColumnChunks:
    """Readers take a chunk, or several neighbours, in one read."""

    def __init__(self, starts: list[int], ends: list[int], columns: int) -> None:
        self._starts, self._ends, self._columns = starts, ends, columns
        self._starting_at = {start: chunk for chunk, start in enumerate(starts)}
        self._ending_at = {end: chunk for chunk, end in enumerate(ends)}

    def _period(self, chunks: int) -> int:
        return chunks + -chunks % self._columns

    def locate(self, extent: Extent) -> Optional[tuple[Series, int]]:
        """The series that it belongs to, and its step there."""
        first, last = self._starting_at.get(extent.start), self._ending_at.get(sum(extent))
        if first is None or last is None or last < first:
            return None
        chunks = last - first + 1
        step, lead = divmod(first, self._period(chunks))
        return (lead, chunks), step

    def extent(self, series: Series, step: int) -> Extent:
        """It may be empty, or reach outside the file."""
        lead, chunks = series
        first = lead + step * self._period(chunks)
        if first + chunks > len(self._ends):
            return Extent(0, 0)
        return Extent(self._starts[first], self._ends[first + chunks - 1] - self._starts[first])


def find_chunks(size: int, read: Callable[[int, int], bytes]) -> ColumnChunks:
    """`read` takes a position and a length. The file has 8 bytes or more, and may be any."""
    length, mark = struct.unpack("<I4s", read(size - 8, 8))
    if mark == _PARQUET_MARK and length <= min(size - 8, _MOST_FOOTER_BYTES):
        chunks, row_groups = parquet_chunks(read(size - 8 - length, length))
        if len(chunks) >= row_groups > 0:
            starts, ends = chunks[:, 0].tolist(), np.sum(chunks, 1).tolist()
            return ColumnChunks(starts, ends, len(chunks) // row_groups)
    return ColumnChunks([], [], 1)
