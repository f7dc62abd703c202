"""Fills new tables, which stay hidden until they are whole."""

import contextlib
import functools
import itertools
from collections.abc import Callable, Iterator
from typing import Any, Optional, Union, cast

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fairfetch._core import npy as _npy
from fairfetch._core.abi import BLOCK_SIZE
from fairfetch._core.layout import Layout
from fairfetch._core.progress import Display
from fairfetch._core.values import bytes_of, exact_array, exact_chunks
from fairfetch.region import STEP_BYTES, Region

Report = Callable[[int, Optional[int]], None]  # Rows that are done, and in all if that is known.
Progress = Union[bool, Report]
Create = Callable[[Layout, int], Region]  # Is also given the row size to pad for, or 0.

_MOST_ROWS = (1 << 63) - 1


@contextlib.contextmanager
def reporting(name: str, progress: Progress) -> Iterator[Report]:
    with contextlib.closing(Display(name, "rows", bool(progress))) as display:
        show: Report = functools.partial(display.show, "storing")
        yield progress if callable(progress) else show


class Stream:
    """Writes at a region's end. Growing takes a controller's commit, so small parts are joined."""

    def __init__(self, region: Region) -> None:
        self._region, self.end = region, region.size_bytes
        self._waiting = bytearray()

    def write(self, values: NDArray[Any]) -> None:
        self.end += values.nbytes
        if len(self._waiting) + values.nbytes < STEP_BYTES:
            self._waiting += bytes_of(values).data
        else:
            self.flush(values.nbytes)
            for _ in self._region._fill(self.end - values.nbytes, values):
                pass

    def flush(self, bytes_after: int = 0) -> None:
        if self.end > self._region.size_bytes:
            self._region.grow(self.end)
        if self._waiting:
            self._region.scatter(self.end - bytes_after - len(self._waiting), self._waiting)
        self._waiting = bytearray()


def _header(dtype: "np.dtype[Any]", shape: tuple[int, ...], is_padded: bool) -> tuple[bytes, int]:
    """Also gives the size of the rows that blocks are padded for, or 0."""
    if not shape:
        raise ValueError("a table needs rows")
    # A row that spanned blocks could be read, or left, half written.
    row_bytes = Layout(dtype, shape, 0).row_bytes
    row_bytes = row_bytes if is_padded and row_bytes <= BLOCK_SIZE else 0
    return _npy.compose(dtype, shape, BLOCK_SIZE - BLOCK_SIZE % (row_bytes or 1)), row_bytes


def _write_header(region: Region, header: bytes) -> None:
    region.write(0, header[:BLOCK_SIZE])
    if len(header) > BLOCK_SIZE:
        region.scatter(BLOCK_SIZE, header[BLOCK_SIZE:])


def store_zeros(
    create: Create, dtype: "np.dtype[Any]", shape: tuple[int, ...], is_padded: bool
) -> Region:
    dtype = np.empty(0, dtype).dtype  # NumPy gives a string of no length one character.
    header, row_bytes = _header(dtype, shape, is_padded)
    region = create(Layout(dtype, shape, len(header)), row_bytes)
    _write_header(region, header)
    return region


def is_chunks(source: object) -> bool:
    return isinstance(source, Iterator) and not hasattr(source, "__array__")


def store(create: Create, source: Any, is_padded: bool, report: Report) -> Region:
    if is_chunks(source):
        return _store_chunks(create, source, is_padded, report)
    values = exact_array(cast(ArrayLike, source))
    region = store_zeros(create, values.dtype, values.shape, is_padded)
    for done in region._fill(region.size_bytes - values.nbytes, values):
        report(len(values) * done // values.nbytes, len(values))
    return region


def _store_chunks(
    create: Create, chunks: Iterator[ArrayLike], is_padded: bool, report: Report
) -> Region:
    arrays = exact_chunks(chunks)
    if (chunk := next(arrays, None)) is None:
        raise ValueError("there are no chunks, so the rows' dtype and shape are unknown")
    dtype, row_shape, axes, rows = chunk.dtype, chunk.shape[1:], chunk.ndim, 0
    header, row_bytes = _header(dtype, (_MOST_ROWS, *row_shape)[:axes], is_padded)
    region = create(Layout(dtype, (0, *row_shape), len(header)), row_bytes)
    stream = Stream(region)
    for number, chunk in enumerate(itertools.chain(iter([chunk]), arrays)):
        if (chunk.dtype, chunk.shape[1:], chunk.ndim) != (dtype, row_shape, axes):
            raise ValueError(
                f"chunk {number} is {chunk.dtype}{list(chunk.shape)}, but the first has rows of "
                f"{dtype}{list(row_shape)}"
            )
        stream.write(chunk)
        rows += len(chunk)
        report(rows, None)
    stream.flush()
    before, _, after = header.rpartition(b"'shape': (%d" % _MOST_ROWS)
    text = b"%b'shape': (%d%b" % (before, rows, after[:-1])
    _write_header(region, text.ljust(len(header) - 1) + b"\n")
    report(rows, rows)
    return region
