"""Trainers step the same rows while daemons and trainers fail. Their record is then checked.

Every gradient is 1. So a row's sum of squares counts its steps, and its weights tell that count
too, but only if each step built on the sums that the one before it had left.
"""

import json
import mmap
import multiprocessing
import os
import signal

import numpy as np
import pytest
import torch
from harness import FAIRFETCH, attempt, first, local_cluster, output, wait_for

import fairfetch
from fairfetch.torch import Adagrad, Embedding, EmbeddingBag, RowWiseAdagrad

pytestmark = pytest.mark.timed
KINDS = {"row-wise": RowWiseAdagrad, "plain": Adagrad}
ROWS, WIDTH, TRAINERS = 8000, 32, 4
BAG = 24
BEGUN, ACKNOWLEDGED = 0, 1
FAULTS = ("server", signal.SIGSTOP), ("server", signal.SIGKILL), ("agent", signal.SIGKILL)
NO_ANSWER = {fairfetch.Status[each] for each in ("TIMEOUT", "UNAVAILABLE", "WRITE_UNKNOWN")}


@pytest.fixture(autouse=True)
def cluster():
    with local_cluster(servers=3, slowdown=2):
        yield


class Trainer:
    def __init__(self, job):
        self.modules = [Embedding(job.table(name)) for name in KINDS]
        self.bags = [EmbeddingBag(each.table, "sum") for each in self.modules]
        pairs = zip(KINDS.values(), zip(self.modules, self.bags))
        self.optimizers = [kind(list(modules), lr=1) for kind, modules in pairs]

    def step(self, table, ids):
        """Gives the weights that it found, or their sums if the ids have two axes."""
        self.optimizers[table].zero_grad()
        rows = (self.bags if ids.ndim == 2 else self.modules)[table](torch.from_numpy(ids))
        rows.sum().backward()
        self.optimizers[table].step()
        return rows.detach().numpy()


def distances_until(most):
    """How far a row has moved after each number of steps."""
    sizes = 1 / np.sqrt(np.arange(1, most + 1, dtype=np.float32))
    return np.cumsum(np.insert(sizes, 0, 0))


def steps_to(rows, most):
    """How many steps give each of them."""
    distances = distances_until(most)
    steps = np.searchsorted(distances, -rows[:, 0])
    assert (distances.take(steps, mode="clip")[:, None] == -rows).all(), "no serial order gives it"
    return steps


def draw_bags(rng):
    """No row is in two of them, so every gradient is still 1."""
    ids = np.concatenate([range(40), 40 + rng.permutation(ROWS - 40)[:50 * BAG - 40]])
    return rng.permutation(ids).reshape(-1, BAG)


def train(trainer, number, record, stop, takes_bags):
    rng = np.random.default_rng(number)
    while not stop[0]:
        table, ids = rng.integers(len(KINDS)), np.union1d(rng.integers(ROWS, size=600), range(40))
        if takes_bags:
            ids = draw_bags(rng)
        least = record[:, ACKNOWLEDGED, table, ids].sum(0)
        record[number, BEGUN, table, ids] += 1
        try:
            rows = trainer.step(table, ids)
        except fairfetch.Error as error:
            assert error.status in NO_ANSWER
            continue
        record[number, ACKNOWLEDGED, table, ids] += 1
        most = record[:, BEGUN, table, ids].sum(0)
        if takes_bags:
            near, far = distances_until(most.max())[[least, most - 1]].sum(2, np.float64)[..., None]
            assert (near * (1 - 1e-5) <= -rows).all() and (-rows <= far * (1 + 1e-5)).all()
            continue
        steps = steps_to(rows, most.max())
        assert (least <= steps).all() and (steps < most).all()


def is_whole():
    status = attempt(FAIRFETCH, "status", "--json").stdout
    return json.loads(status or "{}").get("degraded_shards") == 0


def shared_zeros(*shape):
    return np.ndarray(shape, np.int64, mmap.mmap(-1, 8 * np.prod(shape)))


def cause_faults(processes, record):
    def await_progress():
        counts = record[:len(processes), ACKNOWLEDGED, :, 0]
        wanted = counts + 5
        wait_for(lambda: (counts >= wanted).all() or not all(p.is_alive() for p in processes))

    await_progress()
    for role, how in FAULTS:
        wait_for(is_whole)
        os.kill(pid := first(role), how)
        try:
            if role == "server":
                await_progress()
        finally:
            if how == signal.SIGSTOP:
                os.kill(pid, signal.SIGCONT)
        if how != signal.SIGSTOP:
            output(FAIRFETCH, "cluster", "stop", role, 0)
            output(FAIRFETCH, "cluster", "start", role, 0)
        await_progress()
    victim = processes.pop()
    victim.kill()
    victim.join()
    await_progress()


@pytest.mark.parametrize("is_inline, takes_bags", [(False, False), (True, False), (True, True)])
def test_each_row_and_its_state_take_the_same_steps_in_one_order(is_inline, takes_bags):
    torch.set_num_threads(1)
    jobs = [fairfetch.Job(node=node, timeout_ms=60_000) for node in range(2)]
    for name, kind in KINDS.items():
        options = {"optimizer": kind} if is_inline else {}
        jobs[0].store(name, np.zeros((ROWS, WIDTH), np.float32), writable=True, **options)
    trainers = [Trainer(job) for job in jobs]
    record, stop = shared_zeros(TRAINERS, 2, len(KINDS), ROWS), shared_zeros(1)
    fork = multiprocessing.get_context("fork")
    processes = [
        fork.Process(
            target=train, args=(trainers[number % 2], number, record, stop, takes_bags), daemon=True
        )
        for number in range(TRAINERS)
    ]
    for each in processes:
        each.start()
    try:
        cause_faults(processes, record)
    finally:
        stop[0] = True
        for each in processes:
            each.join()
    assert [each.exitcode for each in processes] == [0] * (TRAINERS - 1)

    def agree(table):
        """The killed trainer's last step may still be on its way, and come between the reads."""
        rows = trainers[0].modules[table].table[:]
        sums = trainers[0].optimizers[table].state_dict()["state"][0]["tables"][0]["rows"].numpy()
        if not np.array_equal(rows, trainers[0].modules[table].table[:]):
            return False
        most, least = record[:, :, table].sum(0) + 1
        steps = steps_to(rows, most.max())
        assert (least <= steps).all() and (steps <= most).all()
        return (sums == steps[:, None]).all()

    for table in range(len(KINDS)):
        trainers[0].step(table, np.arange(ROWS))  # It stores any state that a failed step owes.
        wait_for(lambda: agree(table))
