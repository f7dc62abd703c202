"""How an array lies in a region: as a .npy file, or as bare rows."""

import bisect
import math
import re
from typing import Any, NamedTuple, Optional, Sequence, Union

import numpy as np
from numpy.typing import DTypeLike

from fairfetch._core import npy as _npy
from fairfetch._core.values import plain

Shape = Union[int, Sequence[int]]

# How other files of arrays begin. Each pattern fixes about 32 bits or more, so that bare rows are
# not taken for one.
_OTHER_FORMATS = {
    "a zip archive, such as a .npz or PyTorch file": rb"PK\x03\x04[\x0a-\x3f]\0|PK\x05\x06\0{18}$",
    "a pickle": rb"\x80[\4\5]\x95(?!\0{4}).{4}\0{4}[]}()\x8c]"
    rb"|\x80[\2\3](c[a-z_]{3}|[]}]q\0|\x8a\x0al)|c(numpy|copy_reg)[.\n]",
    "a Parquet file": rb"PAR1\x15",
    "an Arrow file": rb"ARROW1\0\0",
    "an HDF5 file": rb"\x89HDF\r\n\x1a\n",
    "a safetensors file": rb'.{4}\0{4}\{"[ -~]{8}',
    "a GGUF file": rb"GGUF[\1-\3]\0{3}",
    "a FITS file": rb"SIMPLE  = ",
    "a MATLAB file": rb"MATLAB \d\.\d MAT",
    "a gzip file": rb"\x1f\x8b\x08[\0\x08].{4}[\0\2\4][\3\xff]",
    "a bzip2 file": rb"BZh[1-9]1AY&SY",
    "an xz file": rb"\xfd7zXZ\0",
    "a Zstandard file": rb"\x28\xb5\x2f\xfd[\0\4\x20\x24\x60\x64\x80\x84\xa0\xa4\xc0\xc4\xe0\xe4]",
    "a tar archive": rb".{257}ustar[\0 ]",
}
_START_BYTES = 512
GRAPH_MAGIC = b"\x93FFGRAPH"
RAGGED_MAGIC = b"\x93FFRAGGD"
KEYED_MAGIC = b"\x93FFKEYS1"


class IsKeyed(ValueError):
    """The region holds a keyed table."""


class Layout(NamedTuple):
    dtype: "np.dtype[Any]"
    shape: tuple[int, ...]
    offset: int  # Of the first value, in bytes.
    by_column: bool = False
    torn_rows: bool = False  # Its user accepts that rows which span blocks are not written whole.
    grows: bool = False  # It is all of a .npy file, whose header may come to give more rows.
    may_be_lengthened: bool = False  # It is such a file, but only a restore can add rows.

    @property
    def row_bytes(self) -> int:
        return self.dtype.itemsize * math.prod(self.shape[1:])

    @property
    def size_bytes(self) -> int:
        return self.offset + self.dtype.itemsize * math.prod(self.shape)

    def spans_blocks(self, first_block_bytes: int, block_bytes: int) -> bool:
        """Whether a block ends inside a row. Ends are evenly spaced, so the first two tell."""
        ends = range(first_block_bytes, self.size_bytes, block_bytes)
        among_rows = ends[bisect.bisect_right(ends, self.offset):]
        return any((end - self.offset) % self.row_bytes for end in among_rows[:2])


def as_shape(shape: Shape) -> tuple[int, ...]:
    return (shape,) if isinstance(shape, (int, np.integer)) else tuple(shape)


def _npy_layout(name: str, size_bytes: int, read_start: _npy.Reader) -> Layout:
    try:
        header = _npy.parse(read_start)
    except ValueError as error:
        raise ValueError(f"region '{name}' has a .npy header that is {error}") from error
    if header.dtype.shape:
        raise ValueError(f"region '{name}' has a .npy header whose dtype is itself an array")
    orders_differ = min(header.shape, default=0) > 0 and sum(n > 1 for n in header.shape) > 1
    by_column = header.by_column and orders_differ
    layout = Layout(plain(header.dtype), header.shape, header.size_bytes, by_column, grows=True)
    if layout.size_bytes > size_bytes:
        raise ValueError(f"region '{name}' is shorter than its .npy header says")
    return layout


def _cut_into_rows(name: str, values: Layout, dtype: "np.dtype[Any]", sizes: Shape) -> Layout:
    row = Layout(dtype.base, (1, *as_shape(sizes), *dtype.shape), values.offset, grows=values.grows)
    size_bytes = values.size_bytes - values.offset
    if min(row.shape) < 1 or row.row_bytes == 0 or size_bytes % row.row_bytes != 0:
        raise ValueError(f"region '{name}' is not whole rows of {row.dtype}{list(row.shape[1:])}")
    return row._replace(shape=(size_bytes // row.row_bytes, *row.shape[1:]))


def find_layout(
    name: str, size_bytes: int, read: _npy.Reader, dtype: Optional[DTypeLike], row_shape: Shape
) -> Layout:
    """A .npy file's own layout, or else rows of this dtype and shape.

    A file of another known format can only be had as its bytes: uint8, with no row shape.
    """
    def read_start(length: int) -> bytes:
        return read(min(length, size_bytes))

    sizes = as_shape(row_shape)
    start = read_start(_START_BYTES)
    if len(start) >= 4 and _npy.MAGIC.startswith(start[:len(_npy.MAGIC)]):
        stored = _npy_layout(name, size_bytes, read_start)
        if dtype is None and not sizes:
            return stored
        wanted = np.dtype(stored.dtype if dtype is None else dtype)
        if wanted.base != stored.dtype:
            raise ValueError(f"region '{name}' holds {stored.dtype}, not {wanted}")
        if stored.by_column:
            raise ValueError(f"region '{name}' is stored by column, so it can't be cut into rows")
        return _cut_into_rows(name, stored, wanted, sizes)

    advice = "load the array with the library that wrote it, and store that"
    if dtype is None or np.dtype(dtype) != np.uint8 or sizes:
        if start.startswith(KEYED_MAGIC):
            raise IsKeyed(f"region '{name}' holds rows under keys: open it with job.keyed_table")
        if start.startswith(RAGGED_MAGIC):
            raise ValueError(f"region '{name}' holds strings or lists: open it with job.ragged")
        if start.startswith(GRAPH_MAGIC):
            raise ValueError(f"region '{name}' holds a graph: open it with fairfetch.Graph")
        for kind, pattern in _OTHER_FORMATS.items():
            if re.match(pattern, start, re.DOTALL):
                raise ValueError(f"region '{name}' holds {kind}: {advice}")
    if dtype is None:
        raise ValueError(
            f"region '{name}' is not a .npy file: {advice}. "
            "Only bare rows, with no header of any kind, can be opened by naming their type"
        )
    return _cut_into_rows(name, Layout(np.dtype(np.uint8), (size_bytes,), 0), plain(dtype), sizes)
