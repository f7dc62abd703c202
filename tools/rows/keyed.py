"""Times keyed tables beside dense ones with the same rows, on the cluster in $FAIRFETCH_DIR."""

import argparse
import functools
import time
from typing import Any, Callable

import numpy as np
import torch
from numpy.typing import NDArray

import fairfetch
from fairfetch.torch import Embedding, EmbeddingBag, RowWiseAdagrad

RANDOM = np.random.default_rng(0)


def seconds(call: Callable[..., Any], *arguments: Any) -> float:
    start = time.perf_counter()
    call(*arguments)
    return time.perf_counter() - start


class Ids:
    """A key for each row of the dense table, and draws of both by Zipf's law."""

    def __init__(self, rows: int, exponent: float) -> None:
        self.keys = RANDOM.integers(-1 << 63, 1 << 63, rows)
        self._order = RANDOM.permutation(rows)
        self._ends = np.cumsum(np.arange(1.0, rows + 1) ** -exponent)

    def draw(self, shape: tuple[int, ...], new: float = 0) -> list[NDArray[np.int64]]:
        """That share of the keys has never been met."""
        places = self._order[self._ends.searchsorted(RANDOM.random(shape) * self._ends[-1])]
        others = RANDOM.integers(1 << 63, size=shape)
        return [places, np.where(RANDOM.random(shape) < new, others, self.keys[places])]


def compare(label: str, calls: list[Any], draw: Callable[[], list[Any]], turns: int) -> None:
    """Takes the dense and the keyed call in turns, each time on other ids."""
    batches = [draw() for _ in range(turns)]
    dense, keyed = 1e6 * np.median([list(map(seconds, calls, each)) for each in batches], 0)
    print(f"{label}: dense {dense:.1f} µs, keyed {keyed:.1f} µs, {keyed / dense:.2f} times")


def trainer(table: fairfetch.Table) -> Callable[[torch.Tensor], None]:
    optimizer = RowWiseAdagrad(bags := EmbeddingBag(table, "sum"))

    def step(ids: torch.Tensor) -> None:
        bags(ids).sum().backward()
        optimizer.step()
        optimizer.zero_grad()

    return step


def compare_all(tables: list[fairfetch.Table], ids: Ids) -> None:
    def tensors(*shape: int, new: float = 0) -> Callable[[], list[Any]]:
        return lambda: list(map(torch.from_numpy, ids.draw(shape, new)))

    takes = [each.__getitem__ for each in tables]
    compare("cold, 256 ids", takes, functools.partial(ids.draw, (256,)), 21)
    for part in np.array_split(RANDOM.permutation(len(ids.keys)), len(ids.keys) // 256 + 1):
        takes[0](part), takes[1](ids.keys[part])
    for count in 1, 16, 256, 4096, 65536:
        draw = functools.partial(ids.draw, (count,))
        compare(f"warm, {count} ids", takes, draw, min(2001, 2_000_000 // count))
    with torch.no_grad():
        compare("Embedding, 4096 ids", list(map(Embedding, tables)), tensors(4096), 101)
        bags = list(map(EmbeddingBag, tables))
        compare("EmbeddingBag, 512 of 20", bags, tensors(512, 20), 101)
        compare("the same, 1% unknown", bags, tensors(512, 20, new=0.01), 101)
    for table in tables:
        table.pin()
    compare("pinned, 4096 ids", takes, functools.partial(ids.draw, (4096,)), 201)
    for table in tables:
        table.unpin()
    steps = list(map(trainer, tables))
    compare("training, 512 of 20", steps, tensors(512, 20), 61)
    compare("the same, 1% new", steps, tensors(512, 20, new=0.01), 61)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--dim", type=int, default=32)
    parser.add_argument("--zipf", type=float, default=1.0, help="the exponent; 0 is uniform")
    options = parser.parse_args()
    torch.set_num_threads(1)
    ids = Ids(options.rows, options.zipf)
    rows = RANDOM.random((options.rows, options.dim), np.float32)
    attach = functools.partial(fairfetch.Job, local_bytes=max(5 * rows.nbytes, 64 << 20))
    with attach() as job, attach() as reader:
        job.store("dense", rows, writable=True, optimizer=RowWiseAdagrad)
        keyed = job.keyed_table("keyed", options.dim, optimizer=RowWiseAdagrad)
        print(f"new ids: {len(rows) / seconds(keyed.__setitem__, ids.keys, rows):,.0f} a second")
        keyed.region.refresh()
        print(f"memory: {keyed.region.size_bytes / rows.nbytes:.2f} times the rows'")
        print(f"len: {1e3 * seconds(len, keyed):.1f} ms")
        compare_all([reader.table(name) for name in ("dense", "keyed")], ids)
        job.delete_many(["dense", "keyed"])


if __name__ == "__main__":
    main()
