"""A backward pass takes one step, and a checkpoint or a copy of a model has its weights."""

import copy
import io
import pickle

import pytest
import torch
from torch.fx.experimental.proxy_tensor import make_fx
from torch.optim import swa_utils
from torch.utils.checkpoint import checkpoint

import fairfetch
from fairfetch._tables import state as _state
from fairfetch.torch import Embedding, EmbeddingBag, as_array, as_tensor

ROWS, WIDTH = 50, 8


@pytest.fixture
def job():
    torch.manual_seed(1)
    with fairfetch.Job() as attached:
        yield attached


def store(job, weights, name="weights", writable=True):
    return job.store(name, as_array(weights), replace=True, writable=writable)


def plainly(tower, x):
    return tower(x)


def checkpointed(tower, x):
    return checkpoint(tower, x, use_reentrant=False)


def reentrant(tower, x):
    return checkpoint(tower, x, use_reentrant=True)


def nested(tower, x):
    return reentrant(lambda y: reentrant(tower, y * 1), x)


@pytest.mark.parametrize("call", [plainly, checkpointed, reentrant, nested])
@pytest.mark.parametrize("adagrad", [False, True])
def test_lookups_of_one_pass_make_one_step(job, call, adagrad):
    weights = torch.randn(ROWS, WIDTH)
    near = torch.nn.Embedding.from_pretrained(weights.clone(), freeze=False)
    optimizer = (torch.optim.Adagrad if adagrad else torch.optim.SGD)(near.parameters(), lr=0.1)
    table = store(job, weights)
    sums = store(job, torch.zeros(ROWS, WIDTH), "sums") if adagrad else None
    one, other = (Embedding(t, lr=0.1, adagrad=sums) for t in (table, job.table("weights")))
    for ids in torch.randint(ROWS, (3, 4, 40)):
        gradients = []
        for modules in (near, near), (one, other):
            x = torch.ones(WIDTH, requires_grad=True)
            towers = [lambda x, m=m, i=i: (m(i) * x).tanh() for m, i in zip(2 * modules, ids)]
            outputs = [call(tower, x) for tower in towers[:3]] + [towers[3](x)]
            torch.stack(outputs).prod(0).sum().backward()
            gradients.append(x.grad)
        optimizer.step()
        optimizer.zero_grad()
        torch.testing.assert_close(*gradients)
        torch.testing.assert_close(as_tensor(table[:]), near.weight.data)


@pytest.mark.parametrize("call", [reentrant, nested])
def test_a_lookup_that_a_checkpoint_only_uses_is_part_of_the_step(job, call):
    sums = store(job, torch.zeros(ROWS, WIDTH), "sums")
    far = Embedding(store(job, torch.ones(ROWS, WIDTH)), lr=0.25, adagrad=sums)
    outside = far(torch.tensor([1]))
    call(lambda x: x * outside, far(torch.tensor([1]))).sum().backward()
    assert (far.table[1][0], sums[1][0]) == (0.75, 4)


@pytest.mark.parametrize("call", [plainly, reentrant])
def test_a_pass_that_fails_leaves_no_gradient(job, call):
    far = Embedding(store(job, torch.zeros(ROWS, WIDTH)), lr=1)
    x = torch.ones(WIDTH, requires_grad=True)
    early = x * 1
    early.register_hook(lambda _: 1 / 0)
    with pytest.raises(ZeroDivisionError) as kept:
        call(lambda y: far(torch.tensor([1])) * y, early).sum().backward()
    far(torch.tensor([2])).sum().backward()
    assert kept and far.table[:3][:, 0].tolist() == [0, 0, -1]


def test_a_pass_that_a_hook_starts_takes_its_step(job):
    far, head = Embedding(store(job, torch.zeros(ROWS, WIDTH)), lr=1), torch.nn.Linear(1, 1)
    loss = far(torch.tensor([1])).sum()
    head.register_full_backward_hook(lambda *_: loss.backward())
    head(torch.ones(1, requires_grad=True)).sum().backward()
    assert far.table[1][0] == -1


