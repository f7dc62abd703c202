#!/usr/bin/python3
"""Times snapshots, checkpoints and restores of tables in training, on the cluster that is up.

usage: tools/time_restores.py TABLES MIB_EACH inline|apart      it needs PyTorch, and the command
"""

import subprocess
import sys
import time
from collections.abc import Callable

import numpy as np
import torch

import fairfetch
from fairfetch.torch import Embedding, RowWiseAdagrad

ROW_VALUES = 64
ROWS_PER_BLOCK = 15  # Or one more, if the states lie apart.


def timed(what: str, call: Callable[[], object], before: Callable[[], object], times: int) -> None:
    taken = []
    for _ in range(times):
        before()
        began = time.monotonic()
        call()
        taken.append(f"{(time.monotonic() - began) * 1e3:.0f}")
    print(f"{what}: {', '.join(taken)} ms", flush=True)


def main(count: int, mib: int, layout: str) -> None:
    job = fairfetch.Job(timeout_ms=60_000)
    names = [f"timed/{at}" for at in range(count)]
    values = np.ones((mib << 12, ROW_VALUES), np.float32)
    made_for = RowWiseAdagrad if layout == "inline" else None
    tables = [job.store(name, values, writable=True, optimizer=made_for) for name in names]
    modules = [Embedding(each) for each in tables]
    optimizer = RowWiseAdagrad(modules, lr=0.1)

    def step(stride: int = ROWS_PER_BLOCK) -> None:
        for module in modules:
            module(torch.arange(0, len(values), stride)).sum().backward()
        optimizer.step()
        optimizer.zero_grad()

    def run(*words: str) -> None:
        subprocess.run(["fairfetch", *words], check=True, stdout=subprocess.DEVNULL)

    def step_few() -> None:
        step(100 * ROWS_PER_BLOCK)

    saved = {f"saved/{name}": table for name, table in zip(names, tables)}
    timed("snapshot", lambda: job.snapshot(saved), step, 1)
    timed("its sync", job.sync, lambda: None, 1)
    pairs: dict[fairfetch.Table | str, fairfetch.Table] = {
        table: job.table(name) for name, table in saved.items()
    }
    timed("restore, nothing changed", lambda: job.restore(pairs), lambda: None, 3)
    timed("restore, 1% of blocks changed", lambda: job.restore(pairs), step_few, 3)
    timed("restore, every block changed", lambda: job.restore(pairs), step, 3)
    foreign = job.empty("foreign", values.shape, np.float32, optimizer=made_for)
    timed("one table through the node", lambda: job.restore({foreign: pairs[tables[0]]}), int, 2)
    job.delete_many([*saved, "foreign"])
    timed("fairfetch checkpoint", lambda: run("checkpoint", "run", "timed", "--keep", "1"), step, 2)
    timed("fairfetch restore", lambda: run("restore", "run"), step, 2)
    job.delete_many(names + [each.name for each in job.entries("run/")])


if __name__ == "__main__":
    if len(sys.argv) != 4 or sys.argv[3] not in ("inline", "apart"):
        sys.exit(__doc__)
    main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3])
