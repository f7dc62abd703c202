"""Builds a stored graph from an edge list that needn't fit in local memory.

It is a merge sort. Sorted runs of edges go to private regions, and are then merged into one sealed
region. Nobody sees either kind before the seal, and both go with their process, so a build that
fails or is killed leaves nothing. An edge is a record of one word, its source times 2^32 plus its
target, and of its weight's bits if it has one. For PyG the two ends change places, and the second
word is the edge's id.
"""

import contextlib
from typing import Any, Callable, Iterable, Iterator, Optional, Sequence, TypeVar, Union

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fairfetch._core.abi import BLOCK_SIZE, Error, Status, unsigned
from fairfetch._core.progress import Display
from fairfetch._core.values import plain_array, require_places
from fairfetch._graphs import stored_graph as _stored_graph
from fairfetch._graphs.csr import MOST_WEIGHT, Csr, mark_count, windows
from fairfetch._graphs.stored_graph import fill
from fairfetch._graphs.symmetry import Symmetry
from fairfetch._tables.kernels import sort_records
from fairfetch.job import Job, _closing_on_error
from fairfetch.region import Region
from fairfetch.table import Table

Progress = Callable[[str, int, Optional[int]], None]
Records = NDArray[np.uint64]

_MOST_VERTICES = (1 << 32) - 1
_RUN_BLOCKS = 512  # The unit of sorting and of merging. A build's memory is a few times this.
_BLOCK_WORDS = BLOCK_SIZE // 8
_PADDING = np.uint64((1 << 64) - 1)  # Fills the last block, and sorts after every edge.
_HALF = np.uint64(32)
_RETRIES = 2
_EDGES_AT_ONCE = 1 << 18  # Of an edge_index.

_Result = TypeVar("_Result")


def _despite_doubt(write: Callable[[], _Result]) -> _Result:
    """An agent's death leaves a write in doubt, and the caller can't give its chunks again."""
    for _ in range(_RETRIES):
        try:
            return write()
        except Error as error:
            if error.status != Status.WRITE_UNKNOWN:
                raise
    return write()


def _may_be_edges(chunk: Sequence[Any]) -> bool:
    """Whether its two or three columns could as well be as many edges."""
    is_spelled_as_columns = isinstance(chunk, tuple) and not isinstance(chunk[0], tuple)
    return len(next(iter(chunk))) in (2, 3) and not is_spelled_as_columns


def chunks_of(edge_index: Any) -> Iterator[tuple[ArrayLike, ArrayLike]]:
    """A part at a time, since its rows may be tables or mapped files."""
    require_places(edge_index, "edge_index")
    shape, is_frame = getattr(edge_index, "shape", None), hasattr(edge_index, "columns")
    rows = [edge_index[0], edge_index[1]] if _length(edge_index) == 2 and not is_frame else []
    if not rows or None in map(_length, rows) or len(rows[0]) != len(rows[1]):
        found = type(edge_index).__name__ + ("" if shape is None else str(list(shape)))
        raise ValueError(f"edge_index must be two rows of one length, not this {found}")
    starts = range(0, max(len(rows[0]), 1), _EDGES_AT_ONCE)
    return ((rows[0][at:at + _EDGES_AT_ONCE], rows[1][at:at + _EDGES_AT_ONCE]) for at in starts)


def _length(given: Any) -> Optional[int]:
    """None for a number, also if it is an array or a tensor."""
    return len(given) if hasattr(given, "__len__") and getattr(given, "ndim", 1) > 0 else None


