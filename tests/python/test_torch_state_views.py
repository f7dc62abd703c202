"""The state_dict of a module or of an optimizer is a view, as PyTorch's is."""

import contextlib
import copy
import gc
import io
import os
import random

import numpy as np
import pytest
import torch
from test_torch_optimizers import job, names, store  # noqa: F401

import fairfetch
import fairfetch.torch as far
from fairfetch._tables import state as _state
from fairfetch._tables.protected_rows import ProtectedRows

ROWS, WIDTH = 50, 8
ALL = torch.arange(ROWS)
STATEMENTS = [
    *["step()"] * 4,
    "w, sums, count = states()",
    "w.copy_(w.clone().mul_(-1))",
    "w.copy_(w.t().contiguous().t() + 1)",
    "w.copy_(torch.empty_like(w).copy_(w) + 1)",
    "w.copy_(torch.tensor(w.numpy() + 1))",
    "w.copy_(torch.tensor(w.tolist(), dtype=w.dtype) + 1)",
    "w.copy_(w.clamp(-9, 9))",
    "w[3] += w[1]",
    "w[4] = 0",
    "w[[5, 1]] = sums[[1, 3]]",
    "w.norm()",
    "kept = w + 1",
    "kept = copy.deepcopy(w)",
    "kept = w.T.reshape(-1).view(WIDTH, ROWS).T",
    "kept = w.float().double()",
    "kept = torch.as_strided_copy(w[0], w.shape, w.stride())",
    "kept = torch.empty(0, dtype=w.dtype).set_(w[2].untyped_storage().clone()).view(w.shape)",
    "kept = saved_and_loaded(w)",
    "w.copy_(kept)",
    "model.load_state_dict({'weight': kept})",
    "model.load_state_dict({'weight': w})",
    "model.load_state_dict({'weight': w.flip(0)})",
    "sums.mul_(0.5)",
    "sums[1].zero_()",
    "sums.copy_(kept.abs())",
    "kept = saved_and_loaded(sums)",
    "count += 2",
    "count.zero_()",
]


def saved_and_loaded(state):
    torch.save(state, file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()))


@pytest.fixture(params=[1 << 20, 100], ids=["memory", "file"])
def place(request, monkeypatch):
    monkeypatch.setattr(_state, "STEP_BYTES", request.param)


def names_for(model, optimizer):
    def step():
        with torch.inference_mode(False), torch.enable_grad():
            optimizer.zero_grad()
            model(torch.tensor([[1, 3], [4, 1]])).sum().backward()
            optimizer.step()

    def states():
        own = optimizer.state_dict()["state"][0]
        (own,) = own.get("tables", [own])
        return model.state_dict()["weight"], own.get("rows", own.get("sum")), own["step"]

    w, sums, count = states()
    return globals() | locals() | {"kept": w.clone()}


@pytest.mark.parametrize("mode", [contextlib.nullcontext, torch.inference_mode])
@pytest.mark.parametrize("seed", range(16))
def test_random_programs_on_kept_states_give_pytorchs_results(job, place, seed, mode):  # noqa: F811
    rows = torch.arange(ROWS * WIDTH).reshape(ROWS, WIDTH).double()
    kind = ["Embedding", "EmbeddingBag"][seed % 2]
    near = getattr(torch.nn, kind).from_pretrained(rows.clone(), freeze=False)
    ours = getattr(far, kind)(store(job, rows) if seed > 1 else rows.numpy().copy())
    both = [
        names_for(near, torch.optim.Adagrad(near.parameters(), 1, lr_decay=0.5, eps=0.25)),
        names_for(ours, far.Adagrad(ours, 1, lr_decay=0.5, eps=0.25)),
    ]
    statements = [each for each in STATEMENTS if seed > 1 or "untyped_storage" not in each]
    for statement in random.Random(seed).choices(statements, k=30):
        for each in both:
            with mode():
                exec(statement, each)
        assert np.allclose(ours.table[:], near.weight.detach()), statement
        assert torch.allclose(*(each["kept"] for each in both)), statement
    for key in "w", "sums", "count":
        assert torch.allclose(*(each[key].double() for each in both)), key


