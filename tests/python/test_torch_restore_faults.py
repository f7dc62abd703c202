"""Restores beside trainers and failures.

Every gradient is 1, so a row's sums count its steps, and its weights tell that count too, but only
while each step has built on the state that belongs to its row.
"""

import multiprocessing
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import torch
from harness import FAIRFETCH, attempt, first, local_cluster, output, wait_for
from test_disks import lose_every_server
from test_torch_step_faults import (
    FAULTS, KINDS, NO_ANSWER, ROWS, WIDTH, Trainer, cluster, is_whole, shared_zeros, steps_to,
)

import fairfetch
import fairfetch.torch as far

__all__ = ["cluster"]
pytestmark = pytest.mark.timed
each_layout = pytest.mark.parametrize("is_inline", [False, True])
FORK = multiprocessing.get_context("fork")
MOST_STEPS = 1 << 16


def start(is_inline):
    """Every row has had two steps when the snapshot is taken."""
    torch.set_num_threads(1)
    job = fairfetch.Job(timeout_ms=60_000)
    tables = [
        job.empty(name, (ROWS, WIDTH), "f4", optimizer=kind if is_inline else None)
        for name, kind in KINDS.items()
    ]
    trainer = Trainer(job)
    for table in 0, 1, 0, 1:
        trainer.step(table, np.arange(ROWS))
    saved = job.snapshot({f"saved/{name}": each for name, each in zip(KINDS, tables)})
    return job, trainer, dict(zip(tables, saved))


def counts_of(trainer):
    """It checks that the weights and the states agree."""
    counts = []
    for module, optimizer in zip(trainer.modules, trainer.optimizers):
        counts.append(steps_to(module.table[:], MOST_STEPS))
        (state,) = optimizer.state_dict()["state"][0]["tables"]
        assert (state["rows"].clone().numpy().reshape(ROWS, -1) == counts[-1][:, None]).all()
    return np.array(counts)


def repeat(call, done, stop):
    """In a process of its own, which counts its successes."""

    def run():
        while not stop[0]:
            try:
                call()
                done[0] += 1
            except fairfetch.Error as error:
                assert error.status in NO_ANSWER

    (process := FORK.Process(target=run, daemon=True)).start()
    return process


@each_layout
def test_rows_and_states_stay_together_beside_trainers_and_faults(is_inline):
    job, trainer, pairs = start(is_inline)
    rival, rng = Trainer(fairfetch.Job(node=1, timeout_ms=60_000)), np.random.default_rng(0)
    done, stop = shared_zeros(2, 1), shared_zeros(1)

    def train():
        rows = rival.step(rng.integers(2), np.unique(rng.integers(ROWS, size=3000)))
        assert (steps_to(rows, MOST_STEPS) >= 2).all()

    processes = [repeat(train, done[0], stop), repeat(lambda: job.restore(pairs), done[1], stop)]

    def await_progress():
        wanted = done + 5
        wait_for(lambda: (done >= wanted).all() or not all(x.is_alive() for x in processes))

    try:
        for role, how in FAULTS:
            await_progress()
            wait_for(is_whole)
            os.kill(pid := first(role), how)
            if how == signal.SIGSTOP:
                try:
                    await_progress()
                finally:
                    os.kill(pid, signal.SIGCONT)
            else:
                attempt(FAIRFETCH, "cluster", "stop", role, 0)  # Waits until it has ended.
                output(FAIRFETCH, "cluster", "start", role, 0)
        await_progress()
        processes.pop().kill()  # As a rule, half-way.
        wanted = done[0, 0] + 5
        wait_for(lambda: done[0, 0] >= wanted or not processes[0].is_alive())
    finally:
        stop[0] = 1
        for each in processes:
            each.join()
    assert [each.exitcode for each in processes] == [0] and done[1, 0] >= 20
    assert (counts_of(trainer) >= 2).all()
    job.restore(pairs)
    assert (counts_of(rival) == 2).all()


@each_layout
@pytest.mark.parametrize("lies_elsewhere", [False, True])
def test_open_trainers_go_on_after_a_power_cut(is_inline, lies_elsewhere):
    job, trainer, pairs = start(is_inline)
    if lies_elsewhere:
        job.delete_many(KINDS)
        tables = [
            job.empty(name, (ROWS, WIDTH), "f4", optimizer=kind if is_inline else None)
            for name, kind in KINDS.items()
        ]
        trainer, pairs = Trainer(job), dict(zip(tables, pairs.values()))
    job.sync()
    trainer.step(0, np.arange(ROWS))
    lose_every_server()
    with pytest.raises(fairfetch.Error, match="lost"):
        trainer.step(0, np.arange(ROWS))
    job.restore(pairs)
    for table in 0, 1:
        trainer.step(table, np.arange(ROWS))
    assert (counts_of(trainer) == 3).all()
    job.snapshot({f"again/{name}": table for name, table in zip(KINDS, pairs)})


def with_two_states(job, keyed):
    """Gives the table, and a step of Adagrad on some rows."""
    torch.set_num_threads(1)
    table = job.keyed_table("t", WIDTH, scale=0) if keyed else job.empty("t", (ROWS, WIDTH), "f4")
    table[np.arange(ROWS)] = 0
    module = far.Embedding(table)
    far.Adam(far.Embedding(table))
    optimizer = far.Adagrad(module, lr=1)

    def step(ids, gradient=1.0):
        (gradient * module(torch.as_tensor(ids))).sum().backward()
        optimizer.step()
        optimizer.zero_grad()

    return table, step


@pytest.mark.parametrize("keyed", [False, True])
def test_no_step_stays_in_one_of_two_states_and_is_gone_from_its_row(keyed):
    job, ids = fairfetch.Job(timeout_ms=60_000), np.arange(ROWS)
    table, step = with_two_states(job, keyed)
    (saved,) = job.snapshot({"saved": table})
    for _ in range(10):
        with ThreadPoolExecutor(1) as thread:
            restoring = thread.submit(job.restore, {table: saved})
            while not restoring.done():
                step(np.unique(np.random.randint(ROWS, size=20)))
        restoring.result()
        counts = steps_to(table[ids], MOST_STEPS)
        step(ids)
        assert (steps_to(table[ids], MOST_STEPS) == counts + 1).all()


@pytest.mark.parametrize("keyed", [False, True])
def test_a_state_that_is_damaged_in_both_copies_comes_back(keyed):
    with local_cluster(), fairfetch.Job(timeout_ms=60_000) as job:
        table, step = with_two_states(job, keyed)
        output(FAIRFETCH, "checkpoint", "run", "t")
        step([100], gradient=3.0)
        output(FAIRFETCH, "cluster", "down")
        squares = np.full(WIDTH, 9, "f4").tobytes()
        for path in Path(os.environ["FAIRFETCH_DIR"]).glob("server-*.data"):
            assert squares in (save := path.read_bytes())
            path.write_bytes(save.replace(squares, b"\1" + squares[1:]))
        output(FAIRFETCH, "cluster", "up")
        output(FAIRFETCH, "restore", "run")
        step([100])
        assert table[100] == pytest.approx(-1)