def test_one_id_with_padding(job):
    far = Embedding(store(job, torch.zeros(ROWS, WIDTH)), lr=1, padding_idx=0)
    for number in 0, 1:
        far(torch.tensor(number)).sum().backward()
    assert far.table[:2][:, 0].tolist() == [0, -1]


def train(model):
    model(torch.randint(ROWS, (5, 4))).square().sum().backward()


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("step_bytes", [100, 1 << 20])
def test_a_checkpoint_brings_the_weights_back(job, monkeypatch, dtype, step_bytes):
    monkeypatch.setattr(_state, "STEP_BYTES", step_bytes)
    table = store(job, torch.randn(ROWS, WIDTH).to(dtype))
    sums = store(job, torch.zeros(ROWS, 1), "sums")
    model = torch.nn.Sequential(EmbeddingBag(table, lr=0.1, adagrad=sums))
    train(model)
    before = table[:].tobytes(), sums[:].tobytes()
    torch.save(model.state_dict(), file := io.BytesIO())
    train(model)
    assert table[:].tobytes() != before[0]
    model.load_state_dict(torch.load(io.BytesIO(file.getvalue())))
    assert (table[:].tobytes(), sums[:].tobytes()) == before


@pytest.mark.parametrize("writable", [False, True])
@pytest.mark.parametrize("zipped", [False, True])
def test_a_saved_model_has_its_weights(job, monkeypatch, writable, zipped):
    monkeypatch.setattr(_state, "STEP_BYTES", 100)
    weights, file = torch.randn(ROWS, 70).bfloat16(), io.BytesIO()
    with fairfetch.Job() as trainer:
        tables = store(trainer, weights, writable=writable), trainer.table("weights")
        model = torch.nn.ModuleList(map(Embedding, tables))
        saved = [trainer.table("weights"), *model]
        torch.save(saved, file, _use_new_zipfile_serialization=zipped)
        if writable:
            tables[0][:] = as_array(0 * weights)
        else:
            trainer.delete("weights")
    table, one, other = torch.load(io.BytesIO(file.getvalue()), weights_only=False)
    assert torch.equal(one(torch.arange(ROWS)), weights)
    assert table.region is one.table.region is other.table.region


def test_checkpoints_that_do_not_fit(job):
    weights = torch.randn(ROWS, WIDTH)
    far = Embedding(store(job, weights, writable=False))
    near = torch.nn.Embedding(ROWS, WIDTH)
    states = {"sealed": near.state_dict(), "Missing": {}, "shape": {"weight": weights.T}}
    for message, state in states.items():
        with pytest.raises(RuntimeError, match=message):
            far.load_state_dict(state)
    near.load_state_dict(far.state_dict())
    far.load_state_dict(near.state_dict())
    assert torch.equal(near.weight, weights)
    assert Embedding(far.table, persistent=False).state_dict() == {}


def test_a_copy_of_a_model_keeps_its_weights(job):
    weights = torch.randn(ROWS, WIDTH)
    model = Embedding(store(job, weights), lr=0.1)
    best = copy.deepcopy(model)
    train(model)
    assert torch.equal(best(torch.arange(ROWS)), weights)
    assert not torch.equal(model(torch.arange(ROWS)), weights)


def test_a_loader_may_reuse_its_tensors(job):
    def batches():
        ids = torch.zeros(3, dtype=torch.long)
        for _ in range(6):
            yield ids.add_(1), None

    far = Embedding(store(job, torch.arange(ROWS).float()[:, None], writable=False))
    found = [int(far(ids)[0]) for ids, _ in fairfetch.Lookahead(batches(), {far: 0}, copy=True)]
    assert found == [1, 2, 3, 4, 5, 6]


@pytest.mark.parametrize("trace", [torch.jit.trace, lambda module, ids: make_fx(module)(ids)])
def test_a_trace_is_refused(job, trace):
    far = Embedding(store(job, torch.randn(ROWS, WIDTH)))
    with pytest.raises(RuntimeError, match="can't be traced"):
        trace(far, torch.tensor([1, 2]))


@pytest.mark.parametrize("persistent", [True, False])
def test_other_weights_are_not_ignored(job, persistent):
    far = Embedding(store(job, torch.zeros(ROWS, WIDTH)), persistent=persistent)
    ids = torch.tensor([1])
    with pytest.raises(RuntimeError, match="not `weight`"):
        torch.func.functional_call(far, {"weight": torch.ones(ROWS, WIDTH)}, ids)
    assert not far(ids).any()


