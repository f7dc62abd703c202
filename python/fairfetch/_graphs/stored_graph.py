"""How a graph lies in one region. docs/formats.md describes it, and every release must read it."""

import struct
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fairfetch._core.abi import BLOCK_SIZE
from fairfetch._core.layout import GRAPH_MAGIC, Layout
from fairfetch._graphs.csr import mark_count
from fairfetch._tables.kernels import Rows
from fairfetch.region import Region
from fairfetch.table import Table

_BY_SOURCE, _BY_DESTINATION = 1, 2  # The formats.
# The magic, the format, and then the fields of Header, in which the ids' width takes the weights'.
_HEADER = struct.Struct("<8sIHHQQ??")


class Header(NamedTuple):
    target_bytes: int
    weight_bytes: int
    vertices: int
    edges: int
    has_given_order: bool  # Whether the edges are known to lie as they were given.
    is_undirected: bool  # Whether each is known to be there both ways, with the same weight.
    id_bytes: int  # Only a graph that is stored by destination has its edges' ids.


def layouts(header: Header) -> dict[str, Layout]:
    """Each array begins at the next block after the one before it."""
    target_bytes, weight_bytes, vertices, edges = header[:4]
    arrays = {"indptr": ("<i8", vertices + 1), "indices": (f"<i{target_bytes}", edges)}
    if weight_bytes > 0:
        arrays |= {"weights": (f"<f{weight_bytes}", edges), "marks": ("<f8", mark_count(edges))}
    if header.id_bytes > 0:
        arrays["edge_ids"] = f"<i{header.id_bytes}", edges
    found, end = {}, _HEADER.size
    for name, (dtype, length) in arrays.items():
        found[name] = Layout(np.dtype(dtype), (length,), end + -end % BLOCK_SIZE)
        end = found[name].size_bytes
    return found


def size_bytes(header: Header) -> int:
    return max(layout.size_bytes for layout in layouts(header).values())


def tables(region: Region, header: Header) -> dict[str, Table]:
    return {name: Table._laid_out(region, layout) for name, layout in layouts(header).items()}


def write_header(region: Region, header: Header) -> None:
    version = _BY_DESTINATION if header.id_bytes > 0 else _BY_SOURCE
    widths = header.target_bytes, header.id_bytes or header.weight_bytes
    region.scatter(0, _HEADER.pack(GRAPH_MAGIC, version, *widths, *header[2:6]))


def read_header(region: Region) -> Header:
    start = region.gather(0, min(_HEADER.size, region.size_bytes)).tobytes()
    if len(start) < _HEADER.size or not start.startswith(GRAPH_MAGIC):
        raise ValueError(f"region '{region.name}' is not a graph that Graph.from_edges built")
    _, version, target_bytes, width, vertices, edges, *facts = _HEADER.unpack(start)
    if version not in (_BY_SOURCE, _BY_DESTINATION):
        raise ValueError(f"graph '{region.name}' has format {version}, which needs a later release")
    weight_bytes, id_bytes = (width, 0) if version == _BY_SOURCE else (0, width)
    header = Header(target_bytes, weight_bytes, vertices, edges, facts[0], facts[1], id_bytes)
    lacks_weights = version == _BY_SOURCE and width == 0
    has_widths = target_bytes in (4, 8) and (width in (4, 8) or lacks_weights)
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
