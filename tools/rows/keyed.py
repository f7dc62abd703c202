"""Times a keyed table beside a dense one with the same rows, on the cluster in $FAIRFETCH_DIR."""

import argparse
import functools
import time
from typing import Any, Callable

import numpy as np
import torch

import fairfetch
from fairfetch.torch import EmbeddingBag

RANDOM = np.random.default_rng(0)


def seconds(call: Callable[..., Any], *arguments: Any) -> float:
    start = time.perf_counter()
    call(*arguments)
    return time.perf_counter() - start


def compare(label: str, calls: list[Any], keys: Any, shape: tuple[int, ...], turns: int) -> None:
    """Takes the dense and the keyed call in turns, each time on new uniform ids."""
    times = []
    for _ in range(turns):
        places = RANDOM.integers(len(keys), size=shape)
        times.append([seconds(call, ids) for call, ids in zip(calls, (places, keys[places]))])
    dense, keyed = 1e6 * np.median(times, 0)
    print(f"{label} {shape}: dense {dense:.1f} µs, keyed {keyed:.1f} µs, {keyed / dense:.2f} times")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--dim", type=int, default=32)
    options = parser.parse_args()
    keys = RANDOM.integers(-1 << 63, 1 << 63, options.rows)
    rows = RANDOM.random((options.rows, options.dim), np.float32)
    attach = functools.partial(fairfetch.Job, local_bytes=max(5 * rows.nbytes, 64 << 20))
    with attach() as job, attach() as reader, torch.no_grad():
        job.store("dense", rows, writable=True)
        keyed = job.keyed_table("keyed", options.dim)
        print(f"new keys: {len(keys) / seconds(keyed.__setitem__, keys, rows):,.0f} a second")
        keyed.region.refresh()
        print(f"memory: {keyed.region.size_bytes / rows.nbytes:.2f} times the rows'")
        print(f"len: {1e3 * seconds(len, keyed):.1f} ms")
        tables = [reader.table(name) for name in ("dense", "keyed")]
        takes = [each.__getitem__ for each in tables]
        compare("cold", takes, keys, (256,), 21)
        for part in np.array_split(RANDOM.permutation(len(keys)), len(keys) // 256 + 1):
            takes[0](part), takes[1](keys[part])
        for count in 1, 16, 256, 4096, 65536:
            compare("warm", takes, keys, (count,), min(2001, 2_000_000 // count))
        compare("warm bags", list(map(EmbeddingBag, tables)), keys, (512, 20), 101)
        job.delete_many(["dense", "keyed"])


if __name__ == "__main__":
    main()
