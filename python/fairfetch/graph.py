"""Neighbour samples and random walks over a CSR graph."""

import numbers
import operator
import os
from typing import Any, Callable, Iterable, Iterator, NamedTuple, Optional, Sequence, TypeVar, Union

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fairfetch._core.abi import unsigned
from fairfetch._core.layout import Layout
from fairfetch._core.values import require_places
from fairfetch._graphs import stored_graph as _stored_graph
from fairfetch._graphs.csr import Csr, windows
from fairfetch._graphs.graph_build import Progress, build, chunks_of
from fairfetch._graphs.summaries import Summaries
from fairfetch._graphs.symmetry import is_symmetric
from fairfetch._graphs.weight_sketch import Sketcher
from fairfetch._tables.kernels import Ids, Rows, checked_ids, number_ids
from fairfetch.job import Job
from fairfetch.region import Region, create
from fairfetch.table import Table, is_writable_table

Seed = Union[int, np.random.Generator, None]
T = TypeVar("T")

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
    require_places(rows, name)
    if not isinstance(getattr(rows, "dtype", None), np.dtype):
        raise TypeError(f"{name} must be a table or an ndarray, not a {type(rows).__name__}")
    if len(rows.shape) != 1 or rows.dtype.kind not in kinds or rows.dtype.itemsize > 8:
        raise TypeError(f"{name} must be one axis of {what}, not {rows.dtype}{list(rows.shape)}")
    if isinstance(rows, np.ma.MaskedArray) and rows.mask.any():
        raise TypeError(f"{name} has masked values, which a graph can't leave out: fill them first")


def _length(rows: Rows) -> int:
    """Brings a table's `shape` up to date too."""
    return len(rows) if isinstance(rows, Table) else rows.shape[0]


