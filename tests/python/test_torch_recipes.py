"""PyTorch's usual recipes do to a table what they do to weights, or raise before it changes."""

import copy
import io
import pickle

import pytest
import torch
from test_torch_passes import ROWS, WIDTH, checkpointed, job, plainly, reentrant, store  # noqa
from torch.distributed.fsdp.sharded_grad_scaler import ShardedGradScaler

import fairfetch.torch
from fairfetch.torch import Embedding, EmbeddingBag

IDS = torch.tensor([[1]])


@pytest.fixture(params=[Embedding, EmbeddingBag])
def model(request, job):  # noqa: F811
    far = request.param(store(job, torch.zeros(ROWS, WIDTH)), lr=1)
    return torch.nn.Sequential(torch.nn.Sequential(far))


def loss_of(model, call=plainly):
    return call(lambda x: (model(IDS) * x).sum(), torch.ones(WIDTH, requires_grad=True))


def steps_of(model):
    return -model[0][0].table[1][0]


def by_parameters(model, wanted):
    for each in model.parameters():
        each.requires_grad = wanted


@pytest.mark.parametrize(
    "switch",
    [
        torch.nn.Module.requires_grad_,
        lambda model, wanted: model[0].requires_grad_(wanted),
        lambda model, wanted: model[0][0].requires_grad_(wanted),
        by_parameters,
    ],
)
@pytest.mark.parametrize("call", [plainly, checkpointed, reentrant])
def test_a_table_freezes_and_thaws_with_its_model(model, switch, call):
    for wanted, steps in (False, 0), (True, 1), (False, 1):
        switch(model, wanted)
        loss_of(model, call).backward()
        assert steps_of(model) == steps


def test_a_table_frozen_between_forward_and_backward_takes_no_step(model):
    loss = loss_of(model)
    model.requires_grad_(False)
    loss.backward()
    assert steps_of(model) == 0


def saved_and_loaded(model):
    torch.save(model, file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()), weights_only=False)


def reloaded(model):
    model.load_state_dict(model.state_dict(), assign=True)
    return model.double().float()


@pytest.mark.parametrize(
    "copied", [copy.deepcopy, saved_and_loaded, reloaded, lambda x: pickle.loads(pickle.dumps(x))]
)
def test_a_copy_of_a_frozen_model_is_frozen(model, copied):
    twin = copied(model.requires_grad_(False))
    loss_of(twin).backward()
    assert steps_of(twin) == 0
    loss_of(twin.requires_grad_()).backward()
    assert steps_of(twin) == 1


@pytest.mark.parametrize("learns", [False, True])
@pytest.mark.parametrize("lr", [None, 1])
def test_a_model_that_release_0_2_saved_is_loaded(model, learns, lr):
    old = model[0][0]
    state = vars(old) | {"_parameters": {}, "_learns": learns, "lr": lr}
    state["_given"] = pickle.loads(b"cfairfetch._given_copies\nGivenCopies\n)R.")
    model[0][0] = type(old).__new__(type(old))
    model[0][0].__setstate__(state)
    loss_of(model).backward()
    assert steps_of(model) == (learns and lr == 1)
    model[0][0].lr = 10
    loss_of(model).backward()
    assert (steps_of(model) >= 10) == learns


@pytest.mark.parametrize("call", [plainly, checkpointed, reentrant])
def test_a_scaled_loss_is_refused(model, call):
    with pytest.raises(RuntimeError, match="GradScaler"):
        torch.amp.GradScaler("cpu").scale(loss_of(model, call)).backward()
    torch.amp.GradScaler("cpu", enabled=False).scale(loss_of(model, call)).backward()
    assert steps_of(model) == 1


def test_though_a_subclass_scales_it(model):
    class Later(torch.amp.GradScaler):
        def scale(self, outputs):
            return outputs * self.get_scale()

    for scaler in ShardedGradScaler("cpu"), Later("cpu"):
        with pytest.raises(RuntimeError, match="GradScaler"):
            scaler.scale(loss_of(model)).backward()


@pytest.mark.parametrize("call", [plainly, checkpointed, reentrant])
def test_though_another_lookup_comes_between(model, call):
    (scaled,) = torch.amp.GradScaler("cpu").scale([loss_of(model, call)])
    model(IDS)
    with pytest.raises(RuntimeError, match="GradScaler"):
        scaled.backward()


def test_though_its_pass_is_split(model):
    rows = model(IDS)
    cut = rows.detach().requires_grad_()
    torch.amp.GradScaler("cpu").scale(cut.sum()).backward()
    with pytest.raises(RuntimeError, match="GradScaler"):
        rows.backward(cut.grad)