class _EdgeList:
    """Checks the chunks and turns them into records, and learns the graph's sizes on the way."""

    def __init__(self, vertex_count: Optional[int], by_destination: bool) -> None:
        if vertex_count is not None:
            vertex_count = unsigned("vertex_count", vertex_count, 32)
        self._end = _MOST_VERTICES if vertex_count is None else vertex_count
        self.vertices, self.edges, self.weight_bytes = vertex_count or 0, 0, 0
        self._words = 0  # In a record, once the first chunk has told.
        self.is_sorted, self._last = True, np.empty((0, 2), np.uint64)
        self._by_destination = by_destination
        self._symmetry = Symmetry()

    def header(self) -> _stored_graph.Header:
        target_bytes, id_bytes = (4 if n <= 1 << 31 else 8 for n in (self.vertices, self.edges))
        return _stored_graph.Header(
            target_bytes,
            self.weight_bytes,
            self.vertices,
            self.edges,
            has_given_order=self.is_sorted,
            is_undirected=self._symmetry.holds(),
            id_bytes=id_bytes if self._by_destination else 0,
        )

    def runs(self, chunks: Iterable[Sequence[ArrayLike]]) -> Iterator[Records]:
        """All but the last are full. Each is valid until the next is asked for."""
        run, used = np.empty((0, 1), np.uint64), 0
        are_columns = False
        for number, chunk in enumerate(chunks):
            columns = self._columns(chunk, number)
            are_columns |= len(columns[0]) > 0 and not _may_be_edges(chunk)
            if number == 0:
                run = np.empty(_RUN_BLOCKS * _BLOCK_WORDS, np.uint64).reshape(-1, self._words)
            row = 0
            while count := min(len(columns[0]) - row, len(run) - used):
                part = [column[row:row + count] for column in columns]
                self._check(part, number, row)
                self._pack(part, run[used:used + count])
                self._note_order(run[used:used + count])
                self._symmetry.add(*part)
                row, used = row + count, (used + count) % len(run)
                if used == 0:
                    yield run
        if self._words == 0 and not isinstance(chunks, Sequence):
            raise ValueError(
                "there is no chunk, as in an iterator that has been used up: for a graph with no "
                "edges, give an empty list"
            )
        if self.edges > 0 and not are_columns:
            raise ValueError(
                "each chunk could be a list of edges or a list of columns: give it as a tuple of "
                "lists or arrays, such as ([source, source], [target, target])"
            )
        if used > 0:
            yield run[:used]

    def _columns(self, chunk: Sequence[ArrayLike], number: int) -> list[NDArray[Any]]:
        length, is_frame = _length(chunk), hasattr(chunk, "columns")
        if is_frame or length not in (2, 3) or _length(next(iter(chunk))) is None:
            found = type(chunk).__name__ + ("" if length is None else f" of length {length}")
            raise ValueError(
                f"chunk {number} is not (sources, targets), or those and weights, but a {found}: "
                "give a list of such tuples of columns, as in [(sources, targets)]"
            )
        columns = [plain_array(column) for column in chunk]
        for name, column in zip(("sources", "targets", "weights"), columns):
            kinds, what = ("fiub", "real numbers") if name == "weights" else ("iu", "integers")
            if column.ndim != 1 or (column.size > 0 and column.dtype.kind not in kinds):
                wanted, found = f"one axis of {what}", f"{column.dtype}{list(column.shape)}"
                raise TypeError(f"the {name} of chunk {number} must be {wanted}, not {found}")
            if len(column) != len(columns[0]):
                counts = f"{len(columns[0])} sources and {len(column)} {name}"
                raise ValueError(f"chunk {number} has {counts}")
        if number == 0:
            self.weight_bytes = 4 if len(columns) == 3 else 0
            self._words = 2 if self.weight_bytes > 0 or self._by_destination else 1
        elif (len(columns) == 3) != (self.weight_bytes > 0):
            raise ValueError(f"of chunks 0 and {number}, only one has weights")
        return columns

    def _check(self, part: list[NDArray[Any]], chunk: int, row: int) -> None:
        for name, column in zip(("source", "target", "weight"), part):
            most = MOST_WEIGHT if name == "weight" else self._end - 1
            if not (column.min() >= 0 and float(column.max()) <= most):
                at = int(np.argmin((column >= 0) & (column.astype(float) <= most)))
                raise ValueError(
                    f"edge {self.edges + at} (row {row + at} of chunk {chunk}), from {part[0][at]} "
                    f"to {part[1][at]}, has the {name} {column[at]}, which is not from 0 to {most}"
                )

    def _note_order(self, records: Records) -> None:
        """Sorting may swap repeats of an edge, which matters only if their weights differ."""
        if self.is_sorted:
            records = np.concatenate([self._last[:, :self._words], records])
            rises, repeats = records[1:, 0] > records[:-1, 0], (records[1:] == records[:-1]).all(1)
            self.is_sorted, self._last = bool((rises | repeats).all()), records[-1:].copy()

    def _pack(self, part: list[NDArray[Any]], records: Records) -> None:
        if self._by_destination:
            part = part[::-1]
            records[:, 1] = np.arange(self.edges, self.edges + len(records))
        keys = part[0].astype(np.uint64)
        keys <<= _HALF
        np.bitwise_or(keys, part[1], out=records[:, 0], dtype=np.uint64, casting="unsafe")
        self.vertices = max(self.vertices, int(part[0].max()) + 1, int(part[1].max()) + 1)
        self.edges += len(records)
        if self.weight_bytes > 0:
            weights = records[:, 1].view(np.float64)
            weights[:] = part[2]
            with np.errstate(over="ignore", under="ignore"):
                if part[2].dtype != np.float32 and (weights.astype(np.float32) != weights).any():
                    self.weight_bytes = 8


