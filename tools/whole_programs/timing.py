"""Times runs of variants, each in processes of its own, and has their results checked."""

import contextlib
import multiprocessing
import multiprocessing.connection
import time
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from typing import Any, ContextManager, NamedTuple, Optional

import numpy as np
import psutil
from program import Program, Report, Variant, WrongResult

FORK = multiprocessing.get_context("fork")


class Run(NamedTuple):
    seconds: float  # From the common start until the last process has finished.
    cpu_seconds: float  # Of the program and the store's servers, spinning included.
    server_cpu_seconds: float
    phase_seconds: dict[str, float]  # Each in the process where it took longest.
    request_ms: Optional[dict[str, float]]

    @property
    def own_cpu_seconds(self) -> float:
        return self.cpu_seconds - self.server_cpu_seconds


def cpu_seconds(pids: list[int]) -> float:
    """Of these processes and all that descend from them."""
    parents = [psutil.Process(pid) for pid in pids]
    everyone = set(parents).union(*(each.children(recursive=True) for each in parents))
    return float(sum(sum(each.cpu_times()[:2]) for each in everyone))


def _work(program: Program, variant: Variant, process: int, parent: Connection) -> None:
    """Waits before and after the timed part, so that the parent's readings cover just that."""
    program.testbed.enter_node()
    report, work = Report(), variant.prepare(process)
    parent.send(None)
    parent.recv()
    work(report)
    parent.send(None)
    parent.recv()
    parent.send(report)


def _hear_from_all(pipes: list[Connection]) -> list[Any]:
    """In any order of arrival, since the others may be waiting for a process that has failed."""
    heard: dict[Any, Any] = {}
    while waiting := [pipe for pipe in pipes if pipe not in heard]:
        ready: list[Any] = multiprocessing.connection.wait(waiting)
        try:
            heard.update((pipe, pipe.recv()) for pipe in ready)
        except EOFError:
            raise RuntimeError("a process of the program has failed") from None
    return [heard[pipe] for pipe in pipes]


def _resume(pipes: list[Connection]) -> list[Any]:
    for pipe in pipes:
        pipe.send(None)
    return _hear_from_all(pipes)


def percentiles_ms(seconds: Any) -> Optional[dict[str, float]]:
    ranks = {"p50": 50, "p99": 99, "p999": 99.9, "max": 100}
    if len(seconds) == 0:
        return None
    return {name: 1e3 * float(np.percentile(seconds, rank)) for name, rank in ranks.items()}


class _Processes:
    """Those of one run of one variant. They prepare at once, and end with `run`."""

    def __init__(self, program: Program, variant: Variant, run: contextlib.ExitStack) -> None:
        self._program, self._variant = program, variant
        variant.begin_run(run)
        self.pipes: list[Connection] = []
        self._pids = []
        for index in range(program.processes):
            ours, theirs = FORK.Pipe()
            process = FORK.Process(target=_work, args=(program, variant, index, theirs))
            process.start()
            theirs.close()
            run.callback(process.join)
            run.callback(process.kill)
            self.pipes.append(run.enter_context(ours))
            self._pids.append(process.pid or 0)

    def work(self) -> tuple[float, float, float]:
        """Gives the first three members of its `Run`."""
        before = cpu_seconds(self._pids), cpu_seconds(self._variant.server_pids)
        began = time.perf_counter()
        _resume(self.pipes)
        seconds = time.perf_counter() - began
        servers = cpu_seconds(self._variant.server_pids) - before[1]
        return seconds, cpu_seconds(self._pids) - before[0] + servers, servers

    def check(self, times: tuple[float, float, float]) -> Run:
        reports: list[Report] = _resume(self.pipes)
        try:
            self._program.check(self._variant, [report.result for report in reports])
        except WrongResult as error:
            where = f"{self._program.name} on {self._variant.name}"
            raise WrongResult(f"{where} gave a wrong result: {error}") from None
        phases = {
            name: max(report.phase_seconds[name] for report in reports)
            for name in reports[0].phase_seconds
        }
        requests = [each for report in reports for each in report.request_seconds]
        return Run(*times, phases, percentiles_ms(requests))


def time_together(jobs: list[tuple[Program, Variant]], beside: ContextManager[Any]) -> list[Run]:
    """They start at the same moment. `beside` surrounds just the timed part."""
    with contextlib.ExitStack() as run:
        started = [_Processes(program, variant, run) for program, variant in jobs]
        _hear_from_all([pipe for each in started for pipe in each.pipes])
        threads = ThreadPoolExecutor(len(started))
        run.callback(threads.shutdown, wait=False)  # An interrupt must reach the processes first.
        with beside:
            times = list(threads.map(_Processes.work, started))
        threads.shutdown()
        runs = list(map(_Processes.check, started, times))
    return runs


def time_run(program: Program, variant: Variant) -> Run:
    return time_together([(program, variant)], contextlib.nullcontext())[0]
