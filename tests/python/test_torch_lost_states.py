"""Training goes on after a loss, from a checkpoint or from the rows that are left."""

import copy

import pytest
import torch
from test_lost_room import grown, job, lose_all_but, rows_of  # noqa: F401
from test_torch_optimizers import Pair

import fairfetch.torch as far

pytestmark = pytest.mark.timed


def test_a_checkpoint_replaces_a_lost_state(job):  # noqa: F811
    cases = (far.Adam, (2100, 1023)), (far.Adagrad, (999, 100)), (far.RowWiseAdagrad, (5000, 3))
    pairs = [Pair(job, kind, shape) for kind, shape in cases]
    for pair in pairs:
        pair.train(2)
    owners = [each for pair in pairs for each in (pair.far, pair.optimizer)]
    saved = [copy.deepcopy(each.state_dict()) for each in owners]
    lose_all_but(*((pair.far.table.region, 4096) for pair in pairs))
    for owner, state in zip(owners, saved):
        owner.load_state_dict(state)
    for pair in pairs:
        pair.train(2)
    job.snapshot({f"saved{at}": pair.far.table for at, pair in enumerate(pairs)})


def test_the_states_of_spare_rows_come_back_with_them(job):  # noqa: F811
    module = far.Embedding(table := grown(job, "log"))
    optimizer = far.Adagrad(module, lr=1)
    (state,) = optimizer._states.values()
    lose_all_but(rows_of(table), rows_of(state.rows))
    job.snapshot({"saved": table})
    module(torch.tensor(table.append(torch.zeros(500, 10)))).sum().backward()
    optimizer.step()
    assert table[-500:] == pytest.approx(-1)


def test_lost_states_come_back_if_an_append_covers_their_blocks_whole(job):  # noqa: F811
    module = far.Embedding(table := job.empty("wide", (40, 1024), "f4"))
    table.append(torch.zeros(1, 1024))
    optimizer = far.Adagrad(module, lr=1)
    (state,) = optimizer._states.values()
    lose_all_but(rows_of(table), rows_of(state.rows))
    module(torch.tensor(table.append(torch.zeros(2, 1024)))).sum().backward()
    optimizer.step()
    assert table[-2:] == pytest.approx(-1)


def test_a_checkpoint_replaces_lost_blocks_and_the_states_in_them(job):  # noqa: F811
    pair = Pair(job, far.RowWiseAdagrad, (999, 64), made_for=far.RowWiseAdagrad)
    pair.train(2)
    owners = pair.far, pair.optimizer
    saved = [copy.deepcopy(each.state_dict()) for each in owners]
    lose_all_but((pair.far.table.region, 4096))
    for owner, state in zip(owners, saved):
        owner.load_state_dict(state)
    pair.train(2)
