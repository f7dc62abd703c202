"""A checkpoint has all of a table: its header, its present length and its count of steps."""

import io
import os
import pickle
import weakref
from pathlib import Path

import numpy as np
import pytest
import torch
from test_torch_optimizers import Pair, job, names, store  # noqa: F401
from test_torch_recipes import saved_and_loaded
from torch.distributed import checkpoint
from torch.distributed.checkpoint._state_dict_stager import StateDictStager
from torch.distributed.checkpoint.state_dict import StateDictOptions, get_state_dict, set_state_dict

import fairfetch
import fairfetch.torch as far
from fairfetch._core.membership import Membership

ROWS = torch.arange(60.0).view(15, 4)


@pytest.fixture
def module(job):  # noqa: F811
    return far.Embedding(store(job, ROWS[:10]))


def append_elsewhere(job, module):  # noqa: F811
    job.table(module.table.region.name).append(ROWS[10:])


def test_a_saved_model_has_the_rows_that_others_appended(job, module):  # noqa: F811
    append_elsewhere(job, module)
    table = saved_and_loaded(module).table
    assert np.array_equal(table[:], ROWS) and table.append(ROWS[:1]) == range(15, 16)


def test_a_hint_takes_the_rows_that_others_appended(job, module):  # noqa: F811
    append_elsewhere(job, module)
    module.requires_grad_(False).hint(torch.tensor([14]))
    with pytest.raises(IndexError):
        module.hint(torch.tensor([15]))


def test_a_saved_model_names_no_job_but_its_own(job, module):  # noqa: F811
    credential = (Path(os.environ["FAIRFETCH_DIR"]) / "credential").read_text().strip()
    with fairfetch.Job(credential=credential) as other:
        served = [far.Embedding(other.table(module.table.region.name)) for _ in range(200)]
        torch.save(module, file := io.BytesIO())
        assert served and credential.encode() not in file.getvalue()


def test_a_snapshot_of_a_loaded_table_opens_by_name(job, module):  # noqa: F811
    np.save(file := io.BytesIO(), ROWS)
    region = job.create(next(names), len(file.getvalue()), kind="shared")
    region.scatter(0, file.getvalue())
    for each in module, far.Embedding(job.table(region.name)):
        job.snapshot({(name := next(names)): saved_and_loaded(each).table})
        assert np.array_equal(job.table(name)[:], each.table[:])


def test_a_sealed_table_learns_nothing_though_its_version_has_gone(job, module):  # noqa: F811
    with fairfetch.Job() as first:
        tables = first.store(name := next(names), ROWS), module.table[:].copy()
        torch.save(far.EmbeddingBagCollection(tables, frozen=[0]), file := io.BytesIO())
        first.delete(name)
    bags = torch.load(io.BytesIO(file.getvalue()), weights_only=False)
    optimizer = far.SGD(bags, lr=1)
    bags([torch.tensor([[0]])] * 2, concatenate=True).sum().backward()
    optimizer.step()
    assert [each[0][0] for each in bags.tables] == [0, -1]
    bags.frozen = []
    with pytest.raises(ValueError, match="is sealed"):
        optimizer.step()


def test_a_state_is_loaded_by_the_present_length(job, module):  # noqa: F811
    append_elsewhere(job, module)
    module.load_state_dict({"weight": -ROWS})
    assert np.array_equal(module.table[:], -ROWS)


def test_states_of_two_lengths_change_together(job, module):  # noqa: F811
    short = module.state_dict()["weight"]
    append_elsewhere(job, module)
    long = module.state_dict()["weight"].neg_()
    short.mul_(2)
    assert torch.equal(short, -2 * ROWS[:10]) and np.array_equal(long, module.table[:])


def test_the_last_row_is_the_present_one(job, module):  # noqa: F811
    append_elsewhere(job, module)
    assert far.Embedding(module.table, padding_idx=-1).padding_idx == 14


def test_an_average_does_not_leave_appended_rows_out(job, module):  # noqa: F811
    averaged = torch.optim.swa_utils.AveragedModel(module)
    append_elsewhere(job, module)
    with pytest.raises(RuntimeError, match="shapes"):
        averaged.update_parameters(module)


@pytest.mark.parametrize("writable", [False, True])
def test_a_pickle_of_release_0_2_is_loaded(job, monkeypatch, writable):  # noqa: F811
    join, arguments = job._handle.__reduce__()
    monkeypatch.setattr(Membership, "__reduce__", lambda _: (join, (*arguments, 1 << 20)))
    module = far.Embedding(job.store(next(names), ROWS, writable=writable))
    for table in saved_and_loaded(module).table, pickle.loads(pickle.dumps(module.table)):
        assert np.array_equal(table[:], ROWS)


def test_the_rows_of_a_model_that_release_0_4_saved_can_be_unpacked():
    assert pickle.loads(b"cfairfetch._tensors\nas_array\n.") is far.as_array


def own_states(model, optimizer):
    return model.state_dict(), optimizer.state_dict()


