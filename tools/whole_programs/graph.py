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
FEATURE_READERS = 4  # Threads, on the parameter server: as many as fairfetch's agent has for a job.
THREADS = FEATURE_READERS  # Of the program at its best.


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

    @functools.cached_property
    def fairfetch_pids(self) -> list[int]:
        """Starts and loads one cluster for all the variants that need it."""
        pids = self.testbed.start_fairfetch()
        with self.testbed.job() as job:
            for name, array in (self.csr._asdict() | {"features": self.features}).items():
                job.store(name, array)
        return pids

    @staticmethod
    def variants() -> list[Any]:
        return [Local, LocalAtBest, AsToday, AtBest, OnParameterServer]

    def check(self, variant: Any, results: list[Any]) -> None:
        found, checker = results[0], self._checker
        checks: list[Callable[[], None]] = [lambda: checker.bfs(found["bfs"], self.source)]
        require(len(found["sampling"]) == len(self.seeds), "a sample is missing")
        for sample, seeds in zip(found["sampling"], self.seeds):
            checks.append(functools.partial(checker.sample, sample, seeds, FANOUTS))
        for kind, (bias, _) in WALKS.items():
            for walks, starts in zip(found[kind], self.starts[kind], strict=True):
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
        """Drawing them overlaps with reading their features."""

    @abc.abstractmethod
    def uniform_walks(self, starts: Array, rng: np.random.Generator) -> Array:
        pass

    def walks(self, bias: Bias, starts: Array, rng: np.random.Generator) -> Array:
        if not bias.is_weighted:
            return self.uniform_walks(starts, rng)
        return graph_kernels.weighted_walks(self.csr, starts, STEPS, rng, bias.p, bias.q)

    def targets(self, vertices: Array) -> Array:
        targets: Array = self.csr.indices[graph_kernels.ranges(*self.csr.bounds(vertices))]
        return targets

    def prepare(self, process: int) -> Work:
        program, rng = self.program, self.program.settings.rng(2)
        torch.manual_seed(program.settings.seed)
        self.connect()

        def walk(kind: str) -> list[Array]:
            return [self.walks(WALKS[kind][0], starts, rng) for starts in program.starts[kind]]

        phases: dict[str, Callable[[], Any]] = {
            "sampling": lambda: list(self.samples()),
            **{kind: functools.partial(walk, kind) for kind in WALKS},
            "bfs": lambda: graph_kernels.bfs(self.targets, len(program.features), program.source),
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


class LocalAtBest(Local):
    """Uses fairfetch's kernels wherever there is one, on several threads."""

    name = "local-best"

    def connect(self) -> None:
        self._graph = fairfetch.Graph(self.csr.indptr, self.csr.indices, threads=THREADS)

    @functools.cached_property
    def _weighted(self) -> fairfetch.Graph:
        """Making it reads every weight, which is timed."""
        return fairfetch.Graph(*self.csr, threads=THREADS)

    def samples(self) -> Iterator[Sample]:
        """Each thread takes whole batches, so that one computes while another waits."""
        graph = fairfetch.Graph(self.csr.indptr, self.csr.indices)

        def batch(number: int) -> Sample:
            rng = self.program.settings.rng(3, number)
            found = graph.sample(self.program.seeds[number], FANOUTS, rng=rng)
            total = feature_sum(self._rows(found.vertices))
            return Sample(found.vertices, found.origins, found.neighbors, found.edges, total)

        with ThreadPoolExecutor(THREADS) as threads:
            yield from threads.map(batch, range(len(self.program.seeds)))

    def _rows(self, vertices: Array) -> Array:
        rows: Array = self.features.take(vertices, 0)  # Faster than indexing.
        return rows

    def walks(self, bias: Bias, starts: Array, rng: np.random.Generator) -> Array:
        graph = self._weighted if bias.is_weighted else self._graph
        return graph.walk(starts, STEPS, bias.p, bias.q, rng)

    def targets(self, vertices: Array) -> Array:
        return self._graph.neighbors(vertices)[0]


class AsToday(Local):
    name = "fairfetch"

    def __init__(self, program: Graph) -> None:
        super().__init__(program)
        self.server_pids = program.fairfetch_pids

    def begin_run(self, run: contextlib.ExitStack) -> None:
        job = run.enter_context(self.program.testbed.job(self.program.local_bytes))
        self.csr, self.features = Csr(*map(job.table, Csr._fields)), job.table("features")


class AtBest(LocalAtBest):
    """`indptr` and `indices` are local, as beside the parameter server, and the rest is cached."""

    name = "fairfetch-best"

    def __init__(self, program: Graph) -> None:
        super().__init__(program)
        self.server_pids = program.fairfetch_pids

    def begin_run(self, run: contextlib.ExitStack) -> None:
        indptr, indices, _ = self.program.csr
        summary_bytes = len(indices) // 4  # Of the weights, in a Graph.
        left = self.program.local_bytes - indptr.nbytes - indices.nbytes - summary_bytes
        job = run.enter_context(self.program.testbed.job(left))
        self.csr, self.features = Csr(indptr, indices, job.table("weights")), job.table("features")

    def _rows(self, vertices: Array) -> Array:
        rows: Array = self.features[vertices]
        return rows


class OnParameterServer(_Analyses):
    """`indptr` and `indices` fit in local memory. A cache of features in the rest is slower."""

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
        self._readers = [Connection(self._features) for _ in range(FEATURE_READERS)]
        self.csr = Csr(indptr, indices, Connection(self._weights))

    def samples(self) -> Iterator[Sample]:
        rng = self.program.settings.rng(3)
        draw = functools.partial(graph_kernels.sample, self.csr, fanouts=FANOUTS, rng=rng)
        with ThreadPoolExecutor(1) as thread:
            for vertices, origins, neighbors, edges in thread.map(draw, self.program.seeds):
                features = self._readers[0].read_with(self._readers[1:], vertices)
                yield Sample(vertices, origins, neighbors, edges, feature_sum(features))

    def uniform_walks(self, starts: Array, rng: np.random.Generator) -> Array:
        return graph_kernels.uniform_walks(self.csr, starts, STEPS, rng)
