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


def test_a_change_reaches_the_other_module(model):
    model[0].state_dict()["weight"].add_(5)
    assert torch.all(model[1](IDS) == 5)


def test_the_other_module_may_load_it(model):
    state = model[0].state_dict()
    state["weight"] += 5
    model[1][0].load_state_dict(state)
    assert torch.all(model[0](IDS) == 5)


def test_an_earlier_state_and_a_later_one_both_have_a_step(model):
    state = model.state_dict()
    kept = state["1.0.weight"]
    model[0](IDS).sum().backward()
    model.state_dict(destination=state, prefix="later.")
    model.state_dict(destination=state)
    assert len(state) == 4 and all(each[1].all() for each in state.values()) and kept[1].all()


def test_a_module_whose_table_is_closed_is_no_obstacle(model, job):  # noqa: F811
    other = Embedding(store(job, torch.zeros(ROWS, WIDTH), "other"))
    other.table.region.close()
    model.load_state_dict(model.state_dict())
    assert not model[0](IDS).any()


@pytest.fixture
def pair(job):  # noqa: F811
    table = store(job, torch.zeros(ROWS, WIDTH))
    return Embedding(table, lr=1), Embedding(table)


@pytest.mark.parametrize("order", [1, -1])
def test_a_change_is_loaded_though_each_module_has_its_own_state(pair, order):
    kept, modules = pair[0].state_dict(), pair[::order]
    states = [each.state_dict() for each in modules]
    states[0]["weight"] += 5
    for each, state in zip(modules, states):
        each.load_state_dict(state)
    assert all(torch.all(each(IDS) == 5) for each in pair) and torch.all(kept["weight"] == 5)


def test_a_change_is_loaded_though_tied_states_are_of_different_times(pair):
    first = pair[0].state_dict()
    pair[0](IDS).sum().backward()
    pair[1].state_dict()["weight"].add_(5)
    pair[0].load_state_dict(first)
    assert pair[0].table[:2][:, 0].tolist() == [5, 4]


def test_the_state_of_each_module_has_what_the_other_learns(pair):
    first = pair[1].state_dict()
    pair[0](IDS).sum().backward()
    assert first["weight"][1].all()
