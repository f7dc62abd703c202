"""How a graph lies in one region.

`Graph.from_edges` makes one sealed region in format 1, and `Graph.from_edge_index` one in format 2,
where a vertex's edges are those that lead to it. It begins with a header of 34 bytes, whose
integers are little-endian:
- At 0 (8 bytes): The byte 0x93, and `FFGRAPH`.
- At 8 (4 bytes): The format's number, which is 1 or 2. A release refuses a later one, and reads
  every earlier one.
- At 12 (2 bytes): The bytes of a target: 4, or 8 if there are over 2³¹ vertices.
- At 14 (2 bytes): The bytes of a weight: 4 or 8, or 0 if there are none. In format 2, those of an
  edge's id: 4 or 8.
- At 16 (8 bytes): V, the number of vertices.
- At 24 (8 bytes): E, the number of edges.
- At 32 (1 byte): 1 if the edges are known to lie in the order in which they were given, and else 0.
- At 33 (1 byte): 1 if each edge is known to be there both ways, 2 if it also has a weight that is
  known to be the same both ways, and else 0.

These arrays follow. Each begins at the next multiple of 4,096 bytes, after zeros, and the region
ends with the last. Only a graph with weights has `weights` and `marks`, and only format 2 has
`edge_ids`.
- `indptr` (V + 1 entries): A signed integer of 8 bytes. Vertex v has the edges from `indptr[v]` up
  to `indptr[v + 1]`.
- `indices` (E entries): An edge's target, as a signed integer. Within a vertex's edges these never
  fall.
- `weights` (E entries): An IEEE float that is finite and not negative.
- `marks` (E / 32 entries, rounded up): An IEEE float of 8 bytes. Entry k is about the vertex that
  has edge 32k: the sum of its weights before that edge, over the sum of all of them, or 0 if that
  is 0.
- `edge_ids` (E entries): The edge's column in `edge_index`, as a signed integer. `indices` then has
  its source.

`tests/python/test_graph_build.py` has a graph of each format, which every release must open.
"""

import struct
from typing import Any, NamedTuple, Optional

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
_HEADER = struct.Struct("<8sIHHQQ?B")
_BOTH_WAYS, _WITH_WEIGHTS = 1, 2


class Header(NamedTuple):
    target_bytes: int
    weight_bytes: int
    vertices: int
    edges: int
    has_given_order: bool  # Whether the edges are known to lie as they were given.
    is_undirected: Optional[bool]  # Whether each is there both ways with one weight, if known.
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
    both_ways = _WITH_WEIGHTS if header.weight_bytes > 0 else _BOTH_WAYS
    symmetry = both_ways if header.is_undirected else 0
    region.scatter(0, _HEADER.pack(GRAPH_MAGIC, version, *widths, *header[2:5], symmetry))


def read_header(region: Region) -> Header:
    start = region.gather(0, min(_HEADER.size, region.size_bytes)).tobytes()
    if len(start) < _HEADER.size or not start.startswith(GRAPH_MAGIC):
        raise ValueError(f"region '{region.name}' is not a graph that Graph.from_edges built")
    _, version, target_bytes, width, vertices, edges, has_order, symmetry = _HEADER.unpack(start)
    if version not in (_BY_SOURCE, _BY_DESTINATION):
        raise ValueError(f"graph '{region.name}' has format {version}, which needs a later release")
    weight_bytes, id_bytes = (width, 0) if version == _BY_SOURCE else (0, width)
    both_ways = None if symmetry == _BOTH_WAYS and weight_bytes > 0 else symmetry > 0
    header = Header(target_bytes, weight_bytes, vertices, edges, has_order, both_ways, id_bytes)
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
