"""Neighbour samples and random walks over a CSR graph."""

import numbers
import operator
import os
from typing import Any, Iterable, NamedTuple, Optional, Sequence, Union

import numpy as np
from numpy.typing import ArrayLike

from . import _stored_graph
from ._abi import unsigned
from ._csr import Csr, windows
from ._graph_build import Progress, build
from ._kernels import Ids, Rows, checked_ids, number_ids
from ._layout import Layout
from .job import Job
from .region import Region, create
from .table import Table

Seed = Union[int, np.random.Generator, None]

_MOST_BIAS = 1e30
# Working out a step's chance of going back costs about as much as two trials. With weights, it
# comes from the marks, whose rounding a greater bias would show.
_LEAST_FOLDED_BIAS, _MOST_FOLDED_BIAS = 3, 1e9


class Sample(NamedTuple):
    """Edge i, at indices[edges[i]], leads from vertices[origins[i]] to vertices[neighbors[i]]."""

    vertices: Ids  # The seeds, and then those that each hop reached first.
    origins: Ids
    neighbors: Ids
    edges: Ids
    vertex_counts: list[int]  # Of the seeds, and then for each hop.
    edge_counts: list[int]  # For each hop.


def _require_axis(name: str, rows: Rows, kinds: str, what: str) -> None:
    if not isinstance(getattr(rows, "dtype", None), np.dtype):
        raise TypeError(f"{name} must be a table or an ndarray, not a {type(rows).__name__}")
    if len(rows.shape) != 1 or rows.dtype.kind not in kinds or rows.dtype.itemsize > 8:
        raise TypeError(f"{name} must be one axis of {what}, not {rows.dtype}{list(rows.shape)}")


def _bias(name: str, value: float) -> float:
    if not isinstance(value, numbers.Real):
        raise TypeError(f"{name} must be a number, not {value!r}")
    if not 1 / _MOST_BIAS <= float(value) <= _MOST_BIAS:
        raise ValueError(f"{name} must be from {1 / _MOST_BIAS:g} to {_MOST_BIAS:g}, not {value}")
    return float(value)


def _seed(generator: np.random.Generator) -> int:
    return int(generator.integers(1 << 63))