def trained(job, kind=far.Adam):  # noqa: F811
    rows = far.Embedding(store(job, torch.ones(ROWS, WIDTH)))
    model = torch.nn.Sequential(rows, torch.nn.Linear(WIDTH, 1))
    optimizers = kind(model, 0.5), torch.optim.SGD(model.parameters(), 0.5)

    def step():
        model.zero_grad()
        model(torch.tensor([1])).sum().backward()
        for each in optimizers:
            each.step()

    return model, optimizers[0], step


@pytest.mark.parametrize("kind", [far.Adam, far.Adagrad, far.RowWiseAdagrad])
def test_a_state_that_is_saved_after_a_step_has_all_of_that_step(job, place, kind):  # noqa: F811
    model, optimizer, step = trained(job, kind)
    early = model.state_dict(), optimizer.state_dict()["state"]
    step()
    late = model.state_dict(), optimizer.state_dict()["state"]
    assert late[0]["0.weight"][1].ne(1).all() and late[1][0]["tables"][0]["step"] == 1
    torch.testing.assert_close(saved_and_loaded(early), saved_and_loaded(late), rtol=0, atol=0)


@pytest.fixture
def rows_read(monkeypatch):
    """The length of each slice that has been read of a table."""
    def read(table, rows):
        lengths.append(len(rows))
        return read_range(table, rows)

    lengths, read_range = [], fairfetch.Table._read_range
    monkeypatch.setattr(fairfetch.Table, "_read_range", read)
    return lengths


@pytest.mark.parametrize("mode", [contextlib.nullcontext, torch.inference_mode])
def test_only_the_rows_that_are_used_are_read(job, rows_read, mode):  # noqa: F811
    model, optimizer, _ = trained(job)
    with mode():
        states = model.state_dict(), optimizer.state_dict()
        weight = states[0]["0.weight"].reshape(-1, WIDTH).to("cpu").detach()
        torch.zeros_like(weight)
        for owner, state in zip((model, optimizer), states):
            owner.load_state_dict(state)  # To write it back could undo another trainer's step.
        assert rows_read == []
        weight[7:10].sum()
        assert rows_read == [3]
    saved_and_loaded(weight)
    assert rows_read == [3, ROWS]


def test_a_sealed_table_is_read_once(job, rows_read):  # noqa: F811
    weight = far.Embedding(job.store(next(names), torch.ones(ROWS, WIDTH))).state_dict()["weight"]
    assert weight.sum() == weight.sum() == ROWS * WIDTH and rows_read == [ROWS]
    with pytest.raises(RuntimeError, match="is sealed"):
        weight.zero_()
    assert weight.sum() == ROWS * WIDTH


def test_a_state_outlasts_its_job_with_the_rows_of_that_moment(job, place):  # noqa: F811
    with fairfetch.Job() as trainer:
        model, optimizer, step = trained(trainer)
        states = model.state_dict(), optimizer.state_dict()["state"]
        step()
        wanted = torch.tensor(model[0].table[:])
    job.table(model[0].table.region.name)[:] = 7
    weights, moments = saved_and_loaded(states)
    assert torch.equal(weights["0.weight"], wanted)
    assert moments[0]["tables"][0]["step"] == 1 and moments[0]["tables"][0]["rows"][1].all()
    with pytest.raises(RuntimeError, match="is closed"):
        states[0]["0.weight"].zero_()


def test_a_state_stays_a_view_while_any_of_its_handles_is_open(job):  # noqa: F811
    first = store(job, torch.ones(ROWS, WIDTH))
    second = job.table(first.region.name)
    weight, _ = (far.Embedding(each).state_dict()["weight"] for each in (first, second))
    second.region.close()
    first[3] = 5
    assert weight.mul_(2)[3, 0] == first[3][0] == 10


def test_a_state_whose_rows_could_not_be_read_raises(job):  # noqa: F811
    table = store(job, torch.ones(ROWS, WIDTH))
    weight = far.Embedding(table).state_dict()["weight"]
    job.delete(table.region.name)
    with pytest.raises(fairfetch.Error):
        weight.sum()
    table.region.close()
    with pytest.raises(ValueError, match="is closed"):
        weight.sum()


def test_an_array_of_a_state_keeps_the_rows_of_its_moment(job, place):  # noqa: F811
    module = far.Embedding(store(job, torch.ones(ROWS, WIDTH)))
    weight = module.state_dict()["weight"]
    arrays = weight.numpy(), weight[1, 2].numpy(), weight[:, 1].numpy()
    weight.zero_()
    assert all(each.all() and not each.flags.writeable for each in arrays)


