"""Samples, walks and traverses a weighted power-law graph of about ogbn-products' size."""

import abc
import contextlib
import functools
import operator
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Callable, Iterator

import arrays
import graph_kernels
import numpy as np
import torch
from arrays import Array
from graph_checks import Bias, Checker, Sample, feature_sum
from graph_kernels import Csr
from program import Program, Report, Settings, Variant, Work, require
from row_stores import Connection, RemoteTable
from testbed import Testbed

import fairfetch
from fairfetch.pyg import FeatureStore, NeighborLoader

VERTICES = 2_500_000
EDGES = 64_000_000
RANK_EXPONENT = 0.6  # Degrees then follow a power law with the exponent 2.7.
FEATURES = 100  # Floats.
SEEDS = 1024
SAMPLES = 16
FANOUTS = [15, 10, 5]
WALKERS = 1 << 15  # In a batch.
STEPS = 20
# Each kind's bias, and its number of batches.
WALKS = {
    "uniform": (Bias(is_weighted=False), 8),
    "weighted": (Bias(is_weighted=True), 4),
    "node2vec": (Bias(is_weighted=True, p=2, q=0.5), 2),
}
PAGERANK_ITERATIONS = 3


def _edges(settings: Settings, vertices: int, count: int) -> Array:
    """Sorted and distinct, as source times 2^32 plus target. Each has its reverse."""
    pairs = np.empty((2, count // 2), np.int64)

    def draw(part: slice) -> None:
        shape = 2, part.stop - part.start
        ends = arrays.popular_ids(settings.rng(0, part.start), vertices, shape, RANK_EXPONENT)
        own = np.arange(part.start, min(part.stop, vertices))  # So that every vertex has an edge.
        ends[0, :len(own)] = own
        pairs[:, part] = ends << 32 | ends[::-1]

    arrays.in_parts(count // 2, 1 << 18, draw)
    edges = pairs.reshape(-1)
    edges.sort()
    distinct: Array = edges[np.append(True, edges[1:] != edges[:-1])]
    return distinct


class Graph(Program):
    name = "graph"

    def __init__(self, settings: Settings, testbed: Testbed) -> None:
        super().__init__(settings, testbed)
        count, rng = settings.scaled(VERTICES, 5000), settings.rng(1)
        pairs = _edges(settings, count, count * EDGES // VERTICES)
        indptr = np.searchsorted(pairs, np.arange(count + 1) << 32)
        weights = arrays.random_rows(rng, len(pairs), 1, 0.45).ravel() + np.float32(0.55)
        self.csr = Csr(indptr, pairs.astype(np.int32), weights)
        self.features = arrays.random_rows(rng, count, FEATURES, 1)
        self.data_bytes = sum(each.nbytes for each in (*self.csr, self.features))
        self.seeds = [rng.choice(count, SEEDS, False) for _ in range(settings.scaled(SAMPLES, 2))]
        self.starts = {
            kind: rng.integers(count, size=(settings.scaled(batches), min(WALKERS, count)))
            for kind, (_, batches) in WALKS.items()
        }
        self.source = int(arrays.ids_of_ranks(np.array(1), count))  # A hub.
        self._checker = Checker(self.csr, self.features, pairs)
        self._ranks = self._checker.pagerank(PAGERANK_ITERATIONS)

    @staticmethod
    def variants() -> list[Any]:
        return [Local, AsToday, OnParameterServer]

    def check(self, variant: Any, results: list[Any]) -> None:
        found, checker = results[0], self._checker
        checks: list[Callable[[], None]] = [lambda: checker.bfs(found["bfs"], self.source)]
        require(len(found["sampling"]) == len(self.seeds), "a sample is missing")
        for sample, seeds in zip(found["sampling"], self.seeds):
            checks.append(functools.partial(checker.sample, sample, seeds, FANOUTS))
        for kind, (bias, _) in WALKS.items():
            for walks, starts in zip(found[kind], self.starts[kind]):
                checks.append(functools.partial(checker.walks, walks, starts, STEPS, bias))
        arrays.in_threads(operator.call, checks)
        require(np.allclose(found["pagerank"], self._ranks, 1e-3, 0), "a rank differs")


class _Analyses(Variant):
    csr: Csr

    def __init__(self, program: Graph) -> None:
        self.program = program

    @abc.abstractmethod
    def connect(self) -> None:
        """Runs in the program's process, and is not timed."""

    @abc.abstractmethod
    def samples(self) -> Iterator[Sample]:
        """A thread draws them ahead, while this one reads their features."""

    @abc.abstractmethod
    def uniform_walks(self, starts: Array, rng: np.random.Generator) -> Array:
        pass

    def walks(self, bias: Bias, starts: Array, rng: np.random.Generator) -> Array:
        if not bias.is_weighted:
            return self.uniform_walks(starts, rng)
        return graph_kernels.weighted_walks(self.csr, starts, STEPS, rng, bias.p, bias.q)

    def prepare(self, process: int) -> Work:
        program, rng = self.program, self.program.settings.rng(2)
        torch.manual_seed(program.settings.seed)
        self.connect()

        def walk(kind: str) -> list[Array]:
            return [self.walks(WALKS[kind][0], starts, rng) for starts in program.starts[kind]]

        phases: dict[str, Callable[[], Any]] = {
            "sampling": lambda: list(self.samples()),
            **{kind: functools.partial(walk, kind) for kind in WALKS},
            "bfs": lambda: graph_kernels.bfs(self.csr, program.source),
            "pagerank": lambda: graph_kernels.pagerank(self.csr, PAGERANK_ITERATIONS),
        }

        def analyse(report: Report) -> None:
            report.result = {}
            for name, phase in phases.items():
                with report.phase(name):
                    report.result[name] = phase()

        return analyse


class Local(_Analyses):
    """fairfetch's graph calls take ndarrays too."""

    name = "local"

    def __init__(self, program: Graph) -> None:
        super().__init__(program)
        self.csr = program.csr
        self.features: Any = program.features

    def connect(self) -> None:
        self._graph = fairfetch.Graph(self.csr.indptr, self.csr.indices)

    def samples(self) -> Iterator[Sample]:
        store, seeds = FeatureStore({"x": self.features}), np.concatenate(self.program.seeds)
        for batch in NeighborLoader(store, self._graph, FANOUTS, seeds, batch_size=SEEDS):
            neighbors, origins = batch.edge_index.numpy()
            vertices, edges = batch.n_id.numpy(), batch.e_id.numpy()
            yield Sample(vertices, origins, neighbors, edges, feature_sum(batch.x.numpy()))

    def uniform_walks(self, starts: Array, rng: np.random.Generator) -> Array:
        return self._graph.walk(starts, STEPS, rng=rng)


class AsToday(Local):
    name = "fairfetch"

    def __init__(self, program: Graph) -> None:
        super().__init__(program)
        self.server_pids = program.testbed.start_fairfetch()
        with program.testbed.job() as job:
            for name, array in (program.csr._asdict() | {"features": program.features}).items():
                job.store(name, array)

    def begin_run(self, run: contextlib.ExitStack) -> None:
        job = run.enter_context(self.program.testbed.job(self.program.local_bytes))
        self.csr, self.features = Csr(*map(job.table, Csr._fields)), job.table("features")


class OnParameterServer(_Analyses):
    """`indptr` and `indices` fit in local memory, and the rest of that caches features."""

    name = "parameter-server"

    def __init__(self, program: Graph) -> None:
        super().__init__(program)
        servers = program.testbed.start_parameter_servers()
        self.server_pids = [server.pid for server in servers]
        self._features = RemoteTable(servers, program.features)
        self._features.load(program.features)
        self._weights = RemoteTable(servers, program.csr.weights, number=1)
        self._weights.load(program.csr.weights)

    def connect(self) -> None:
        indptr, indices, _ = self.program.csr
        cache_bytes = self.program.local_bytes - indptr.nbytes - indices.nbytes
        cache = arrays.shared_zeros(cache_bytes, np.uint8)
        arrays.touch(cache)
        self._rows = Connection(self._features, cache)
        self.csr = Csr(indptr, indices, Connection(self._weights))

    def samples(self) -> Iterator[Sample]:
        rng = self.program.settings.rng(3)
        draw = functools.partial(graph_kernels.sample, self.csr, fanouts=FANOUTS, rng=rng)
        with ThreadPoolExecutor(1) as thread:
            for vertices, origins, neighbors, edges in thread.map(draw, self.program.seeds):
                yield Sample(vertices, origins, neighbors, edges, feature_sum(self._rows[vertices]))

    def uniform_walks(self, starts: Array, rng: np.random.Generator) -> Array:
        return graph_kernels.uniform_walks(self.csr, starts, STEPS, rng)
