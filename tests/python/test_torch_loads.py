"""A load gives each table its own saved rows and state, at one moment, and undoes nothing else."""

import copy
import gc
import io
import pickle

import numpy as np
import pytest
import torch
from harness import local_cluster
from test_torch_keyed import reloaded, step
from test_torch_optimizers import job, names, store  # noqa: F401
from torch.distributed import checkpoint
from torch.distributed.checkpoint.format_utils import dcp_to_torch_save
from torch.distributed.checkpoint.state_dict import set_model_state_dict

import fairfetch
import fairfetch.torch as far
from fairfetch._tables import state as _state
from fairfetch._torch import optimizer_state as _optimizer_state

IDS = torch.tensor([[1, 2]])
ONES = torch.ones(4, 2)


def new_table(job, is_keyed, **options):  # noqa: F811
    if is_keyed:
        return job.keyed_table(next(names), 2, **{"scale": 0} | options)
    return store(job, ONES)


def test_a_view_through_another_job_is_not_written_back(job):  # noqa: F811
    trained = far.Embedding(store(job, ONES))
    with fairfetch.Job(node=1) as other:
        served = far.Embedding(other.table(trained.table.region.name))
        optimizers = far.Adam(trained), far.Adam(served)
        served.load_state_dict(trained.state_dict())
        optimizers[1].load_state_dict(optimizers[0].state_dict())
        views = [each.state_dict()["weight"] for each in (served, trained)]
        assert other.stats().writes == 0 and views[0].data_ptr() == views[1].data_ptr()


def test_a_keyed_tables_own_state_undoes_no_later_step(job):  # noqa: F811
    module = far.Embedding(table := new_table(job, is_keyed=True))
    table[[1, 2]] = 1
    step(module, optimizer := far.Adagrad(module, lr=0.5), IDS)
    states, writes = (module.state_dict(), optimizer.state_dict()), job.stats().writes
    for each, state in zip((module, optimizer), states):
        each.load_state_dict(state)
    assert job.stats().writes == writes
    step(module, optimizer, IDS + 1)
    rows = table[[1, 2, 3]]
    for each, state in zip((module, optimizer), states):
        with pytest.raises((RuntimeError, ValueError), match="load a copy.deepcopy"):
            each.load_state_dict(state)
    assert len(table) == 3 and np.array_equal(table[[1, 2, 3]], rows)
    module.load_state_dict(copy.deepcopy(states[0]))
    assert table.keys().tolist() == [1, 2] and (table[[1, 2]] == 0.5).all()


@pytest.mark.parametrize("other", [{"seed": 2, "scale": 1}, {"seed": 1, "scale": 2}])
def test_a_keyed_table_refuses_the_state_of_one_with_other_initial_values(job, other):  # noqa: F811
    saved, same = (far.Embedding(new_table(job, True, seed=1, scale=1)) for _ in range(2))
    saved.table[7] = 1
    state, module = reloaded(saved.state_dict()), far.Embedding(new_table(job, True, **other))
    with pytest.raises(RuntimeError, match="another `seed` or `scale`"):
        module.load_state_dict(state)
    assert len(module.table) == 0
    same.load_state_dict(state)
    del state["weight_seed"]  # As release 0.8 saved it.
    module.load_state_dict(state)
    assert list(same.table) == list(module.table) == [7]


def test_a_wrapped_model_loads_a_keyed_state_of_release_0_8(job, tmp_path):  # noqa: F811
    model = torch.nn.Sequential(far.Embedding(new_table(job, True)), torch.nn.Linear(1, 1))
    model[0].table[7] = 1
    state = reloaded(model.state_dict())
    del state["0.weight_seed"]
    model[0].table[7] = 2
    torch.distributed.init_process_group("gloo", f"file://{tmp_path}/group", rank=0, world_size=1)
    try:
        set_model_state_dict(torch.nn.parallel.DistributedDataParallel(model), state)
    finally:
        torch.distributed.destroy_process_group()
    assert (model[0].table[7] == 1).all()


