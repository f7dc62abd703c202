#!/usr/bin/python3
"""Times snapshots, and the calls of programs that write meanwhile, on the cluster that is up.

usage: tools/time_snapshots.py TABLES MIB_EACH WRITERS ROWS_PER_CALL      it needs two nodes
"""

import multiprocessing
import sys
import time

import numpy as np

import fairfetch

FORK = multiprocessing.get_context("fork")
ROW_VALUES = 64
SNAPSHOTS = 7


def write(node: int, names: list[str], rows: int, longest: "np.typing.NDArray[np.float64]") -> None:
    job = fairfetch.Job(node=node)
    tables = [job.table(name) for name in names]
    ones = np.ones((rows // len(tables), ROW_VALUES), np.float32)
    random = np.random.default_rng()
    while True:
        parts = [(each, random.integers(each.shape[0], size=len(ones)), ones) for each in tables]
        began = time.monotonic()
        job.add(parts)
        longest[0] = max(longest[0], time.monotonic() - began)


def main(count: int, mib: int, writers: int, rows: int) -> None:
    job = fairfetch.Job()
    names = [f"timed/{at}" for at in range(count)]
    values = np.ones((mib << 12, ROW_VALUES), np.float32)
    tables = {f"{name} then": job.store(name, values, writable=True) for name in names}
    longest = np.frombuffer(FORK.RawArray("d", writers + 1))
    for at in range(writers):
        FORK.Process(target=write, args=(at % 2, names, rows, longest[at:]), daemon=True).start()
    time.sleep(0.5)
    longest[:] = 0
    time.sleep(1)
    alone, longest[:], times = longest.max(), 0, []
    for _ in range(SNAPSHOTS):
        began = time.monotonic()
        job.snapshot(tables)
        times.append((time.monotonic() - began) * 1e3)
        job.delete_many(tables)
    print(
        f"snapshot: median {np.median(times):.0f} ms, worst {max(times):.0f} ms; "
        f"longest call: {longest.max() * 1e3:.0f} ms, and {alone * 1e3:.0f} ms before"
    )
    for child in multiprocessing.active_children():
        child.kill()
    job.delete_many(names)


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    main(*map(int, sys.argv[1:]))
