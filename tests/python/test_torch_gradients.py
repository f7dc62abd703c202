"""The `grad` of a module's switch is its table's gradient, to all of PyTorch."""

import copy
import gc
import pickle
import weakref

import pytest
import torch
from test_torch_optimizers import Pair, job, store  # noqa: F401
from torch.distributed.checkpoint.state_dict import get_optimizer_state_dict

import fairfetch.torch as far
from fairfetch._torch.piles import Pile

IDS = torch.tensor([1])


@pytest.fixture
def pair(job):  # noqa: F811
    pair = Pair(job, far.SGD, (40, 4))
    pair.near.sparse = False
    return pair


def run(source, module):
    (parameter,) = module.parameters()
    exec(source, names := {**globals(), "module": module, "p": parameter, "g": parameter.grad})
    return names.get("result")


@pytest.mark.parametrize("mode", [torch.enable_grad, torch.inference_mode])
@pytest.mark.parametrize(
    "statement",
    [
        "p.grad /= 4",
        "p.grad = 3 * g - g.clone()",
        "p.grad = torch.zeros_like(p)",
        "p.grad = copy.deepcopy(g); g.zero_()",
        "p.grad.data = g.data.clamp(-0.5, 1)",
        "torch.nan_to_num(g.mul_(3e38), posinf=1, neginf=-1, out=g).clamp_(-1, 1)",
        "g.data.mul_(torch.tensor(0.5))",
        "g.view(-1).sign_(); g.add_(g, alpha=2)",
        "kept = g.clone(); g.fill_(0); g.copy_(-kept)",
        "module.double().float().share_memory()",
        "torch.nn.utils.clip_grad_value_(p, 0.5, foreach=True)",
        "result = torch.nn.utils.clip_grad_norm_(p, 1, foreach=True)",
        "result = [g.norm(), g.data.norm(1), (g**2).sum(), g.abs().max(), g.abs().mean()]",
        "result = [g.isfinite().all(), (g / 0).isfinite().all(), (g * 3e38).isinf().any()]",
    ],
)
def test_it_is_changed_and_measured_as_a_parameters_is(pair, statement, mode):
    pair.backward(9)
    with torch.enable_grad() if "module" in statement else mode():
        results = [run(statement, module) for module, _ in pair]
    torch.testing.assert_close(*results)
    pair.step()
    pair.check()


@pytest.mark.parametrize(
    "statement",
    ["g += 1", "g += p", "g.clamp_(1, 2)", "g.normal_()", "g.item()", "g.data = p", "g[0] = 1"]
    + ["g.norm(dim=-1, keepdim=True)", "torch.linalg.vector_norm(g, 2, 0)"]
    + ["torch.linalg.norm(g, 2)", "torch.linalg.norm(g, ord=1)"],
)
def test_a_gradient_refuses_what_it_cannot_do_as_a_parameters_would(pair, statement):
    pair.backward(9)
    with pytest.raises(RuntimeError, match="gradient of `table_switch`|`table_switch` stands for"):
        run(statement, pair.far)
    pair.step()
    pair.check()


def test_hooks_change_it_and_step_by_it(pair):
    for module, own in pair:
        (parameter,) = module.parameters()
        parameter.register_hook(lambda gradient: gradient.clamp(-1, 1))
        parameter.register_post_accumulate_grad_hook(lambda _, x=own: x.step() or x.zero_grad())
    with torch.autograd.detect_anomaly():
        for _ in range(3):
            pair.backward()
            pair.check()


@pytest.mark.parametrize(
    "change", [lambda g: g + torch.randn(1), lambda g: torch.add(g, 1), lambda g: g.sub_(g.mean())]
)
@pytest.mark.parametrize("is_late", [False, True])
def test_a_hook_cannot_add_to_every_row(pair, change, is_late):
    if is_late:
        pair.far.table_switch.register_post_accumulate_grad_hook(
            lambda switch: setattr(switch, "grad", change(switch.grad))
        )
    else:
        pair.far.table_switch.register_hook(change)
    with pytest.raises(RuntimeError, match="gradient of `table_switch`"):
        pair.far(IDS).sum().backward()


@pytest.mark.parametrize("lr", [None, 1])
@pytest.mark.parametrize("hooked", [0, 1])
def test_a_hook_cannot_clip_a_part_of_a_rows_gradient(job, lr, hooked):  # noqa: F811
    table = store(job, torch.zeros(4, 2))
    model = torch.nn.ModuleList(far.Embedding(table, lr=lr) for _ in range(2))
    optimizers = [] if lr else [far.SGD(model, 1)]
    model[hooked].table_switch.register_hook(lambda gradient: gradient.clamp(-1, 1))
    with pytest.raises(RuntimeError, match="several modules"):
        sum(5 * each(IDS).sum() for each in model).backward()
    model.zero_grad()
    for each in model:  # In a pass of its own, each has the whole.
        (5 * each(IDS).sum()).backward()
    for each in optimizers:
        each.step()
    assert table[1].tolist() == [-6, -6]


