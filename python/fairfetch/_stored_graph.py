"""How a graph lies in one region. docs/formats.md describes it, and every release must read it."""

import struct
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._abi import BLOCK_SIZE
from ._csr import mark_count
from ._kernels import Rows
from ._layout import GRAPH_MAGIC, Layout
from .region import Region
from .table import Table

_FORMAT = 1
# The magic, the format, the bytes of a target and of a weight, and the vertices and edges.
_HEADER = struct.Struct("<8sIHHQQ")

Header = tuple[int, int, int, int]  # The last four of those.


def layouts(header: Header) -> dict[str, Layout]:
    """Each array begins at the next block after the one before it."""
    target_bytes, weight_bytes, vertices, edges = header
    arrays = {"indptr": ("<i8", vertices + 1), "indices": (f"<i{target_bytes}", edges)}
    if weight_bytes > 0:
        arrays |= {"weights": (f"<f{weight_bytes}", edges), "marks": ("<f8", mark_count(edges))}
    found, end = {}, _HEADER.size
    for name, (dtype, length) in arrays.items():
        found[name] = Layout(np.dtype(dtype), (length,), end + -end % BLOCK_SIZE)
        end = found[name].size_bytes
    return found


def size_bytes(header: Header) -> int:
    return max(layout.size_bytes for layout in layouts(header).values())


def tables(region: Region, header: Header) -> dict[str, Table]:
    return {name: Table._laid_out(region, layout) for name, layout in layouts(header).items()}


def write_header(region: Region, header: Header, has_given_order: bool) -> None:
    region.scatter(0, _HEADER.pack(GRAPH_MAGIC, _FORMAT, *header) + bytes([has_given_order]))


def has_given_order(region: Region) -> bool:
    """Whether the edges are known to lie in the order in which they were given."""
    return bool(region.gather(_HEADER.size, 1).any())


def read_header(region: Region) -> Header:
    start = region.gather(0, min(_HEADER.size, region.size_bytes)).tobytes()
    if len(start) < _HEADER.size or not start.startswith(GRAPH_MAGIC):
        raise ValueError(f"region '{region.name}' is not a graph that Graph.from_edges built")
    _, version, target_bytes, weight_bytes, vertices, edges = _HEADER.unpack(start)
    if version != _FORMAT:
        raise ValueError(f"graph '{region.name}' has format {version}, which needs a later release")
    header = target_bytes, weight_bytes, vertices, edges
    has_widths = target_bytes in (4, 8) and weight_bytes in (0, 4, 8)
    if not has_widths or size_bytes(header) != region.size_bytes:
        raise ValueError(f"graph '{region.name}' is cut short, or its header is damaged")
    return header


def fill(rows: Rows, first: int, values: NDArray[Any]) -> None:
    """rows[first:first + len(values)] = values, but as one range of a table's bytes."""
    if not isinstance(rows, Table):
        rows[first:first + len(values)] = values
    elif len(values) > 0:
        start = rows._offset + first * rows._row_bytes
        rows.region.scatter(start, values.astype(rows.dtype, copy=False))
