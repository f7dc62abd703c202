"""The compiled graph kernels, and how a graph's arrays are described to them."""

import ctypes
import threading
from ctypes import c_bool, c_char, c_double, c_int64, c_uint64, c_void_p, py_object
from typing import Any, Callable, Iterator, NamedTuple, Optional

import numpy as np
from numpy.typing import NDArray

from fairfetch._core.abi import Error, Status
from fairfetch._tables.kernels import LIBRARY, Ids, Rows
from fairfetch.table import Table

EDGES_PER_MARK, MOST_WEIGHT = 32, 1e290  # See csr.h.
_AT_ONCE = 1 << 18  # Vertices or edges, in a pass over a whole graph.

# These let go of the GIL themselves, and raise exceptions.
_lib = ctypes.PyDLL(LIBRARY)
_SIGNATURES: dict[str, tuple[Any, ...]] = {
    "graph_lists": (None, c_void_p, c_int64, c_int64, c_bool, c_void_p, c_void_p),
    "graph_follow": (None, c_void_p, c_void_p, c_int64, c_bool, c_void_p),
    "graph_draw": (
        None, c_void_p, c_void_p, c_int64, c_bool, c_bool, c_uint64, c_int64, *[c_void_p] * 3
    ),
    "graph_walk": (
        None, c_void_p, c_int64, c_int64, c_double, c_double, c_bool, c_uint64, c_void_p
    ),
    "graph_mark": (None, c_int64, c_int64, c_int64, c_int64, c_void_p),
    "graph_sketch": (None,),
    "graph_is_sorted": (c_bool,),
    "graph_digest": (c_uint64,),
}
for _name, (_result, *_arguments) in _SIGNATURES.items():
    getattr(_lib, _name).restype = _result
    getattr(_lib, _name).argtypes = [c_void_p, *_arguments]


class _Options(ctypes.Structure):
    _fields_ = [("library_error", py_object), ("threads", c_int64), ("handles_signals", c_bool)]


class _Array(ctypes.Structure):
    _fields_ = [
        ("data", c_void_p),
        ("region", c_void_p),
        ("reader", py_object),
        ("stride", c_int64),
        ("offset", c_int64),
        ("length", c_int64),
        ("item_bytes", c_int64),
        ("kind", c_char),
        ("is_swapped", c_bool),
    ]


class _Graph(ctypes.Structure):
    _fields_ = [
        ("options", _Options),
        ("arrays", _Array * 5),
        ("target_count", c_int64),
        ("sketch", c_void_p),
        ("low_bits", c_int64),
    ]


class Sketch(NamedTuple):
    """See weight_sketch.h."""

    words: NDArray[np.uint32]
    low_bits: int


def _library_error(status: int, message: bytes) -> Error:
    return Error(Status(status), message.decode(errors="replace"))


def _reader(rows: Any) -> Callable[[int, int, int], None]:
    """For anything else that is indexed as an array is, such as another store's client."""
    def read(places: int, count: int, out: int) -> None:
        ids = np.frombuffer(ctypes.string_at(places, 8 * count), np.int64)
        values = np.ascontiguousarray(rows[ids], rows.dtype).reshape(count)
        ctypes.memmove(out, values.ctypes.data, values.nbytes)

    return read


