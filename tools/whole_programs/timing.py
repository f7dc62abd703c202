"""Times one run of a variant, in processes of its own, and has its result checked."""

import contextlib
import multiprocessing
import multiprocessing.connection
import time
from multiprocessing.connection import Connection
from typing import Any, NamedTuple, Optional

import numpy as np
import psutil
from program import Program, Report, Variant

FORK = multiprocessing.get_context("fork")


class Run(NamedTuple):
    seconds: float  # From the common start until the last process has finished.
    cpu_seconds: float  # Of the program and the store's servers, spinning included.
    server_cpu_seconds: float
    phase_seconds: dict[str, float]  # Each in the process where it took longest.
    request_ms: Optional[dict[str, float]]


def _cpu_seconds(pids: list[int]) -> float:
    parents = [psutil.Process(pid) for pid in pids]
    everyone = set(parents).union(*(each.children(recursive=True) for each in parents))
    return float(sum(sum(each.cpu_times()[:2]) for each in everyone))


def _work(variant: Variant, process: int, parent: Connection) -> None:
    """Waits before and after the timed part, so that the parent's readings cover just that."""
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


def _percentiles(reports: list[Report]) -> Optional[dict[str, float]]:
    seconds = [each for report in reports for each in report.request_seconds]
    ranks = {"p50": 50, "p99": 99, "p999": 99.9, "max": 100}
    if not seconds:
        return None
    return {name: 1e3 * float(np.percentile(seconds, rank)) for name, rank in ranks.items()}


def time_run(program: Program, variant: Variant) -> Run:
    with contextlib.ExitStack() as run:
        variant.begin_run(run)
        pipes, pids = [], []
        for index in range(program.processes):
            ours, theirs = FORK.Pipe()
            process = FORK.Process(target=_work, args=(variant, index, theirs))
            process.start()
            theirs.close()
            run.callback(process.join)
            run.callback(process.kill)
            pipes.append(run.enter_context(ours))
            pids.append(process.pid or 0)
        _hear_from_all(pipes)
        before = _cpu_seconds(pids), _cpu_seconds(variant.server_pids)
        began = time.perf_counter()
        _resume(pipes)
        seconds = time.perf_counter() - began
        servers = _cpu_seconds(variant.server_pids) - before[1]
        own = _cpu_seconds(pids) - before[0]
        reports: list[Report] = _resume(pipes)
        program.check(variant, [report.result for report in reports])
    phases = {
        name: max(report.phase_seconds[name] for report in reports)
        for name in reports[0].phase_seconds
    }
    return Run(seconds, own + servers, servers, phases, _percentiles(reports))
