"""Times the recommender's requests alone, and while two processes on another node train its tables.

    PYTHONPATH=python build/bench/bin/python tools/whole_programs/serving_beside_training.py

The two cases take turns. Each turn begins with untimed requests, so that the cache has settled.
"""

import argparse
import contextlib
import itertools
import tempfile
import time
from pathlib import Path
from typing import Any

import numpy as np
import torch
from arrays import shared_zeros
from program import Settings
from serving import Serving
from testbed import Testbed
from timing import FORK
from torch.nn.functional import binary_cross_entropy_with_logits as loss_of
from training import LEARNING_RATE, SAMPLES, labels_of

import fairfetch.torch

TRAINERS = SERVERS = 2
CASES = "alone", "beside two trainers"


def train(program: Serving, tables: list[Any], index: int, may_train: Any, steps: Any) -> None:
    bags, model = fairfetch.torch.EmbeddingBagCollection(tables), program.dense_model()
    optimizer = fairfetch.torch.RowWiseAdagrad([bags], lr=LEARNING_RATE)
    rng, samples = program.settings.rng(3, index), program.settings.scaled(SAMPLES)
    batches = [program.draw(rng, samples) for _ in range(64)]
    for batch in itertools.cycle(batches):
        may_train.wait()
        optimizer.zero_grad()
        loss_of(model(bags(program.by_table(batch), concatenate=True)), labels_of(batch)).backward()
        optimizer.step()
        steps[index] += 1


def serve(program: Serving, tables: list[Any], index: int, turns: int, pipe: Any) -> None:
    torch.set_grad_enabled(False)
    bags = fairfetch.torch.EmbeddingBagCollection(tables)
    sizes = [len(request) for request in program.requests[index]]
    rng = program.settings.rng(4, index)
    for _ in range(turns):
        requests, seconds = [program.by_table(program.draw(rng, size)) for size in sizes], []
        pipe.send(None)
        pipe.recv()
        for request in requests:
            began = time.perf_counter()
            program.model(bags(request, concatenate=True))
            seconds.append(time.perf_counter() - began)
        pipe.send(seconds[program.warming:])


def compare(program: Serving, runs: int, lifetime: contextlib.ExitStack) -> None:
    def start(target: Any, *arguments: Any) -> None:
        process = FORK.Process(target=target, args=(program, *arguments))
        process.start()
        lifetime.callback(process.join)
        lifetime.callback(process.kill)

    program.testbed.start_fairfetch(nodes=2)
    jobs = [lifetime.enter_context(program.testbed.job(program.local_bytes, n)) for n in (0, 1)]
    arrays = enumerate(program.tables(program.rows))
    trained = [
        jobs[0].store(f"table-{at}", rows, writable=True, optimizer=fairfetch.torch.RowWiseAdagrad)
        for at, rows in arrays
    ]
    served = [jobs[1].table(table.region.name) for table in trained]
    may_train, steps, pipes = FORK.Event(), shared_zeros(TRAINERS, np.int64), []
    for index in range(TRAINERS):
        start(train, trained, index, may_train, steps)
    for index in range(SERVERS):
        ours, theirs = FORK.Pipe()
        start(serve, served, index, runs * len(CASES), theirs)
        theirs.close()
        pipes.append(ours)
    for case in CASES * runs:
        for pipe in pipes:
            pipe.recv()
        if case != "alone":
            may_train.set()
        began, before = time.perf_counter(), steps.sum()
        for pipe in pipes:
            pipe.send(None)
        ms = 1e3 * np.percentile([pipe.recv() for pipe in pipes], [50, 99, 99.9, 100])
        may_train.clear()
        rate = (steps.sum() - before) / (time.perf_counter() - began)
        figures = "p50 {:.2f} ms, p99 {:.2f}, p99.9 {:.2f}, longest {:.2f}".format(*ms)
        print(f"{case}: {figures}; {rate:.1f} steps a second", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=4)
    parser.add_argument("--scale", type=float, default=0.25)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    torch.set_num_threads(1)
    with contextlib.ExitStack() as lifetime:
        folder = Path(lifetime.enter_context(tempfile.TemporaryDirectory(prefix="ff-bench-")))
        testbed = Testbed(options.servers, folder, lifetime)
        compare(Serving(Settings(options.scale, options.seed), testbed), options.runs, lifetime)


if __name__ == "__main__":
    main()