class _Runs:
    """Sorted runs in far memory, with the first key of each of their blocks in local memory."""

    def __init__(self, job: Job) -> None:
        self._job, self._words, self._blocks = job, 1, 0
        self._regions: list[Region] = []
        self._starts = [0]  # Of each region and of the next, among all blocks.
        self._first_keys = [np.empty(0, np.uint64)]

    def add(self, run: Records) -> None:
        sort_records(run)
        self._words = run.shape[1]
        if spare := -run.size % _BLOCK_WORDS:
            run = np.append(run, np.full(spare, _PADDING))
        blocks = run.reshape(-1, _BLOCK_WORDS)
        if self._blocks == self._starts[-1]:
            # A quarter more each time keeps both the regions and their unused room few.
            more = len(blocks) * (1 + self._blocks // _RUN_BLOCKS // 4)
            self._regions.append(self._job.create("edge-runs", more * BLOCK_SIZE, "private"))
            self._starts.append(self._blocks + more)
        places = self._blocks - self._starts[-2] + np.arange(len(blocks))
        _despite_doubt(lambda: self._regions[-1].write(places, blocks))
        self._first_keys.append(blocks[:, 0].copy())
        self._blocks += len(blocks)

    def merged(self) -> Iterator[Records]:
        """All records in order. It reads the blocks in the order of their first keys.

        What is beyond the next block's first key must wait, which is at most a block of each run.
        """
        keys = np.concatenate([*self._first_keys, [_PADDING - np.uint64(1)]])
        self._first_keys = [keys[:-1]]
        order = np.argsort(keys, kind="stable")
        waiting = np.empty((0, self._words), np.uint64)
        done = 0
        while done < self._blocks:
            step = max(_RUN_BLOCKS, waiting.nbytes // BLOCK_SIZE)
            blocks = np.sort(order[done:min(done + step, self._blocks)])
            done += len(blocks)
            records = np.concatenate([waiting, *self._read(blocks)])
            if blocks[-1] == self._blocks - 1:
                records = records[records[:, 0] != _PADDING]
            sort_records(records)
            ready = int(np.searchsorted(records[:, 0], keys[order[done]], "right"))
            yield records[:ready]
            waiting = records[ready:].copy()

    def _read(self, blocks: NDArray[np.int64]) -> Iterator[Records]:
        parts = np.split(blocks, np.searchsorted(blocks, self._starts[1:]))
        for region, start, part in zip(self._regions, self._starts, parts):
            yield region.read(part - start).view(np.uint64).reshape(-1, self._words)

    def close(self) -> None:
        for region in self._regions:
            region.close()


def _write_lists(tables: dict[str, Table], runs: _Runs, report: Progress) -> None:
    """Vertices whose lists have begun get their entries of `indptr` as the edges pass."""
    edges = vertices = 0

    def begin_lists(end: int, sources: NDArray[np.int64]) -> None:
        step = _RUN_BLOCKS * _BLOCK_WORDS
        for first in range(vertices, end, step):
            begun = np.arange(first, min(first + step, end))
            fill(tables["indptr"], first, edges + np.searchsorted(sources, begun))

    for records in filter(len, runs.merged()):
        sources = (records[:, 0] >> _HALF).view(np.int64)
        begin_lists(int(sources[-1]) + 1, sources)
        fill(tables["indices"], edges, records[:, 0].astype(np.uint32))
        if "weights" in tables:
            fill(tables["weights"], edges, records[:, 1].view(np.float64))
        if "edge_ids" in tables:
            fill(tables["edge_ids"], edges, records[:, 1])
        edges, vertices = edges + len(records), int(sources[-1]) + 1
        report("merging", edges, len(tables["indices"]))
    begin_lists(len(tables["indptr"]), np.empty(0, np.int64))


def _write_marks(tables: dict[str, Table], report: Progress) -> None:
    csr = Csr(1, tables["indptr"], tables["indices"], tables["weights"])
    for vertices, edges in windows(tables["indptr"]):
        fill(tables["marks"], mark_count(edges.start), csr.marks(vertices, edges))
        report("summing weights", edges.stop, len(tables["weights"]))


def _merge(
    job: Job, name: str, replace: bool, edge_list: _EdgeList, runs: _Runs, report: Progress
) -> Region:
    header = edge_list.header()
    region = job.create(name, _stored_graph.size_bytes(header), "sealed", replace=replace)
    with _closing_on_error(region):
        _stored_graph.write_header(region, header)
        tables = _stored_graph.tables(region, header)
        _write_lists(tables, runs, report)
        if "weights" in tables:
            _write_marks(tables, report)
        region.seal()
    return region


def build(
    job: Job,
    name: str,
    chunks: Iterable[Sequence[ArrayLike]],
    vertex_count: Optional[int],
    replace: bool,
    progress: Union[bool, Progress],
    by_destination: bool = False,
) -> Region:
    """As Graph.from_edges and Graph.from_edge_index describe. Gives the sealed region."""
    edge_list = _EdgeList(vertex_count, by_destination)
    display = Display(name, "edges", is_shown=bool(progress))
    report: Progress = progress if callable(progress) else display.show
    # Refuses a name that is bad or taken before a chunk is spent.
    job.create(name, 1, "sealed", replace=replace).close()
    with contextlib.closing(display), contextlib.closing(_Runs(job)) as runs:
        for run in edge_list.runs(chunks):
            runs.add(run)
            report("reading", edge_list.edges, None)
        return _despite_doubt(lambda: _merge(job, name, replace, edge_list, runs, report))
