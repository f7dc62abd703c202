"""After job.restore, training goes on as PyTorch's does after load_state_dict."""

import copy

import numpy as np
import pytest
import torch
from harness import FAIRFETCH, output
from test_torch_optimizers import REFERENCES, ROWS, WIDTH, Pair, each_with_state, job, names

import fairfetch
import fairfetch.torch as far

__all__ = ["job"]
each_layout = pytest.mark.parametrize("is_inline", [False, True])


class Saved:
    """A pair at one moment."""

    def __init__(self, job, pair):
        (self.table,) = job.snapshot({next(names): pair.far.table})
        self.states = copy.deepcopy((pair.near.state_dict(), pair.reference.state_dict()))

    def give_to(self, job, pair):
        job.restore({pair.far.table: self.table})
        for each, state in zip((pair.near, pair.reference), copy.deepcopy(self.states)):
            each.load_state_dict(state)
        assert np.array_equal(pair.far.table[:], self.table[:])


def state_of(optimizer):
    (saved,) = optimizer.state_dict()["state"][0]["tables"]
    return int(saved["step"]), saved["rows"].clone()


@pytest.mark.parametrize("seed", range(24))
def test_random_histories_match_pytorch(job, seed):
    rng = np.random.default_rng(seed)
    kind = list(REFERENCES)[seed % 4]
    shape = [(1, 1), (70_000, 1), (ROWS, WIDTH), (999, 100), (200, 333), (150, 1024)][seed // 4]
    dtype = [torch.float32, torch.bfloat16, torch.float64][rng.integers(3 if shape[1] < 512 else 2)]
    pairs = [Pair(job, kind, shape, dtype, made_for=each) for each in (None, kind, None)]
    saved = [Saved(job, pairs[0])]
    for _ in range(12):
        pair = pairs[rng.integers(3) * rng.integers(2)]
        torch.manual_seed(int(rng.integers(1 << 30)))
        pair.train(1)
        if rng.random() < 0.4:
            saved.append(Saved(job, pair))
        if rng.random() < 0.6:
            saved[rng.integers(len(saved))].give_to(job, pair)
            pair.train(1)


@each_with_state
@each_layout
def test_the_servers_restore_the_states_bit_for_bit(job, kind, is_inline):
    pair = Pair(job, kind, (20_000, WIDTH), made_for=kind if is_inline else None)
    pair.train(2)
    saved, (count, states) = Saved(job, pair), state_of(pair.optimizer)
    pair.train(3)
    before = job.stats().writes
    saved.give_to(job, pair)
    assert job.stats().writes - before < 10
    assert state_of(pair.optimizer)[0] == count and torch.equal(state_of(pair.optimizer)[1], states)


def test_a_state_of_a_large_prime_width_goes_back(job):
    pair, other = (Pair(job, far.Adam, (70, 1031), torch.bfloat16) for _ in range(2))
    pair.train(1)
    saved = Saved(job, pair)
    for each in pair, other:
        each.train(1)
        saved.give_to(job, each)
        each.train(1)


@each_layout
def test_a_state_that_is_newer_than_the_snapshot_starts_afresh(job, is_inline):
    table = job.empty(next(names), (5000, 8), "f4", optimizer=far.Adam if is_inline else None)
    (saved,) = job.snapshot({next(names): table})
    module = far.Embedding(table)
    optimizers = [kind([module], lr=0.1) for kind in (far.Adam, far.Adagrad)]
    for count in 1, 2:
        for optimizer in optimizers[:count]:
            optimizer.zero_grad()
            module(torch.arange(0, 5000, 3)).sum().backward()
            optimizer.step()
        job.restore({table: saved})
        assert not table[:].any()
        for steps, states in map(state_of, optimizers):
            assert steps == 0 and not states.any()


@each_layout
def test_rows_that_were_appended_since_get_zeros_and_fresh_states(job, is_inline):
    kind = far.RowWiseAdagrad
    table = job.empty(next(names), (1001, 8), "f4", optimizer=kind if is_inline else None)
    module = far.Embedding(table)
    optimizer = kind([module], lr=0.1)

    def step():
        optimizer.zero_grad()
        module(torch.arange(len(table))).sum().backward()
        optimizer.step()

    step()
    (saved,), (_, states) = job.snapshot({next(names): table}), state_of(optimizer)
    table.append(np.ones((30_000, 8)))
    step()
    job.restore({table: saved})
    assert len(table) == 31_001 and np.array_equal(table[:1001], saved[:])
    assert not table[1001:].any()
    assert torch.equal(state_of(optimizer)[1][:1001], states)
    assert not state_of(optimizer)[1][1001:].any()


@each_layout
def test_a_new_table_takes_the_state_before_it_has_an_optimizer(job, is_inline):
    pair = Pair(job, far.Adam, made_for=far.Adam if is_inline else None)
    pair.train(2)
    saved = Saved(job, pair)
    pair.far = far.Embedding(job.empty(next(names), (7, WIDTH), "f4"))
    saved.give_to(job, pair)
    pair.optimizer = far.Adam([pair.far], lr=0.1)
    pair.train(2)


def test_a_server_pools_no_row_from_before(job):
    pair = Pair(job, far.RowWiseAdagrad)
    saved, bags = Saved(job, pair), torch.randint(ROWS, (400, 30))
    with fairfetch.Job(node=1) as server:
        served = far.EmbeddingBag(server.table(pair.far.table.region.name), "sum")
        for _ in range(2):
            for change in pair.train, lambda: saved.give_to(job, pair):
                change()
                for _ in range(3):
                    with torch.no_grad():
                        torch.testing.assert_close(served(bags), pair.near(bags).sum(1))


@each_layout
def test_the_commands_keep_the_states(job, is_inline):
    pair = Pair(job, far.Adam, dtype=torch.bfloat16, made_for=far.Adam if is_inline else None)
    pair.train(2)
    rows, (count, states), folder = pair.far.table[:], state_of(pair.optimizer), next(names)
    output(FAIRFETCH, "checkpoint", folder, pair.far.table.region.name)
    pair.train(2)
    output(FAIRFETCH, "restore", folder)
    assert pair.far.table[:].tobytes() == rows.tobytes()
    assert state_of(pair.optimizer)[0] == count and torch.equal(state_of(pair.optimizer)[1], states)
