#!/usr/bin/python3
"""Measures the CPU time that the servers' write threads spend on each row, for both copies.

It needs a cluster on this machine, from `fairfetch cluster up --servers 4 --link-gbps 200`. Four
processes each read a batch of rows and then write it, as trainers do. Polling counts too.
"""

import argparse
import ctypes
import json
import multiprocessing
import subprocess
import time
from pathlib import Path
from typing import Any

import numpy as np

import fairfetch
from fairfetch._core.abi import check, lib
from fairfetch._tables.step_abi import CStep, Method, Terms, open_state

WRITERS = 4
WRITE_THREADS = "ff-write", "ff-bulk", "ff-server"


def write_threads_ns(pids: list[int]) -> int:
    tasks = (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir())
    own = (task for task in tasks if (task / "comm").read_text().startswith(WRITE_THREADS))
    return sum(int((task / "schedstat").read_text().split()[0]) for task in own)


def write(table: fairfetch.Table, options: Any, seed: int, barrier: Any, counts: Any) -> None:
    if node := seed % options.nodes:
        table = fairfetch.Job(local_bytes=64 << 20, node=node).table("step-costs")
    rng = np.random.default_rng(seed)
    batches = [np.unique(rng.integers(len(table), size=options.batch)) for _ in range(16)]
    data = np.ones((options.batch, table.shape[1]), np.float32)
    values = data.astype(table.dtype)
    step = None
    if options.write in Method.__members__:
        step = CStep(table, Terms(method := Method[options.write], 0.01, 1e-8, 0, 0.9, 0.999))
        if method != Method.SGD:
            state, _ = open_state(table, method)
            step.state = state._handle.address
    for seconds in 1, options.seconds:  # The servers first take their memory.
        barrier.wait()
        end, counts[seed] = time.monotonic() + seconds, 0
        while time.monotonic() < end:
            ids = batches[rng.integers(len(batches))]
            if options.reads:
                table[ids]
            if step is not None:
                check(lib.ff_step_rows(ctypes.byref(step.of(ids, data)), 1))
            else:
                (table.add if options.write == "ADD" else table.__setitem__)(ids, values[:len(ids)])
            counts[seed] += len(ids)
        barrier.wait()


def measure(options: Any, pids: list[int]) -> None:
    class Optimizer:
        _method = Method.__members__.get(options.write)

    job = fairfetch.Job(local_bytes=64 << 20)
    rows = np.ones((options.rows, options.columns), options.dtype)
    optimizer = Optimizer if Optimizer._method and not options.apart else None
    began, began_ns = time.monotonic(), write_threads_ns(pids)
    table = job.store("step-costs", rows, writable=True, replace=True, optimizer=optimizer)
    loaded = rows.nbytes / (time.monotonic() - began) / 1e9
    load_ns = (write_threads_ns(pids) - began_ns) / table.region.blocks
    table[:: max(table.region.block_bytes // rows[0].nbytes, 1)]  # So that its blocks have sums.

    fork = multiprocessing.get_context("fork")
    barrier, counts = fork.Barrier(WRITERS + 1), fork.Array("q", WRITERS)
    arguments = [(table, options, seed, barrier, counts) for seed in range(WRITERS)]
    writers = [fork.Process(target=write, args=each, daemon=True) for each in arguments]
    for each in writers:
        each.start()
    for _ in range(3):
        barrier.wait(60)
    began, began_ns = time.monotonic(), write_threads_ns(pids)
    barrier.wait(60 + options.seconds)
    total, seconds = sum(counts[at] for at in range(WRITERS)), time.monotonic() - began
    print(
        f"{options.write}: {(write_threads_ns(pids) - began_ns) / total:.0f} ns a row, "
        f"{total / seconds / 1e6:.2f}M rows/s; loading: {load_ns:.0f} ns a block, {loaded:.2f} GB/s"
    )
    job.delete("step-costs")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("write", choices=["SET", "ADD", *Method.__members__])
    parser.add_argument("--apart", action="store_true", help="store it without its optimizer")
    parser.add_argument("--no-reads", dest="reads", action="store_false")
    parser.add_argument("--nodes", type=int, default=1, help="divide the processes among them")
    parser.add_argument("--rows", type=int, default=4_000_000)
    parser.add_argument("--columns", type=int, default=64)
    parser.add_argument("--dtype", default="float32")
    parser.add_argument("--batch", type=int, default=50_000)
    parser.add_argument("--seconds", type=float, default=2)
    options = parser.parse_args()
    status = json.loads(subprocess.check_output(["fairfetch", "status", "--json"]))
    measure(options, [each["pid"] for each in status["processes"] if each["role"] == "server"])


if __name__ == "__main__":
    main()