def states_of_release_0_3_0(model, optimizer):
    states = own_states(model, optimizer)
    (table,) = states[1]["state"][0]["tables"]
    table["step"] = int(table["step"])
    return states


def load_own(model, optimizer, model_state_dict, optim_state_dict):
    model.load_state_dict(model_state_dict)
    optimizer.load_state_dict(optim_state_dict)


@pytest.mark.parametrize(
    "saved, blank, load",
    [
        (own_states, own_states, load_own),
        (states_of_release_0_3_0, own_states, load_own),
        (get_state_dict, get_state_dict, set_state_dict),
    ],
)
def test_a_distributed_checkpoint_resumes_exactly(job, tmp_path, saved, blank, load):  # noqa: F811
    pair, keys = Pair(job, far.Adam), ("model_state_dict", "optim_state_dict")
    pair.train()
    states = saved(torch.nn.Sequential(pair.far), pair.optimizer)
    checkpoint.save(dict(zip(keys, states)), checkpoint_id=tmp_path)
    pair.far = far.Embedding(store(job, 0 * pair.near.weight))
    model, pair.optimizer = torch.nn.Sequential(pair.far), far.Adam(pair.far)
    states = dict(zip(keys, blank(model, pair.optimizer)))
    checkpoint.load(states, checkpoint_id=tmp_path)
    load(model, pair.optimizer, **states)
    pair.train()


def test_staging_copies_only_a_states_rows_and_can_tell_storages_apart(module, monkeypatch):
    weight = module.state_dict()["weight"]
    assert weakref.ref(weight.untyped_storage())() is weight.untyped_storage()
    monkeypatch.delattr(fairfetch.Region, "_private_copy")
    staged = StateDictStager().stage([weight, -ROWS])
    assert torch.equal(staged[0], ROWS[:10]) and torch.equal(staged[1], -ROWS)


def test_a_distributed_checkpoint_is_compared_with_a_sealed_table(job, tmp_path):  # noqa: F811
    same, other = (far.Embedding(job.store(next(names), x)).state_dict() for x in (ROWS, -ROWS))
    checkpoint.save(same, checkpoint_id=tmp_path)
    checkpoint.load(same, checkpoint_id=tmp_path)
    with pytest.raises(checkpoint.CheckpointException, match="is sealed"):
        checkpoint.load(other, checkpoint_id=tmp_path)
    assert torch.equal(other["weight"], -ROWS)


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("kind", [torch.optim.Adam, torch.optim.Adagrad])
@pytest.mark.parametrize("is_grouped", [False, True])
@pytest.mark.parametrize("flat", [False, True])
def test_two_optimizers_of_one_model_keep_their_own_settings(module, order, kind, is_grouped, flat):
    def optimizers(rate):
        groups = [{"params": each.parameters()} for each in (model if is_grouped else [model])]
        return [(far.SGD if flat else far.Adam)(model, lr=rate), kind(groups, lr=2 * rate)][::order]

    model = torch.nn.Sequential(module, torch.nn.Linear(4, 1))
    options, loaded = StateDictOptions(flatten_optimizer_state_dict=flat), optimizers(5)
    weights, state = get_state_dict(model, optimizers(1), options=options)
    assert flat or len(state["param_groups"]) == 2 + is_grouped  # Checkpoints go by their places.
    set_state_dict(model, loaded, model_state_dict=weights, optim_state_dict=state, options=options)
    ours, dense = loaded[::order]
    assert (ours.param_groups[0]["lr"], dense.param_groups[-1]["lr"]) == (1, 2)
    assert dense.state_dict()["param_groups"][-1]["params"][-2:] == [1, 2]


@pytest.mark.xfail(strict=True, raises=NotImplementedError, reason="PyTorch flattens no list")
def test_a_state_of_rows_can_be_flattened(module):
    options = StateDictOptions(flatten_optimizer_state_dict=True)
    get_state_dict(module, far.Adam(module), options=options)


def test_hooks_reach_the_tables_in_a_state(module):
    optimizer = far.Adagrad(module)
    module.register_load_state_dict_pre_hook(lambda _, x, *rest: x.update(weight=x.pop("old")))
    module.load_state_dict({"old": -ROWS[:10]})
    assert np.array_equal(module.table[:], -ROWS[:10])

    def add_one(_, state):
        state["state"][0]["tables"][0]["rows"] = state["state"][0]["tables"][0]["rows"] + 1

    seen = []
    optimizer.register_load_state_dict_post_hook(lambda _: seen.append(state.rows[0][0]))
    (state,) = optimizer._states.values()
    with optimizer.register_state_dict_post_hook(add_one):
        optimizer.register_load_state_dict_pre_hook(add_one)
        optimizer.load_state_dict(optimizer.state_dict())
    assert (optimizer.state_dict()["state"][0]["tables"][0]["rows"] == 2).all() and seen == [2]


def test_a_graph_that_release_0_2_pickled_is_loaded():
    old = object.__new__(fairfetch.Graph)
    old.__setstate__(dict(indptr=np.arange(3), indices=np.array([1, 0]), vertex_count=2))
    assert old.sample([0], [1]).vertices.tolist() == [0, 1]