def mark_count(edges: int) -> int:
    return -(-edges // EDGES_PER_MARK)


def windows(indptr: Rows) -> Iterator[tuple[range, range]]:
    """All vertices and their edges, in parts that are small but for a single long list."""
    for base in range(0, indptr.shape[0] - 1, _AT_ONCE):
        ends = indptr[np.arange(base, min(base + _AT_ONCE + 1, indptr.shape[0]))].astype(np.int64)
        begin = 0
        while begin < len(ends) - 1:
            end = max(int(np.searchsorted(ends, ends[begin] + _AT_ONCE, "right")) - 1, begin + 1)
            yield range(base + begin, base + end), range(ends[begin], ends[end])
            begin = end


class Csr:
    """Lasts for one call, and keeps its tables' handles open through it. Ids are contiguous."""

    def __init__(
        self,
        threads: int,
        indptr: Rows,
        indices: Rows,
        weights: Optional[Rows] = None,
        marks: Optional[Rows] = None,
        sorted_indices: Optional[Rows] = None,
        least_targets: int = 0,
    ) -> None:
        self._graph, self._is_weighted = _Graph(), weights is not None
        self.target_count = self._graph.target_count = max(indptr.shape[0] - 1, least_targets)
        self._address = ctypes.addressof(self._graph)
        self._kept: list[object] = []
        options = self._graph.options
        options.library_error, options.threads = _library_error, threads
        options.handles_signals = threading.current_thread() is threading.main_thread()
        given = indptr, indices, weights, marks, sorted_indices
        for array, rows in zip(self._graph.arrays, given):
            if rows is not None:
                self._describe(rows, array)

    def _describe(self, rows: Rows, array: _Array) -> None:
        dtype = rows.dtype
        array.length = rows.shape[0]
        array.kind, array.is_swapped = ord(dtype.kind), not dtype.isnative
        array.stride = array.item_bytes = dtype.itemsize
        self._kept.append(rows)
        if isinstance(rows, np.ndarray):
            array.data, array.stride = rows.ctypes.data, rows.strides[0]
        elif isinstance(rows, Table):
            handle = rows.region._handle
            array.region, array.offset = handle.address, rows._offset
            self._kept.append(handle)
        else:
            array.reader = _reader(rows)
            self._graph.options.threads = 1

    def use(self, sketch: Optional[Sketch]) -> None:
        if sketch is not None:
            self._kept.append(sketch)
            self._graph.sketch, self._graph.low_bits = sketch.words.ctypes.data, sketch.low_bits

    def fill(self, sketch: Sketch) -> None:
        self.use(sketch)
        _lib.graph_sketch(self._address)

    def _lists(self, vertices: Ids, fanout: int, replace: bool) -> tuple[Ids, Ids]:
        count = len(vertices)
        lists, offsets = np.empty((count, 2), np.int64), np.empty(count + 1, np.int64)
        _lib.graph_lists(
            self._address, vertices.ctypes.data, count, fanout, replace, lists.ctypes.data,
            offsets.ctypes.data,
        )
        return lists, offsets

    def neighbors(self, vertices: Ids, sorts: bool = False) -> tuple[Ids, Ids]:
        lists, offsets = self._lists(vertices, -1, False)
        targets = np.empty(offsets[-1], np.int64)
        _lib.graph_follow(
            self._address, lists.ctypes.data, offsets.ctypes.data, len(lists), sorts,
            targets.ctypes.data,
        )
        return targets, offsets

    def hop(
        self, vertices: Ids, first: int, fanout: int, replace: bool, seed: int, earlier: Ids
    ) -> Ids:
        """Draws edges of vertices[first:], and gives `earlier` with a column added for each.

        A column has its origin's place in `vertices`, the edge and its target. They are drawn in
        place, since fresh memory costs about as much as drawing does.
        """
        lists, offsets = self._lists(vertices[first:], fanout, replace)
        had = earlier.shape[1]
        found = np.empty((3, had + offsets[-1]), np.int64)
        found[:, :had] = earlier
        by_weight = self._is_weighted and fanout >= 0
        start, stride = found.ctypes.data + 8 * had, found.strides[0]
        _lib.graph_draw(
            self._address, lists.ctypes.data, offsets.ctypes.data, len(lists),
            replace and fanout >= 0, by_weight, seed, first,
            start, start + stride, start + 2 * stride,
        )
        if by_weight and found[1].min(initial=0) < 0:
            return found.compress(found[1] >= 0, axis=1)
        return found

    def walk(self, starts: Ids, steps: int, p: float, q: float, folds: bool, seed: int) -> Ids:
        """graph_walks.cpp says what it means to fold returns."""
        walks = np.empty((len(starts), 1 + steps), np.int64)
        if steps == 0:
            walks[:, 0] = starts
        else:
            _lib.graph_walk(
                self._address, starts.ctypes.data, len(starts), steps, p, q, folds, seed,
                walks.ctypes.data,
            )
        return walks

    def marks(self, vertices: range, edges: range) -> NDArray[np.float64]:
        """Those that fall among these vertices' edges. It checks their weights."""
        first = mark_count(edges.start)
        marks = np.empty(mark_count(edges.stop) - first)
        _lib.graph_mark(
            self._address, vertices.start, vertices.stop, first, len(marks), marks.ctypes.data
        )
        return marks

    def is_sorted(self) -> bool:
        return bool(_lib.graph_is_sorted(self._address))

    def digest(self) -> int:
        """Of `indices`, which for this may have any real dtype."""
        return int(_lib.graph_digest(self._address))