def test_a_functional_call_refuses_another_models_parameters(job):
    own, ids = Embedding(store(job, torch.zeros(ROWS, WIDTH))), torch.tensor([1])
    other = copy.deepcopy(own)
    other.table[:] = 1
    stacked, _ = torch.func.stack_module_state([own, other])
    with torch._C.DisableTorchFunctionSubclass():  # Otherwise this would raise already.
        member = stacked["table_switch"][1]
    for switch in other.table_switch, member, torch.ones(1, 1):
        with pytest.raises(RuntimeError, match="leave `table_switch` out"):
            torch.func.functional_call(own, {"table_switch": switch}, ids)
    with pytest.raises(RuntimeError, match="leave `table_switch` out"):
        torch.vmap(lambda each: torch.func.functional_call(own, each, ids))(stacked)
    assert not own(ids).any() and other(ids).all()


@pytest.mark.parametrize("change", [
    lambda module: module,
    copy.deepcopy,
    lambda module: pickle.loads(pickle.dumps(module)),
    lambda module: module.double().float(),
    lambda module: module.to("meta").to_empty(device="cpu"),
    lambda module: module.register_parameter("table_switch", torch.nn.Parameter(torch.zeros(1))),
])
def test_a_functional_call_takes_the_modules_own_parameters(job, change):
    far, ids = Embedding(store(job, torch.ones(ROWS, WIDTH))), torch.tensor([1])
    far = change(far) or far
    for stand_in in far.table_switch, far.table_switch.detach(), far.table_switch.clone().double():
        assert torch.func.functional_call(far, {"table_switch": stand_in}, ids).all()
    assert torch.func.functional_call(far, {}, ids).all()


def test_a_functional_call_takes_another_modules_parameters_for_its_table(job):
    table, ids = store(job, torch.ones(ROWS, WIDTH)), torch.tensor([1])
    own, other = (Embedding(table).requires_grad_(False) for _ in range(2))
    assert torch.func.functional_call(own, dict(other.named_parameters()), ids).all()


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="nothing tells whose copy it is")
def test_a_functional_call_takes_a_clone_of_a_frozen_switch(job):
    far = Embedding(store(job, torch.ones(ROWS, WIDTH))).requires_grad_(False)
    torch.func.functional_call(far, {"table_switch": far.table_switch.clone()}, torch.tensor([1]))


@pytest.mark.parametrize("option, off", [("max_norm", None), ("scale_grad_by_freq", False)])
def test_an_option_that_only_pytorchs_modules_have_is_not_ignored(job, option, off):
    far, ids = EmbeddingBag(store(job, torch.ones(ROWS, WIDTH))), torch.tensor([[1]])
    setattr(far, option, 1)
    with pytest.raises(RuntimeError, match=option):
        far(ids)
    setattr(far, option, off)
    assert far(ids).all()


def test_an_averaged_model_follows_the_table(job):
    far, ids = Embedding(store(job, torch.zeros(ROWS, WIDTH)), lr=1), torch.tensor([1])
    averaged = swa_utils.AveragedModel(far)
    far(ids).sum().backward()
    averaged.update_parameters(far)
    assert torch.equal(averaged(ids), far(ids))
    for mean in -1.5, -2:
        far(ids).sum().backward()
        averaged.update_parameters(far)
        assert torch.all(averaged(ids) == mean)


def test_a_sealed_table_is_its_own_average_with_an_equal_one(job):
    def model(value):
        return Embedding(store(job, torch.full((ROWS, WIDTH), value), writable=False))

    averaged = swa_utils.AveragedModel(model(1.0))
    averaged.update_parameters(model(1.0))
    assert torch.all(averaged(torch.tensor([1])) == 1)
    with pytest.raises(RuntimeError, match="is sealed"):
        averaged.update_parameters(model(2.0))