def test_a_pass_for_other_inputs_adds_nothing(pair):
    for module, _ in pair:
        rows = module(IDS)
        rows.sum().backward(inputs=[rows._base if module is pair.far else rows])
    pair.backward()
    pair.step()
    pair.check()


def test_it_flows_back_through_copies_of_the_parameters(pair):
    for module, _ in pair:
        copies = {name: each.clone() for name, each in module.named_parameters()}
        torch.func.functional_call(module, copies, IDS).sum().backward()
    pair.step()
    pair.check()


def test_a_refused_penalty_does_not_bring_back_what_was_cleared(pair):
    dense = torch.optim.Adam(pair.far.parameters())
    for _ in range(3):
        for module, _ in pair:
            module.zero_grad()
        with pytest.raises(RuntimeError, match="would miss the table"):
            (pair.far.table_switch - 1).square().sum().backward()
        pair.backward()
        dense.step()
        pair.step()
        pair.check()


def test_a_step_by_a_zeroed_gradient_counts(job):  # noqa: F811
    pair = Pair(job, far.Adam)
    pair.train(1)
    for module, _ in pair:
        module.zero_grad(set_to_none=False)
    pair.step()
    pair.train(1)


def test_another_optimizer_keeps_the_names_and_places_of_its_parameters(pair):
    model = torch.nn.Sequential(pair.far, torch.nn.Linear(4, 1))
    copies = copy.deepcopy((model, pair.optimizer, torch.optim.Adam(model.parameters())))
    model, ours, dense = pickle.loads(pickle.dumps(copies))
    model(IDS).sum().backward()
    dense.step()
    dense.zero_grad()
    assert model[0].table_switch.grad.norm() > 0 and list(dense.state_dict()["state"]) == [1, 2]
    (group,) = get_optimizer_state_dict(model, dense)["param_groups"]
    assert group["params"] == ["0.table_switch", "1.weight", "1.bias"]


def test_optimizers_that_release_0_3_0_pickled_are_loaded(pair):
    pair.optimizer = None
    gc.collect()
    dense, pile = torch.optim.Adam(pair.far.parameters()), Pile.__new__(Pile)
    pile.module, pile.gauge = pair.far, torch.nn.Parameter(torch.zeros(1))
    state = {"defaults": {"lr": 0.1}, "state": {}, "_piles": {pile.gauge: pile}, "_states": {}}
    pair.optimizer = far.SGD.__new__(far.SGD)
    pair.optimizer.__setstate__(state | {"param_groups": [{"params": [pile.gauge], "lr": 0.1}]})
    pair.train()
    dense.step()


def test_modules_of_one_table_are_clipped_by_their_sum_or_not_at_all(job):  # noqa: F811
    table = store(job, torch.zeros(9, 1))
    model = torch.nn.ModuleList(far.Embedding(table) for _ in range(2))
    optimizer = far.SGD(model, 1)
    sum(each(IDS) for each in model).sum().backward()
    for clip in torch.nn.utils.clip_grad_norm_, torch.nn.utils.clip_grad_value_:
        with pytest.raises(RuntimeError, match="several modules"):
            clip(model.parameters(), 0.5)
    assert far.clip_grad_norm_(model, 0.5) == 2
    optimizer.step()
    assert table[1] == pytest.approx(-0.5)


def test_a_module_with_a_rate_says_that_clipping_comes_too_late(job):  # noqa: F811
    module = far.Embedding(store(job, torch.zeros(9, 1)), lr=1)
    module.table_switch.register_hook(lambda gradient: gradient / 2)
    for statement in "p.grad /= 2", "torch.nn.utils.clip_grad_norm_(p, 1)", "g.data.clamp_(0, 1)":
        module(IDS).sum().backward()
        with pytest.raises(RuntimeError, match="took its step in backward"):
            run(statement, module)
    assert module.table[1] == -1.5 and copy.deepcopy(module.table_switch.grad).isfinite()


def test_it_does_not_keep_its_table(job):  # noqa: F811
    module = far.Embedding(store(job, torch.zeros(9, 1)))
    optimizer, region = far.SGD(module), weakref.ref(module.table.region)
    module(IDS).sum().backward()
    del module, optimizer
    gc.collect()
    assert region() is None


@pytest.mark.filterwarnings("ignore:Using backward")
def test_a_penalty_on_the_gradient_is_refused(job):  # noqa: F811
    pair = Pair(job, far.SGD)
    pair.far(torch.tensor([1])).square().sum().backward(create_graph=True)
    with pytest.raises(RuntimeError, match="can't be differentiated"):
        (2 * pair.far.table_switch.grad).norm()
    gradient = pair.far.table_switch.grad
    assert torch.linalg.norm(gradient.detach().flatten(), 2) == (-gradient.data).norm() > 0
    with pytest.raises(RuntimeError, match="can't be applied"):
        torch.linalg.norm([gradient.flatten(), gradient][1], 2)
    assert torch.nn.utils.clip_grad_norm_(pair.far.parameters(), 1) > 0
    pair.optimizer.zero_grad(set_to_none=False)
    pair.backward()
    assert pair.far.table_switch.grad.norm() > 0
