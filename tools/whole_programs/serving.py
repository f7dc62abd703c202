"""Serves the recommender: four processes score requests that can't be seen ahead."""

import abc
import contextlib
import functools
import os
import signal
import time
from typing import Any, Callable

import least_bytes
import numpy as np
import torch
from arrays import Array, in_threads, shared_zeros, touch
from fused_bags import FusedBags
from program import Report, Settings, Variant, Work, require
from recommender import BAG_STARTS, Bags, Recommender, local_bag
from row_stores import Connection, RemoteTable
from testbed import Testbed

import fairfetch.torch

REQUESTS = 2000  # For each process.
WARMING_REQUESTS = 500  # Before those, and not timed: a service's cache is warm.
MOST_SAMPLES = 256


class Serving(Recommender):
    name = "serving"

    def __init__(self, settings: Settings, testbed: Testbed) -> None:
        super().__init__(settings, testbed)
        self.model = self.dense_model().requires_grad_(False)
        self.warming = settings.scaled(WARMING_REQUESTS)
        self.requests = in_threads(self._draw_requests, range(self.processes))
        self._expected = in_threads(self._score, range(self.processes))

    def _draw_requests(self, process: int) -> list[Array]:
        """Each doubling of the size is equally likely, which gives a mean of 46 samples."""
        rng = self.settings.rng(1, process)
        count = self.warming + self.settings.scaled(REQUESTS, 20) * self.settings.rounds
        ends = np.cumsum(((MOST_SAMPLES + 1) ** rng.random(count)).astype(int))
        return np.split(self.draw(rng, ends[-1]), ends[:-1])

    def _score(self, process: int) -> Array:
        """Pools in NumPy, as no variant does."""
        scores = []
        for request in self.requests[process][self.warming:]:
            bags = np.split(self.rows[self.fused(request)], BAG_STARTS[1:-1], axis=1)
            scores.append(self.model(torch.from_numpy(np.hstack([bag.sum(1) for bag in bags]))))
        return np.concatenate(scores)

    @staticmethod
    def variants() -> list[Any]:
        return [Local, LocalAtItsBest, AsToday, AtItsBest, OnParameterServer, OnValkey]

    def check(self, variant: Any, results: list[Any]) -> None:
        for scores, expected in zip(results, self._expected, strict=True):
            require(np.allclose(np.concatenate(scores), expected, 0, 1e-5), "a score differs")

    def least_bytes(self) -> int:
        uses = np.zeros(len(self.rows), np.int32)
        for requests in self.requests:
            for request in requests[self.warming:]:
                uses[self.fused(request)] += 1  # Once, however often it is in the request.
        return least_bytes.with_hottest_kept(uses, self.rows[0].nbytes, self.local_bytes)


class _Serves(Variant):
    def __init__(self, program: Serving) -> None:
        self.program = program

    def inputs(self, request: Array) -> Any:
        """In the form that its lookups take."""
        return self.program.by_table(request)

    @abc.abstractmethod
    def bags(self) -> Callable[[Any], torch.Tensor]:
        """Connects one process."""

    def prepare(self, process: int) -> Work:
        program, bags = self.program, self.bags()
        requests = [self.inputs(request) for request in program.requests[process]]
        torch.set_grad_enabled(False)
        for request in requests[:program.warming]:
            program.model(bags(request))

        def serve(report: Report) -> None:
            report.result = []
            for request in requests[program.warming:]:
                began = time.perf_counter()
                report.result.append(program.model(bags(request)).numpy())
                report.request_seconds.append(time.perf_counter() - began)

        return serve


class Local(_Serves):
    name = "local"

    def bags(self) -> Bags:
        tables = self.program.tables(self.program.rows)
        return Bags([local_bag(table, learns=False) for table in tables])


def _collection(tables: list[Any]) -> Callable[[Any], torch.Tensor]:
    return functools.partial(fairfetch.torch.EmbeddingBagCollection(tables), concatenate=True)


class LocalAtItsBest(_Serves):
    name = "local-best"

    def bags(self) -> Callable[[Any], torch.Tensor]:
        return _collection(self.program.tables(self.program.rows))


class AsToday(_Serves):
    name = "fairfetch"

    def __init__(self, program: Serving) -> None:
        super().__init__(program)
        self.server_pids = program.testbed.start_fairfetch()
        with program.testbed.job() as job:
            tables = enumerate(program.tables(program.rows))
            self._names = [job.store(f"{self.name}-{at}", rows).region.name for at, rows in tables]

    def begin_run(self, run: contextlib.ExitStack) -> None:
        self._job = run.enter_context(self.program.testbed.job(self.program.local_bytes))
        self._tables = [self._job.table(name) for name in self._names]

    def bags(self) -> Callable[[Any], torch.Tensor]:
        return Bags([fairfetch.torch.EmbeddingBag(table, "sum") for table in self._tables])


class AtItsBest(AsToday):
    """All the tables in one call."""

    name = "fairfetch-best"

    def bags(self) -> Callable[[Any], torch.Tensor]:
        return _collection(self._tables)


class _Fused(_Serves):
    def __init__(self, program: Serving, table: RemoteTable) -> None:
        super().__init__(program)
        self.server_pids = [server.pid for server in table.servers]
        self._table = table
        table.load(program.rows)

    def begin_run(self, run: contextlib.ExitStack) -> None:
        self._cache = shared_zeros(self.program.local_bytes, np.uint8)
        run.callback(delattr, self, "_cache")

    def inputs(self, request: Array) -> Array:
        return self.program.fused(request)

    def bags(self) -> FusedBags:
        touch(self._cache)
        return FusedBags(Connection(self._table, self._cache))


class OnParameterServer(_Fused):
    name = "parameter-server"

    def __init__(self, program: Serving) -> None:
        servers = program.testbed.start_parameter_servers()
        super().__init__(program, RemoteTable(servers, program.rows))


class OnValkey(_Fused):
    name = "valkey"

    def __init__(self, program: Serving) -> None:
        servers = program.testbed.start_valkey()
        super().__init__(program, RemoteTable(servers, program.rows, is_valkey=True))
        # Its I/O threads may spin while it is idle, and would take cores from the other stores.
        program.testbed.lifetime.callback(self._signal, signal.SIGCONT)
        self._signal(signal.SIGSTOP)

    def _signal(self, number: int) -> None:
        for pid in self.server_pids:
            os.kill(pid, number)

    def begin_run(self, run: contextlib.ExitStack) -> None:
        super().begin_run(run)
        self._signal(signal.SIGCONT)
        run.callback(self._signal, signal.SIGSTOP)
