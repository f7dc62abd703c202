"""Times whole Python programs with their data local, in fairfetch and in Redis, alternately.

It starts its own cluster and Redis servers. Every run starts with an empty cache, and must give
the local run's results.
"""

import argparse
import contextlib
import multiprocessing
import os
import signal
import statistics
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any, Iterator

import numpy as np
import on_redis
import stores
import torch
from programs import PROGRAMS, Program

from fairfetch._abi import PREFIX

FORK = multiprocessing.get_context("fork")


@contextlib.contextmanager
def cluster(folder: Path, servers: int) -> Iterator[None]:
    os.environ["FAIRFETCH_DIR"] = str(folder / "cluster")
    command = [str(PREFIX / "bin" / "fairfetch"), "cluster"]
    up = ["up", "--servers", str(servers), "--nodes", "1"]
    try:
        subprocess.run(command + up, check=True, stdout=subprocess.DEVNULL)
        yield
    finally:
        subprocess.run(command + ["down", "--erase"], check=True, stdout=subprocess.DEVNULL)


def work(program: Program, store: stores.Local, worker: int, start: Any, results: Any) -> None:
    torch.manual_seed(1)
    run = program.prepare(store, worker)
    start.wait(60)
    began = time.perf_counter()
    values = run()
    results.send((time.perf_counter() - began, values))


def time_run(program: Program, store: stores.Local) -> tuple[float, list[float]]:
    """The slowest worker's seconds, and all their results."""
    start, pipes, workers = FORK.Barrier(program.workers), [], []
    with store.open(program.workers):
        for worker in range(program.workers):
            receiver, sender = FORK.Pipe(duplex=False)
            workers.append(FORK.Process(target=work, args=(program, store, worker, start, sender)))
            workers[-1].start()
            sender.close()
            pipes.append(receiver)
        seconds, values = zip(*(pipe.recv() for pipe in pipes))
        for process in workers:
            process.join()
    return max(seconds), sum(values, [])


def compare(name: str, options: argparse.Namespace, folder: Path, ports: list[int]) -> None:
    program = PROGRAMS[name](np.random.default_rng(options.seed), folder)
    data = program.arrays, options.local / 100
    places = {"local": stores.Local(*data), "fairfetch": stores.Far(*data)}
    if ports:
        places["Redis"] = stores.Redis(*data, ports)
    times: dict[str, list[float]] = {place: [] for place in places}
    for repeat in range(options.repeats):
        for place, store in places.items():
            if repeat == 0 or program.writes:
                store.load(program.writes)
            seconds, values = time_run(program, store)
            if place == "local":
                expected = values
            np.testing.assert_allclose(values, expected, 1e-3 if program.writes else 1e-9)
            times[place].append(seconds)
    middle = {place: statistics.median(all) for place, all in times.items()}
    cells = [f"{p} {middle[p]:.2f} ({min(all):.2f}-{max(all):.2f})" for p, all in times.items()]
    cells.append(f"{middle['fairfetch'] / middle['local']:.2f} of local")
    if ports:
        added = (middle["fairfetch"] - middle["local"]) / (middle["Redis"] - middle["local"])
        cells.append(f"{added:.2f} of what Redis adds")
    print(f"{name}: {', '.join(cells)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", choices=PROGRAMS)
    parser.add_argument("--local", type=float, default=25, help="the cache, in %% of the data")
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-redis", action="store_true")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that it stops its servers.
    torch.set_num_threads(1)
    for name in options.programs:
        with tempfile.TemporaryDirectory() as folder, cluster(Path(folder), options.servers):
            with on_redis.servers(0 if options.no_redis else options.servers) as ports:
                compare(name, options, Path(folder), ports)


if __name__ == "__main__":
    main()