def test_an_average_may_count_its_own_calls(job):
    calls = []
    model = torch.nn.Sequential(Embedding(store(job, torch.zeros(ROWS, WIDTH))), torch.nn.PReLU())
    averaged = swa_utils.AveragedModel(model, multi_avg_fn=lambda *_: calls.append(1))
    for _ in range(2):
        averaged.update_parameters(model)
    assert len(calls) == 1


@pytest.mark.parametrize("step_bytes", [100, 1 << 20])
def test_an_average_may_look_at_a_whole_table(job, monkeypatch, step_bytes):
    monkeypatch.setattr(_state, "STEP_BYTES", step_bytes)
    near = torch.nn.Embedding(ROWS, WIDTH)
    table = store(job, near.weight)
    model = torch.nn.ModuleList([near, Embedding(table)])
    averaged = swa_utils.AveragedModel(model, avg_fn=lambda mean, new, _: mean + new / new.norm())
    for _ in range(3):
        table[:] = as_array(near.weight.data.normal_())
        averaged.update_parameters(model)
    assert torch.equal(averaged.module[1](torch.arange(ROWS)), averaged.module[0].weight)


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"avg_fn": swa_utils.get_ema_avg_fn()},
        {"multi_avg_fn": swa_utils.get_ema_multi_avg_fn()},
    ],
)
def test_pytorchs_own_averages_need_no_whole_table(job, monkeypatch, options):
    far = Embedding(store(job, torch.ones(ROWS, WIDTH)))
    averaged = swa_utils.AveragedModel(far, **options)
    monkeypatch.setattr(_state, "gathered", None)
    for _ in range(2):
        averaged.update_parameters(far)
    assert torch.all(averaged(torch.arange(ROWS)) == 1)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize(
    "options",
    [
        {},
        {"avg_fn": lambda mean, new, count: mean + new * count},
        {"multi_avg_fn": swa_utils.get_ema_multi_avg_fn(0.75), "use_buffers": True},
    ],
)
def test_a_table_is_averaged_as_a_parameter_is(job, monkeypatch, dtype, options):
    monkeypatch.setattr(_state, "STEP_BYTES", 100)
    near = torch.nn.Embedding(ROWS, WIDTH, dtype=dtype)
    table, sealed = store(job, near.weight), store(job, near.weight, "sealed", writable=False)
    tables = table, job.table("weights"), sealed
    model = torch.nn.ModuleList([near, *map(Embedding, tables)])
    averaged = swa_utils.AveragedModel(model, **options)
    for _ in range(3):
        table[:] = as_array(near.weight.data.normal_())
        averaged.update_parameters(model)
        for far in averaged.module[1:3]:
            torch.testing.assert_close(far(torch.arange(ROWS)), averaged.module[0].weight)
    assert averaged.n_averaged == 3 and torch.equal(as_tensor(table[:]), near.weight)
    for other, message in (table, "is sealed"), (store(job, near.weight[1:], "less"), "shapes"):
        model[3].table = other
        with pytest.raises(RuntimeError, match=message):
            averaged.update_parameters(model)


def test_a_step_goes_to_the_table_that_was_looked_up(job):
    first, second = (store(job, torch.zeros(ROWS, WIDTH), name) for name in ("first", "second"))
    far = Embedding(first, lr=1)
    loss = far(torch.tensor([1])).sum()
    far.table = second
    loss.backward()
    assert first[1].all() and not second[:].any()


def test_a_frozen_module_learns_nothing(job):
    far = Embedding(store(job, torch.zeros(ROWS, WIDTH)), lr=1).requires_grad_(False)
    (far(torch.tensor([1])) * torch.ones(WIDTH, requires_grad=True)).sum().backward()
    assert not far.table[:].any()


def test_its_own_parameters_freeze_and_thaw_with_it(job):
    far = Embedding(store(job, torch.zeros(ROWS, WIDTH)))
    far.projection = torch.nn.Linear(WIDTH, 1)
    for wanted in False, True:
        far.requires_grad_(wanted)
        assert [each.requires_grad for each in far.parameters()] == [wanted] * 3


def test_a_module_reads_the_table_that_it_is_given_later(job):
    far = Embedding(store(job, torch.zeros(ROWS, WIDTH)))
    far.table = store(job, torch.ones(2 * ROWS, WIDTH), "other")
    assert far(torch.tensor([1, ROWS])).all()
