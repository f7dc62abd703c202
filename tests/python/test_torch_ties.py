"""Modules of one table are as modules with tied weights."""

import io

import pytest
import torch
from test_torch_passes import ROWS, WIDTH, job, store  # noqa: F401

from fairfetch.torch import Embedding, EmbeddingBag

IDS = torch.tensor([[1]])


@pytest.fixture(params=["one module", "one table", "opened twice"])
def model(request, job):  # noqa: F811
    first = Embedding(store(job, torch.zeros(ROWS, WIDTH)), lr=1)
    table = first.table if request.param == "one table" else job.table("weights")
    second = first if request.param == "one module" else EmbeddingBag(table)
    return torch.nn.Sequential(first, torch.nn.Sequential(second))


@pytest.mark.parametrize("key", ["0.weight", "1.0.weight"])
@pytest.mark.parametrize("is_saved", [False, True])
def test_a_change_to_either_weight_is_loaded(model, key, is_saved):
    state = model.state_dict()
    if is_saved:
        torch.save(state, file := io.BytesIO())
        state = torch.load(io.BytesIO(file.getvalue()))
    state[key] += 5
    model.load_state_dict(state)
    assert all(torch.all(each(IDS) == 5) for each in model)


def test_a_change_that_is_not_loaded_stops_the_other_module(model):
    model[0].state_dict()["weight"].add_(5)
    with pytest.raises(RuntimeError, match="changed in place"):
        model[1](IDS)


def test_the_other_module_may_load_it(model):
    state = model[0].state_dict()
    state["weight"] += 5
    model[1][0].load_state_dict(state)
    assert torch.all(model[0](IDS) == 5)


def test_a_later_call_gives_the_rows_of_its_time(model):
    state = model.state_dict()
    kept = state["1.0.weight"]
    model[0](IDS).sum().backward()
    model.state_dict(destination=state, prefix="later.")
    model.state_dict(destination=state)
    assert len(state) == 4 and all(each[1].all() for each in state.values()) and not kept.any()


def test_an_idle_module_keeps_no_dropped_copies(model):
    for _ in range(3):
        model[0].state_dict()
    assert len(model[1][0]._given._given) == 1


def test_a_module_whose_table_is_closed_is_no_obstacle(model, job):  # noqa: F811
    other = Embedding(store(job, torch.zeros(ROWS, WIDTH), "other"))
    other.table.region.close()
    model.load_state_dict(model.state_dict())
    assert not model[0](IDS).any()


@pytest.fixture
def pair(job):  # noqa: F811
    table = store(job, torch.zeros(ROWS, WIDTH))
    return Embedding(table, lr=1), Embedding(table)


def test_a_change_is_loaded_though_each_module_has_its_own_state(pair):
    earlier = [each.state_dict() for each in pair]
    states = [each.state_dict() for each in pair]
    states[0]["weight"] += 5
    for each, state in zip(pair, states):
        each.load_state_dict(state)
    assert all(torch.all(each(IDS) == 5) for each in pair)
    assert not any(state["weight"].any() for state in earlier)


def test_but_the_second_state_has_what_was_learnt_since_the_first(pair):
    first = pair[0].state_dict()
    pair[0](IDS).sum().backward()
    assert pair[1].state_dict()["weight"][1].all() and not first["weight"].any()