class Graph:
    """The neighbours of vertex v are indices[indptr[v]:indptr[v + 1]], as in SciPy. Thread-safe.

    `weights` has one for each edge, and an edge is then drawn in proportion to its weight. Each
    array is a table or an ndarray. A call runs without the GIL, on up to `threads` threads. The
    same `rng`, which is a seed or a NumPy generator, gives the same result wherever the arrays lie,
    and for any number of threads.

    A graph summarizes its weights when it is made, and its lists at the first walk that searches
    them. So after changing an array, make a new Graph.
    """

    def __init__(
        self, indptr: Rows, indices: Rows, weights: Optional[Rows] = None, *, threads: int = 1
    ) -> None:
        _require_axis("indptr", indptr, "iu", "integers")
        _require_axis("indices", indices, "iu", "integers")
        self.indptr, self.indices, self.weights = indptr, indices, weights
        self.threads = unsigned("threads", threads, 10, 1)
        self.vertex_count, self.edge_count = indptr.shape[0] - 1, indices.shape[0]
        if self.vertex_count < 0 or indptr[[0, self.vertex_count]].tolist() != [0, self.edge_count]:
            raise ValueError(f"indptr must run from 0 to the length of indices, {self.edge_count}")
        self._marks: Optional[Rows] = None
        self._is_sorted: Optional[bool] = None
        self._sorted_copy: tuple[int, Optional[Rows]] = 0, None  # With the id of its process.
        if weights is not None:
            _require_axis("weights", weights, "fiub", "real numbers")
            if weights.shape[0] != self.edge_count:
                raise ValueError(f"got {weights.shape[0]} weights for {self.edge_count} edges")
            self._marks = self._csr().marks(range(self.vertex_count), range(self.edge_count))

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {"_sorted_copy": (0, None)}

    @classmethod
    def from_edges(
        cls,
        job: Job,
        name: str,
        chunks: Iterable[Sequence[ArrayLike]],
        *,
        vertex_count: Optional[int] = None,
        replace: bool = False,
        progress: Union[bool, Progress] = True,
        threads: int = 1,
    ) -> "Graph":
        """Builds a sealed graph from chunks of (sources, targets), or with weights third.

        It goes through them once, and they may be larger than local memory. Each list is sorted by
        target, and repeated edges are kept. The name changes hands last. Progress is shown on
        standard error, or given to `progress(stage, edges done, edges in all or None)`.
        """
        unsigned("threads", threads, 10, 1)
        return cls._stored(build(job, name, chunks, vertex_count, replace, progress), threads)

    @classmethod
    def open(cls, job: Job, name: str, *, threads: int = 1) -> "Graph":
        """Opens what `from_edges` built."""
        return cls._stored(job.open(name), threads)

    @classmethod
    def _stored(cls, region: Region, threads: int) -> "Graph":
        tables = _stored_graph.tables(region, _stored_graph.read_header(region))
        graph = cls(tables["indptr"], tables["indices"], threads=threads)
        graph.weights, graph._is_sorted = tables.get("weights"), True
        if (marks := tables.get("marks")) is not None:
            # A local copy saves each draw a read, but must stay in proportion to the vertices.
            graph._marks = marks[:] if len(marks) <= 2 * graph.vertex_count else marks
        return graph

    def sample(
        self, seeds: ArrayLike, fanouts: Sequence[int], *, replace: bool = False, rng: Seed = None
    ) -> Sample:
        """Draws up to fanouts[0] edges of each seed, then fanouts[1] of each new vertex, and so on.

        With `replace`, an edge may be drawn more than once. One whose weight is 0 is never drawn,
        but a fanout of -1 takes every edge.
        """
        generator, csr = np.random.default_rng(rng), self._csr()
        vertices = self._vertices(seeds)
        found = np.empty((3, 0), np.int64)
        vertex_counts, edge_counts, first = [len(vertices)], [], 0
        for fanout in map(operator.index, fanouts):
            if not -1 <= fanout < 1 << 31:
                raise ValueError(f"a fanout must be from -1 to {(1 << 31) - 1}, not {fanout}")
            had = found.shape[1]
            found = csr.hop(vertices, first, fanout, bool(replace), _seed(generator), found)
            targets, first = found[2, had:], len(vertices)
            vertices = number_ids(targets, vertices, out=targets)[0]
            vertex_counts.append(len(vertices) - first)
            edge_counts.append(len(targets))
        origins, edges, neighbors = found
        return Sample(vertices, origins, neighbors, edges, vertex_counts, edge_counts)

    def walk(
        self, starts: ArrayLike, steps: int, p: float = 1, q: float = 1, rng: Seed = None
    ) -> Ids:
        """A row of 1 + steps vertices for each start. A walker with no edge to take stays.

        As in node2vec, an edge's weight is divided by p if it leads back to the previous vertex,
        and by q if it leads to one that the previous vertex has no edge to.
        """
        vertices, steps = self._vertices(starts), unsigned("steps", steps, 31)
        p, q, seed = _bias("p", p), _bias("q", q), _seed(np.random.default_rng(rng))
        folds = p * _LEAST_FOLDED_BIAS < min(1, q)
        if folds and self.weights is not None:
            folds = max(1, q) / p <= _MOST_FOLDED_BIAS and self._has_sorted_lists()
        csr = self._csr(self._sorted_indices() if q != 1 or folds else None)
        return csr.walk(vertices, steps, p, q, folds, seed)

    def neighbors(self, vertices: ArrayLike) -> tuple[Ids, Ids]:
        """Their lists back to back, and where each begins, with the total last."""
        return self._csr().neighbors(self._vertices(vertices))

    def _csr(self, sorted_indices: Optional[Rows] = None) -> Csr:
        arrays = self.indptr, self.indices, self.weights, self._marks, sorted_indices
        return Csr(unsigned("threads", self.threads, 10, 1), *arrays)

    def _vertices(self, given: ArrayLike) -> Ids:
        vertices = checked_ids(given, self.vertex_count, "vertex")
        if vertices.ndim != 1:
            raise ValueError(f"vertices must have one axis, not {vertices.ndim}")
        return vertices

    def _has_sorted_lists(self) -> bool:
        if self._is_sorted is None:
            self._is_sorted = self._csr().is_sorted()
        return self._is_sorted

    def _sorted_indices(self) -> Rows:
        """`indices` if each list is sorted, and else such a copy, in the same kind of memory."""
        owner, copy = self._sorted_copy
        # A private region goes with the process that made it.
        if copy is not None and (owner == os.getpid() or isinstance(copy, np.ndarray)):
            return copy
        if self._has_sorted_lists():
            return self.indices
        dtype = np.dtype(np.uint32 if self.vertex_count <= 1 << 32 else np.int64)
        layout = Layout(dtype, (self.edge_count,), 0)
        if isinstance(self.indices, Table):
            job, name = self.indices.region._job, "sorted-indices"
            region = create(job, name, layout.size_bytes, "private")
            job.regions.add(region)
            copy = Table._laid_out(region, layout)
        else:
            copy = np.empty(layout.shape, dtype)
        csr = self._csr()
        for vertices, edges in windows(self.indptr):
            targets = csr.neighbors(np.arange(vertices.start, vertices.stop), sorts=True)[0]
            _stored_graph.fill(copy, edges.start, targets)
        self._sorted_copy = os.getpid(), copy
        return copy