@pytest.mark.parametrize("mode", [contextlib.nullcontext, torch.inference_mode])
@pytest.mark.parametrize("statement", ["other.data = w", "torch.tensor([w[0, 0], w[1, 1]])"])
def test_what_would_read_its_bare_memory_is_right_or_refused(job, statement, mode):  # noqa: F811
    weight = far.Embedding(store(job, torch.ones(ROWS, WIDTH))).state_dict()["weight"]
    found = {"w": weight, "other": torch.ones(1), "torch": torch}
    with contextlib.suppress(RuntimeError), mode():
        exec(statement if "other" in statement else f"other = {statement}", found)
    assert found["other"].all()


def test_a_forked_process_reads_into_memory_of_its_own(job, place):  # noqa: F811
    module = far.Embedding(store(job, torch.ones(ROWS, WIDTH)))
    weight = module.state_dict()["weight"]
    storage = weight.untyped_storage()
    if (worker := os.fork()) == 0:
        try:
            weight.zero_()
        finally:
            os._exit(0)
    os.waitpid(worker, 0)
    assert torch.empty(0).set_(storage.clone()).all() and not weight.any()


def test_a_copy_of_a_state_is_a_way_back(job):  # noqa: F811
    model, optimizer, step = trained(job)
    step()
    kept = copy.deepcopy([model.state_dict(), optimizer.state_dict()])
    step()
    wanted = model[0](ALL)
    for owner, state in zip((model, optimizer), kept):
        owner.load_state_dict(state)
    step()
    assert torch.equal(model[0](ALL), wanted)


@pytest.mark.parametrize("statement, most_bytes", [
    ("list(model.state_dict())", 1 << 20),
    ("torch.save(model.state_dict(), io.BytesIO())", 1 << 20),
    ("copy.deepcopy(model.state_dict())", 1 << 20),
    ("model.load_state_dict(model.state_dict())", 1 << 20),
    ("model.state_dict()['weight'][2:].mul_(2).sum()", 1 << 20),
    ("cycle = [model.state_dict()]; cycle.append(cycle); del cycle", 100),
])
def test_closing_reads_nothing_for_a_state_that_was_dropped(monkeypatch, statement, most_bytes):
    monkeypatch.setattr(_state, "STEP_BYTES", most_bytes)
    reads = []
    gc.disable()
    try:
        with fairfetch.Job() as own:
            model = far.Embedding(store(own, torch.ones(ROWS, WIDTH)))
            exec(statement, globals(), {"model": model})
            monkeypatch.setattr(ProtectedRows, "fill", lambda _, span, rows: reads.append(span))
    finally:
        gc.enable()
    assert not reads


@pytest.mark.parametrize("view", [lambda w: w, torch.Tensor.detach, lambda w: w.T.T[:]])
@pytest.mark.parametrize("change", ["lr", "optimizer", "load"])
def test_a_gradient_never_comes_from_rows_that_changed_after_the_forward_pass(
    job, view, change  # noqa: F811
):
    tables = [store(job, torch.ones(ROWS, WIDTH)) for _ in range(2)]
    model = far.Embedding(tables[0], lr=1 if change == "lr" else None)
    other = far.Embedding(tables[1])
    factor = torch.ones(ROWS, WIDTH, requires_grad=True)
    stale, sound = ((factor * view(x.state_dict()["weight"])).sum() for x in (model, other))
    gc.collect()
    optimizers = [far.SGD(model, 1)] if change == "optimizer" else []
    if change == "load":
        model.load_state_dict({"weight": torch.zeros(ROWS, WIDTH)})
    else:  # One pass may use both the state and the table.
        (model(ALL) * factor * view(model.state_dict()["weight"])).sum().backward()
    for each in optimizers:
        each.step()
    factor.grad = None
    with pytest.raises(RuntimeError, match="modified by an inplace operation"):
        stale.backward()
    sound.backward()
    assert (factor.grad == 1).all() and not tables[0][:].any()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it goes by the tensor's backend")
def test_autocast_converts_an_operation_on_states_alone(job):  # noqa: F811
    state = far.Embedding(store(job, torch.ones(ROWS, WIDTH))).state_dict()["weight"]
    with torch.autocast("cpu", torch.bfloat16):
        assert (state @ state.T).dtype == torch.bfloat16