@pytest.mark.parametrize("copied", [lambda both: both, copy.deepcopy])
@pytest.mark.parametrize("made_for", [None, far.Adagrad])
def test_an_id_that_a_load_drops_starts_afresh(job, copied, made_for):  # noqa: F811
    module = far.Embedding(new_table(job, True, scale=1, optimizer=made_for))
    module, optimizer = copied((module, far.Adagrad(module, lr=0.1)))
    step(module, optimizer, IDS[:, :1])
    best = copy.deepcopy(module.state_dict())
    step(module, optimizer, IDS)
    first = module.table[2]
    module.load_state_dict(best)
    step(module, optimizer, IDS)
    assert np.array_equal(module.table[2], first)


def started(job, is_keyed=False, frozen=(1,)):  # noqa: F811
    tables = [new_table(job, is_keyed, scale=1) for _ in range(2)]
    bags = far.EmbeddingBagCollection(tables, frozen=frozen)
    return bags, far.Adagrad(bags, lr=0.1)


def take_turn(bags, optimizer, frozen):
    bags.frozen = [frozen]
    step(lambda ids: bags([ids, ids[:, [0, 0, 1]]], concatenate=True), optimizer, IDS)
    return [table[IDS] for table in bags.tables]


@pytest.mark.parametrize("is_keyed", [False, True])
@pytest.mark.parametrize("turns", [[0], [1], [1, 0]])
def test_tables_that_learn_in_turns_keep_their_own_states(job, is_keyed, turns):  # noqa: F811
    unbroken, resumed = started(job, is_keyed, turns[:1]), started(job, is_keyed)
    for frozen in turns:
        take_turn(*unbroken, frozen)
    for old, new in zip(unbroken, resumed):
        new.load_state_dict(reloaded(old.state_dict()))
    for frozen in 1, 0:
        assert np.array_equal(take_turn(*resumed, frozen), take_turn(*unbroken, frozen))


def test_a_state_is_refused_that_lacks_a_table_which_has_learnt_since(job):  # noqa: F811
    bags, optimizer = started(job)
    saved = copy.deepcopy(optimizer.state_dict())
    take_turn(bags, optimizer, frozen=0)
    with pytest.raises(ValueError, match="doesn't fit"):
        optimizer.load_state_dict(saved)


@pytest.mark.parametrize("is_of_release_0_8", [False, True])
@pytest.mark.parametrize("frozen", [0, 1])
def test_a_distributed_checkpoint_of_a_partly_frozen_collection_is_loaded(
    job, tmp_path, frozen, is_of_release_0_8  # noqa: F811
):
    unbroken, (bags, optimizer) = (started(job, frozen=[frozen]) for _ in range(2))
    take_turn(*unbroken, frozen)
    saved = unbroken[1].state_dict()
    if is_of_release_0_8:
        saved["state"][0]["tables"] = list(saved["state"][0]["tables"].values())
    checkpoint.save(saved, checkpoint_id=tmp_path)
    if is_of_release_0_8 and frozen == 0:  # As the changelog says.
        dcp_to_torch_save(tmp_path, tmp_path / "whole.pt")
        state = torch.load(tmp_path / "whole.pt")
        with pytest.raises(ValueError, match="doesn't fit"):
            started(job, frozen=[])[1].load_state_dict(state)
    else:
        checkpoint.load(state := optimizer.state_dict(), checkpoint_id=tmp_path)
    optimizer.load_state_dict(state)
    bags.load_state_dict(unbroken[0].state_dict())
    assert np.array_equal(take_turn(bags, optimizer, frozen), take_turn(*unbroken, frozen))


def test_a_distributed_checkpoint_loads_after_a_table_was_frozen(job, tmp_path):  # noqa: F811
    unbroken, (bags, optimizer) = started(job), started(job, frozen=[0])
    for frozen in 1, 0:
        take_turn(*unbroken, frozen)
    checkpoint.save(unbroken[1].state_dict(), checkpoint_id=tmp_path)
    checkpoint.load(state := optimizer.state_dict(), checkpoint_id=tmp_path)
    optimizer.load_state_dict(state)
    bags.load_state_dict(unbroken[0].state_dict())
    assert np.array_equal(take_turn(bags, optimizer, 0), take_turn(*unbroken, 0))


def test_a_converted_checkpoint_keeps_its_tables_places(job, tmp_path):  # noqa: F811
    unbroken, (bags, optimizer) = started(job), started(job, frozen=[0])
    take_turn(*unbroken, 1)
    checkpoint.save(unbroken[1].state_dict(), checkpoint_id=tmp_path)
    dcp_to_torch_save(tmp_path, tmp_path / "whole.pt")
    optimizer.load_state_dict(torch.load(tmp_path / "whole.pt"))
    bags.load_state_dict(unbroken[0].state_dict())
    assert np.array_equal(take_turn(bags, optimizer, 0), take_turn(*unbroken, 0))