def test_a_scaler_may_train_beside_a_frozen_table(model):
    head, scaler = torch.nn.Linear(WIDTH, 1), torch.amp.GradScaler("cpu")
    optimizer, before = torch.optim.SGD([*model.parameters(), head.bias], 1), head.bias.item()
    scaler.scale(head(model.requires_grad_(False)(IDS)).sum()).backward()
    scaler.step(optimizer)
    assert head.bias.item() == pytest.approx(before - 1) and steps_of(model) == 0


def test_autocast_and_an_optimizer_leave_the_step_as_it_is(model):
    whole = torch.nn.Sequential(model, torch.nn.Linear(WIDTH, 1))
    torch.nn.init.ones_(whole[1].weight)
    with torch.autocast("cpu"):
        loss = whole(IDS).sum()
    loss.backward()
    assert torch.nn.utils.clip_grad_norm_(whole[1].parameters(), 0.1, "inf") == 1
    torch.optim.AdamW(whole.parameters()).step()
    assert steps_of(model) == 1


@pytest.mark.parametrize("factor", [torch.inf, torch.nan])
def test_a_gradient_that_is_not_finite_changes_no_table(model, job, factor):  # noqa: F811
    other = Embedding(store(job, torch.zeros(ROWS, WIDTH), "other"), lr=1)
    with pytest.raises(RuntimeError, match="isn't finite"):
        (loss_of(model) * factor + loss_of(other)).backward()
    assert steps_of(model) == 0 and not other.table[:].any()
    (loss_of(model) * 3e38).backward()
    assert steps_of(model) == pytest.approx(3e38)


def test_a_pass_that_reaches_rows_which_span_blocks_changes_no_table(model, job):  # noqa: F811
    sums = store(job, torch.zeros(ROWS, 1), "sums")
    wide = Embedding(store(job, torch.zeros(ROWS, 2000), "wide"), lr=1, adagrad=sums)
    with pytest.raises(ValueError, match="torn_rows"):
        (wide(IDS).sum() + loss_of(model)).backward()
    assert steps_of(model) == 0 and not sums[:].any()


def test_an_optimizer_does_not_leave_a_table_untrained(model):
    model[0][0].lr = None
    with pytest.raises(RuntimeError, match="nothing trains"):
        loss_of(model).backward()
    with pytest.raises(RuntimeError, match="nothing trains"):
        loss_of(model.eval()).backward()
    loss_of(model.requires_grad_(False)).backward()


def test_a_table_that_cannot_learn_needs_no_freezing(job):  # noqa: F811
    sealed = store(job, torch.zeros(ROWS, WIDTH), "sealed", writable=False)
    for table in sealed, store(job, torch.zeros(ROWS, WIDTH, dtype=torch.int32)):
        far = Embedding(table)
        loss_of(far).backward()
        assert not list(far.parameters())
        far.lr = 1
        with pytest.raises(ValueError, match="is sealed|can't learn"):
            far(IDS)
    far = Embedding(sealed)
    far.table = store(job, torch.zeros(ROWS, WIDTH))
    with pytest.raises(RuntimeError, match="nothing trains"):
        loss_of(far).backward()


def test_a_gradient_that_is_only_asked_for_takes_no_step(model):
    rows, other = model(IDS), torch.ones(1, requires_grad=True)
    loss = (rows * other).sum()
    torch.autograd.grad(loss, [rows, other], retain_graph=True)
    loss.backward(inputs=[other], retain_graph=True)
    with pytest.raises(RuntimeError, match="can't give a table's gradient"):
        torch.autograd.grad(loss, list(model.parameters()), retain_graph=True)
    assert steps_of(model) == 0
    loss.backward(inputs=list(model.parameters()))
    assert steps_of(model) == 1


@pytest.mark.parametrize("conversion", ["double()", "half()", "to('cpu', torch.bfloat16)"])
def test_a_conversion_that_a_table_cannot_follow_is_refused_until_it_is_undone(model, conversion):
    eval(f"model.{conversion}.cpu()")
    for each in model, copy.deepcopy(model):
        with pytest.raises(RuntimeError, match="was converted to"):
            each(IDS)
    model[0][0].float()
    loss_of(model).backward()
    assert steps_of(model) == 1


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="a table keeps its dtype")
def test_a_collection_of_two_dtypes_can_be_converted_to_the_narrower(job):  # noqa: F811
    rows = torch.ones(ROWS, WIDTH)
    bags = fairfetch.torch.EmbeddingBagCollection([store(job, rows.half(), "a"), store(job, rows)])
    assert [each.dtype for each in bags.half()([IDS, IDS])] == [torch.float16] * 2


def test_a_collection_of_two_dtypes_can_be_converted_to_their_common_one(job):  # noqa: F811
    rows = torch.ones(ROWS, WIDTH)
    bags = fairfetch.torch.EmbeddingBagCollection([store(job, rows.half(), "a"), store(job, rows)])
    assert [each.dtype for each in bags.half().float()([IDS, IDS])] == [torch.float32] * 2
