#!/usr/bin/env python3
"""Runs jobs that are slow for different reasons, and says whether each report names the cause.

It starts its own clusters. docs/guide/slow-jobs.md says how to read the reports."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from typing import Literal

import numpy as np
from numpy.typing import NDArray

import fairfetch

ROWS = 400_000
WIDTH = 64
TABLE_BYTES = ROWS * WIDTH * 4
random = np.random.default_rng(7)


def command(*words: object) -> str:
    return subprocess.check_output(["fairfetch", *map(str, words)], text=True)


@contextlib.contextmanager
def cluster(gbps: float) -> Iterator[None]:
    with tempfile.TemporaryDirectory() as directory:
        os.environ["FAIRFETCH_DIR"] = directory
        command("cluster", "up", "--servers", 3, "--link-gbps", gbps, "--delay-us", 100)
        try:
            with fairfetch.Job() as job:
                job.store("items", np.ones((ROWS, WIDTH), np.float32), writable=True)
            yield
        finally:
            command("cluster", "down", "--erase")


def batches(count: int, size: int) -> list[NDArray[np.int64]]:
    return [random.integers(ROWS, size=size) for _ in range(count)]


def read_singly(table: fairfetch.Table) -> None:
    for row in random.integers(ROWS, size=5000):
        table[row]


def write_singly(table: fairfetch.Table) -> None:
    for row in random.integers(ROWS, size=2000):
        table[row] = 2


def read_many_epochs(table: fairfetch.Table) -> None:
    for ids in batches(400, 4096):
        table[ids]


def read_and_compute(table: fairfetch.Table, hints: bool = False) -> None:
    coming = batches(500, 256)
    for ids, following in zip(coming, coming[1:]):
        table[ids]
        if hints:
            table.hint(following)
        time.sleep(0.001)


def hint_wrongly(table: fairfetch.Table) -> None:
    for ids, others in zip(batches(300, 256), batches(300, 256)):
        table.hint(others)
        table[ids]


def scan(table: fairfetch.Table) -> None:
    for start in range(0, ROWS // 2, 16):
        table[start:start + 16]


def read_all(table: fairfetch.Table) -> None:
    table[:]


def read_beside_a_stalling_server(table: fairfetch.Table) -> None:
    processes = json.loads(command("status", "--json"))["processes"]
    (pid,) = [each["pid"] for each in processes if (each["role"], each["id"]) == ("server", 1)]
    done = threading.Event()

    def stall() -> None:
        while not done.wait(0.006):
            os.kill(pid, signal.SIGSTOP)
            time.sleep(0.004)
            os.kill(pid, signal.SIGCONT)

    staller = threading.Thread(target=stall)
    staller.start()
    try:
        read_and_compute(table)
    finally:
        done.set()
        staller.join()


def report_of(program: Callable[[fairfetch.Table], None], predicts: bool = True) -> str:
    prefetch: Literal["auto", "off"] = "auto" if predicts else "off"
    with fairfetch.Job(local_bytes=TABLE_BYTES // 4, prefetch=prefetch, name="trial") as job:
        program(job.table("items"))
        return job.report()


def names(cause: str, report: str) -> bool:
    causes = [line.split(":")[0] for line in report.split("\n\n")[-1].splitlines()]
    verdict = f"named in place {causes.index(cause) + 1}" if cause in causes else "NOT NAMED"
    print(f"==== {cause}: {verdict}\n{report}")
    return cause in causes


def main() -> int:
    with cluster(gbps=25):
        results = [
            names("small calls", report_of(read_singly)),
            names("writes", report_of(write_singly)),
            names("small cache", report_of(read_many_epochs)),
            names("no hints", report_of(read_and_compute)),
            names("unused prefetches", report_of(hint_wrongly)),
            names("prefetching off", report_of(scan, predicts=False)),
        ]
        print("==== the last, with prefetching", report_of(scan), sep="\n")
        hinted = report_of(lambda table: read_and_compute(table, hints=True))
        print("==== the one with no hints, with them", hinted, sep="\n")
        results.append(names("slow server", report_of(read_beside_a_stalling_server)))
    with cluster(gbps=0.5):
        results.append(names("full link", report_of(read_all)))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
