#!/usr/bin/env python3
"""Times batches of random strings against a local array of Arrow. It needs pyarrow."""

import argparse
import time
from typing import Any, Callable

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray
from targets import BUILD, cluster

import fairfetch

Ids = NDArray[np.int64]
RANDOM = np.random.default_rng(1)


def strings(count: int, mean_bytes: int) -> Any:
    offsets = np.cumsum(np.append(0, RANDOM.geometric(1 / mean_bytes, count)))
    letters = np.resize(RANDOM.integers(97, 123, 1_000_003, np.uint8), offsets[-1])
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(letters)]
    return pa.Array.from_buffers(pa.large_string(), count, buffers)


def compare(local: Callable[[Ids], Any], far: Callable[[Ids], Any], rows: int, batch: int) -> str:
    """They take turns, and each batch is new, so neither finds it in the processor's caches."""
    times = []
    for ids in RANDOM.integers(rows, size=(min(200, 5 + 200_000 // batch), batch)):
        start, wanted = time.perf_counter(), local(ids)
        middle, found = time.perf_counter(), far(ids)
        times.append((middle - start, time.perf_counter() - middle))
        assert found == wanted
        del found, wanted
    local_us, far_us = np.median(times, axis=0) * 1e6
    return f"{local_us:9.0f} {far_us:9.0f} {far_us / local_us:6.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--mean-bytes", type=int, default=100)
    parser.add_argument("--batches", type=int, nargs="+", default=[1, 1024, 65_536])
    options = parser.parse_args()
    array = strings(options.rows, options.mean_bytes)
    print("local    batch  result  Arrow µs    far µs  ratio")
    with cluster(BUILD, options.servers, gbps=1000):
        for local, share in ("25%", 0.25), ("pinned", 2):
            with fairfetch.Job(local_bytes=int(share * array.nbytes)) as job:
                table = job.store_ragged("strings", array, replace=True)
                if local == "pinned":
                    table.pin()
                for ids in RANDOM.integers(len(array), size=(len(array) // 8192, 8192)):
                    table.flat(ids)
                for batch in options.batches:
                    sizes, start = (len(array), batch), f"{local:6} {batch:7}"
                    print(start, " array ", compare(array.take, table.to_arrow, *sizes))
                    lists = (lambda ids: array.take(ids).to_pylist()), table.__getitem__
                    print(start, " list  ", compare(*lists, *sizes))


if __name__ == "__main__":
    main()