def check_weights(weights: Rows, edges: int) -> None:
    _require_axis("weights", weights, "fiub", "real numbers")
    if (count := _length(weights)) != edges:
        raise ValueError(f"got {count} weights for {edges} edges")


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

    A vertex's neighbours are the targets of its edges. With `by_destination` they are the sources
    of the edges that lead to it, as PyG's loaders need. Those refuse a directed graph without it,
    and `walk` refuses one with it.

    Each call goes by the arrays' present values. So one with weights, p or q first reads through
    those that could have changed, which is all but sealed tables. With `copy` the graph takes
    read-only copies of its ndarrays, and so saves that pass over them.

    The arrays may change between calls, but not during one, and Ctrl-C ends a call. A vertex that
    is out of range raises IndexError, as such an entry of `indptr` or `indices` does when it is
    read. A weight that is negative, infinite or NaN raises ValueError.

    Given weights, it reads them once, and keeps 8 local bytes for each 32 edges. Once walks, or
    samples with `replace`, have drawn about as many bytes as a sealed table of weights has, it also
    keeps a sketch of them, which spares most draws a read and changes none. That takes up to 10
    bits an edge within `local_bytes`, until a pin or a loader needs the room.

    For a stored graph, `graph.indices.pin()` loads `indptr` and `indices` at once, without the
    weights.
    """

    _checked_counts: Optional[tuple[int, int]] = None
    _least_targets = 0  # For edges that lead to nodes of another type.
    _has_lost_order = False  # Whether `from_edges` moved edges from where they were given.
    _edge_ids: Optional[Rows] = None  # Each edge's column, if `from_edge_index` built it.

    def __init__(
        self,
        indptr: Rows,
        indices: Rows,
        weights: Optional[Rows] = None,
        *,
        threads: int = 1,
        copy: bool = False,
        by_destination: bool = False,
    ) -> None:
        self.by_destination = bool(by_destination)
        self._summaries, self._sketcher, self.threads = Summaries(), Sketcher(), threads
        if copy:
            indptr, indices = map(self._summaries.frozen, (indptr, indices))
            weights = None if weights is None else self._summaries.frozen(weights)
        self.indptr, self.indices, self.weights = indptr, indices, weights
        self._check()
        self._marks()

    def __setstate__(self, state: dict[str, Any]) -> None:
        of_release_0_2 = {"weights": None, "threads": 1, "_summaries": Summaries()}
        self.by_destination = state.get("_edge_ids") is not None
        self.__dict__.update(of_release_0_2 | state, _sketcher=Sketcher())

    @property
    def vertex_count(self) -> int:
        return _length(self.indptr) - 1

    @property
    def edge_count(self) -> int:
        return _length(self.indices)

    def __getstate__(self) -> dict[str, Any]:
        return self.__dict__ | {
            "_summaries": self._summaries.without("sorted copy"), "_sketcher": None
        }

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

        For PyG, which takes a vertex's list for those that send to it, use `from_edge_index`.

        Vertices are numbered from 0, and there may be 2**32 - 1. Without `vertex_count`, the
        highest that has an edge is the last. Weights are stored as float32 if that holds them all
        exactly, and else as float64. A bad vertex or weight raises ValueError, which names its
        chunk and row. A chunk may be a list or an array of columns too, unless all are so short
        that they could as well be two or three edges. An iterator with no chunk is refused.

        A build that fails or is killed leaves nothing behind. Besides the cache and a chunk, it
        takes about 20 MB of local memory and under 1% of the edges' bytes, and for each edge up to
        10 more bytes of far memory, or 20 with weights. `job.delete` deletes the graph, and
        `fairfetch get` and `put --seal` copy it.
        """
        unsigned("threads", threads, 10, 1)
        return cls._stored(build(job, name, chunks, vertex_count, replace, progress), threads)

    @classmethod
    def from_edge_index(
        cls,
        job: Job,
        name: str,
        edge_index: Any,
        *,
        vertex_count: Optional[int] = None,
        replace: bool = False,
        progress: Union[bool, Progress] = True,
        threads: int = 1,
    ) -> "Graph":
        """Builds a sealed graph whose batches have the edges, and the `e_id`, that PyG would give.

        `edge_index` has a row of sources and one of destinations, which may be tables or mapped
        files. A vertex's neighbours are the sources of the edges that lead to it. The keywords are
        those of `from_edges`.

        Each edge takes 4 more bytes, for its column. `walk` refuses the graph unless each edge is
        there both ways.
        """
        unsigned("threads", threads, 10, 1)
        chunks = chunks_of(edge_index)
        region = build(job, name, chunks, vertex_count, replace, progress, by_destination=True)
        return cls._stored(region, threads)

    @classmethod
    def open(cls, job: Job, name: str, *, threads: int = 1) -> "Graph":
        """Opens what `from_edges` or `from_edge_index` built."""
        return cls._stored(job.open(name), threads)

    @classmethod
    def _stored(cls, region: Region, threads: int) -> "Graph":
        header = _stored_graph.read_header(region)
        tables = _stored_graph.tables(region, header)
        graph = cls(tables["indptr"], tables["indices"], threads=threads)
        graph._edge_ids = tables.get("edge_ids")
        graph.by_destination = graph._edge_ids is not None
        graph._has_lost_order = not graph.by_destination and not header.has_given_order
        graph._summary("is sorted", graph.indices, lambda: True)
        if (marks := tables.get("marks")) is not None:
            # A local copy saves each draw a read, but must stay in proportion to the vertices.
            kept = marks[:] if len(marks) <= 2 * graph.vertex_count else marks
            graph.weights = tables["weights"]
            graph._summary("marks", graph.weights, lambda: kept)
        if header.is_undirected is not None:
            graph._is_symmetric(known=header.is_undirected)
        return graph

    @classmethod
    def _between_types(cls, least_targets: int, *arrays: Rows, **options: Any) -> "Graph":
        graph = cls.__new__(cls)
        graph._least_targets = least_targets
        cls.__init__(graph, *arrays, by_destination=True, **options)
        return graph

    def _weighted(self, weights: Rows) -> "Graph":
        arrays = self.indptr, self.indices, weights
        return Graph._between_types(self._least_targets, *arrays, threads=self.threads, copy=True)

    def _arrays(self) -> list[Rows]:
        return [self.indptr, self.indices] + ([] if self.weights is None else [self.weights])

    def _is_symmetric(self, known: Optional[bool] = None) -> bool:
        """Whether each edge is there both ways with the same weight. Finding out takes a pass."""
        def find() -> bool:
            self._check()
            return is_symmetric(self.indptr, self.indices, self.weights) if known is None else known

        return self._summaries.get("is undirected", self._arrays(), find, self.threads)

    def sample(
        self, seeds: ArrayLike, fanouts: Sequence[int], *, replace: bool = False, rng: Seed = None
    ) -> Sample:
        """Draws up to fanouts[0] edges of each seed, then fanouts[1] of each new vertex, and so on.

        With `replace`, an edge may be drawn more than once. One whose weight is 0 is never drawn,
        but a fanout of -1 takes every edge.
        """
        # With no fanouts the sample has this very array, and the caller may use its own again.
        generator, vertices = np.random.default_rng(rng), self._vertices(seeds).copy()
        csr = self._csr(marks := self._marks())
        found = np.empty((3, 0), np.int64)
        vertex_counts, edge_counts, first = [len(vertices)], [], 0
        for fanout in map(operator.index, fanouts):
            if not -1 <= fanout < 1 << 31:
                raise ValueError(f"a fanout must be from -1 to {(1 << 31) - 1}, not {fanout}")
            had = found.shape[1]
            if replace and fanout > 0:
                draws = (len(vertices) - first) * fanout
                csr.use(self._sketcher.sketch(csr, self.weights, marks, draws))
            found = csr.hop(vertices, first, fanout, bool(replace), _seed(generator), found)
            targets, first = found[2, had:], len(vertices)
            vertices = number_ids(targets, vertices, out=targets, end=csr.target_count)[0]
            vertex_counts.append(len(vertices) - first)
            edge_counts.append(len(targets))
        origins, edges, neighbors = found
        return Sample(vertices, origins, neighbors, edges, vertex_counts, edge_counts)

    def batches(
        self,
        seeds: Iterable[ArrayLike],
        fanouts: Sequence[int],
        features: Sequence[Rows],
        *,
        replace: bool = False,
        rng: Seed = None,
    ) -> Iterator[tuple[Sample, list[NDArray[Any]]]]:
        """A sample for each batch of seeds, with its vertices' rows of each of the features.

        A thread goes through `seeds` and samples ahead of the loop, unless the graph has a writable
        table. Rows of sealed tables are read ahead too, or copied from earlier batches. Any others
        are read in the batch's turn.

        So `seeds` must not depend on what the loop does, and the loop must not change the graph's
        ndarrays. It may change its batches. Up to three more batches are in memory, and rows that
        the next 2 to 8 need are kept within `local_bytes`. Rows are not copied or kept where that
        would cost more than it saves: for a table that fits in the cache, rows of under 64 bytes,
        batches of under 1 MiB, or a batch that shares under an eighth of its rows.

        After an error the pass goes on with the next batch, or else raises RuntimeError from then
        on. So it does in a child that was forked after its first batch.
        """
        # It brings in `logging`, whose fork hooks can swallow Ctrl-C.
        from fairfetch._graphs.batches import with_features

        require_places(features, "features")
        if isinstance(features, (Table, np.ndarray)):
            raise TypeError("give a list of features, not one")
        own = np.random.default_rng(_seed(np.random.default_rng(rng)))  # The loop may use `rng`.
        fanouts = list(fanouts)
        samples = (self.sample(each, fanouts, replace=replace, rng=own) for each in seeds)
        runs_ahead = not any(map(is_writable_table, self._arrays()))
        return with_features(samples, list(features), runs_ahead)

    def walk(
        self, starts: ArrayLike, steps: int, p: float = 1, q: float = 1, rng: Seed = None
    ) -> Ids:
        """A row of 1 + steps vertices for each start. A walker with no edge to take stays.

        As in node2vec, an edge's weight is divided by p if it leads back to the previous vertex,
        and by q if it leads to one that the previous vertex has no edge to.

        The first walk whose q isn't 1, or whose p is below 1/3, needs each list sorted. If they
        aren't, it makes a sorted copy of 4 bytes an edge, in a private region if `indices` is a
        table. A step takes time in proportion to its vertex's edges only if p or q makes nearly all
        of them very unlikely.
        """
        if self.by_destination and not self._is_symmetric():
            raise ValueError(
                "these directed edges are stored by destination, as from_edge_index does, so a "
                "walk would follow them backwards: build the graph with from_edges"
            )
        vertices, steps = self._vertices(starts), unsigned("steps", steps, 31)
        p, q, seed = _bias("p", p), _bias("q", q), _seed(np.random.default_rng(rng))
        folds = p * _LEAST_FOLDED_BIAS < min(1, q)
        if folds and self.weights is not None:
            folds = max(1, q) / p <= _MOST_FOLDED_BIAS and self._has_sorted_lists()
        csr = self._csr(marks := self._marks(), self._sorted_indices() if q != 1 or folds else None)
        csr.use(self._sketcher.sketch(csr, self.weights, marks, len(vertices) * steps))
        return csr.walk(vertices, steps, p, q, folds, seed)

    def neighbors(self, vertices: ArrayLike) -> tuple[Ids, Ids]:
        """Their lists back to back, and where each begins, with the total last."""
        checked = self._vertices(vertices)
        return self._csr().neighbors(checked)

    def _check(self) -> None:
        """Each call begins with this, and then goes by the arrays' shapes as it leaves them."""
        _require_axis("indptr", self.indptr, "iu", "integers")
        _require_axis("indices", self.indices, "iu", "integers")
        unsigned("threads", self.threads, 10, 1)
        counts = vertices, edges = self.vertex_count, self.edge_count
        if self.weights is not None:
            check_weights(self.weights, edges)
        if counts != self._checked_counts:
            if vertices < 0 or self.indptr[[0, vertices]].tolist() != [0, edges]:
                raise ValueError(f"indptr must run from 0 to the length of indices, {edges}")
            self._checked_counts = counts

    def _csr(self, marks: Optional[Rows] = None, sorted_indices: Optional[Rows] = None) -> Csr:
        arrays = self.indptr, self.indices, self.weights, marks, sorted_indices
        return Csr(self.threads, *arrays, self._least_targets)

    def _vertices(self, given: ArrayLike) -> Ids:
        self._check()
        vertices = checked_ids(given, self.indptr.shape[0] - 1, "vertex")
        if vertices.ndim != 1:
            raise ValueError(f"vertices must have one axis, not {vertices.ndim}")
        return vertices

    def _summary(self, name: str, rows: Rows, make: Callable[[], T], owner: int = 0) -> T:
        """Of the lists that `indptr` cuts `rows` into."""
        return self._summaries.get(name, (self.indptr, rows), make, self.threads, owner)

    def _marks(self) -> Optional[Rows]:
        if self.weights is None:
            return None
        vertices, edges = range(self.indptr.shape[0] - 1), range(self.indices.shape[0])
        return self._summary("marks", self.weights, lambda: self._csr().marks(vertices, edges))

    def _has_sorted_lists(self) -> bool:
        return self._summary("is sorted", self.indices, self._csr().is_sorted)

    def _sorted_indices(self) -> Rows:
        """`indices` if each list is sorted, and else such a copy, in the same kind of memory."""
        # A private region goes with the process that made it.
        owner = os.getpid() if isinstance(self.indices, Table) else 0
        copy = self._summary("sorted copy", self.indices, self._sorted_copy, owner)
        return self.indices if copy is None else copy

    def _sorted_copy(self) -> Optional[Rows]:
        if self._has_sorted_lists():
            return None
        dtype = np.dtype(np.uint32 if self.indptr.shape[0] <= 1 << 32 else np.int64)
        layout = Layout(dtype, self.indices.shape, 0)
        copy: Rows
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
        return copy