def test_a_table_of_a_cluster_with_the_same_ids_is_another(job, monkeypatch):  # noqa: F811
    with local_cluster(), fairfetch.Job() as spare:
        live, old = (far.Embedding(store(*each)) for each in ((job, 9 * ONES), (spare, ONES)))
        monkeypatch.setattr(fairfetch.Region, "_id", 7)  # As after a start from a backup.
        states = old.state_dict(), live.state_dict()
        assert (states[0]["weight"] == 1).all()
        live.load_state_dict(states[0])
        assert (live.table[:] == 1).all()


@pytest.mark.parametrize("is_of_release_0_8", [False, True])
def test_the_older_format_keeps_an_optimizers_state(
    job, monkeypatch, is_of_release_0_8  # noqa: F811
):
    def with_a_tensor(state, protocol):
        count, rows = state.saved()
        kept.append(tensor := torch.from_numpy(rows))  # Or unfilled memory might have them.
        return _optimizer_state._filled, (state.table, state._terms.method, count, tensor)

    module, kept = far.Embedding(store(job, ONES)), []
    step(module, optimizer := far.Adagrad(module, lr=0.1), IDS)
    with monkeypatch.context() as patches:
        if is_of_release_0_8:
            patches.setattr(_optimizer_state.State, "__reduce_ex__", with_a_tensor)
        torch.save((module, optimizer), file := io.BytesIO(), _use_new_zipfile_serialization=False)
    loaded = torch.load(io.BytesIO(file.getvalue()), weights_only=False)
    for each in (module, optimizer), loaded:
        step(*each, IDS)
    assert np.array_equal(loaded[0].table[:], module.table[:])


def test_no_table_of_a_module_is_loaded_unless_all_fit(job):  # noqa: F811
    bags, _ = started(job)
    with pytest.raises(RuntimeError, match="doesn't fit"):
        bags.load_state_dict({"0.weight": 2 * ONES, "1.weight": ONES[:3]})
    assert (bags.tables[0][:] == 1).all()


def load_the_model(model, optimizer):
    model.load_state_dict({"0.weight": 2 * ONES, "1.weight": 2 * ONES})


def load_the_optimizer(model, optimizer):
    optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict()))


def fill_a_view(model, optimizer):
    model.state_dict()["0.weight"].fill_(2)


@pytest.mark.timed
@pytest.mark.parametrize("write", [load_the_model, load_the_optimizer, fill_a_view])
def test_no_snapshot_is_taken_between_the_parts_of_a_write(job, monkeypatch, write):  # noqa: F811
    def watched(store_part):
        def store_and_try(*arguments):
            store_part(*arguments)
            if not outcomes:
                with pytest.raises(fairfetch.Error) as caught:
                    other.snapshot({next(names): first})
                outcomes.append(caught.value.status)
        return store_and_try

    model = torch.nn.ModuleList(far.Embedding(store(job, ONES)) for _ in range(2))
    optimizer, outcomes = far.Adam(model), []
    with fairfetch.Job(node=1, timeout_ms=1000) as other:
        first = other.table(model[0].table.region.name)
        monkeypatch.setattr(_state, "STEP_BYTES", 16 if write is fill_a_view else 1 << 20)
        for kind, name in (fairfetch.Table, "__setitem__"), (_optimizer_state.State, "_set"):
            monkeypatch.setattr(kind, name, watched(getattr(kind, name)))
        write(model, optimizer)
    assert outcomes == [fairfetch.Status.TIMEOUT]


def test_a_copied_models_state_lasts_as_long_as_its_table(job):  # noqa: F811
    module = copy.deepcopy(far.Embedding(store(job, ONES)))
    step(module, optimizer := far.Adagrad(module, lr=0.1), IDS)
    sent = pickle.dumps((module, optimizer))
    sums = optimizer.state_dict()["state"][0]["tables"][0]["rows"].clone()
    del module, optimizer
    gc.collect()
    _, optimizer = pickle.loads(sent)
    assert torch.equal(optimizer.state_dict()["state"][0]["tables"][0]["rows"], sums)
