"""A table learns whenever PyTorch's weights would, or else something raises."""

import contextlib
import copy
import copyreg
import gc
import io
import pickle
import weakref

import numpy as np
import pytest
import torch
from test_torch_optimizers import job, names, store  # noqa: F401
from torch.utils.flop_counter import FlopCounterMode

import fairfetch.torch as far
from fairfetch._torch import pooling as _pooling

IDS = torch.tensor([[1]])
ONES = torch.ones(4, 2)


def sealed(job):  # noqa: F811
    return job.store(next(names), ONES)


def learnt(module):
    return [bool(table[1][0] != 1) for table in module.tables]


def test_an_optimizer_trains_a_table_in_evaluation_mode(job):  # noqa: F811
    optimizer = far.SGD(module := far.Embedding(store(job, ONES)).eval(), 1)
    module(IDS).sum().backward()
    optimizer.step()
    assert learnt(module) == [True]


def test_a_pass_in_evaluation_mode_takes_no_step_by_an_lr(job):  # noqa: F811
    modules = [far.Embedding(store(job, ONES), lr=1) for _ in range(3)]
    scale = torch.ones(1, requires_grad=True)
    modules[1].eval()
    loss = sum(each(IDS).sum() for each in modules)
    with pytest.raises(RuntimeError, match=r"call train\(\) for that, or freeze it"):
        loss.backward()
    torch.autograd.grad((modules[1](IDS) * scale).sum(), scale)
    (modules[1].requires_grad_(False)(IDS) * scale).sum().backward()
    assert [*map(learnt, modules)] == [[False]] * 3
    modules[1].requires_grad_().train()(IDS).sum().backward()
    assert [*map(learnt, modules)] == [[False], [True], [False]]


def test_an_optimizer_refuses_a_sealed_table_until_its_module_is_frozen(job):  # noqa: F811
    model = torch.nn.ModuleList(map(far.Embedding, [store(job, ONES), sealed(job)]))
    model.append(far.Embedding(job.store(next(names), ONES.int())))  # No integer can learn.
    with pytest.raises(ValueError, match="is sealed"):
        far.SGD(model)
    model[1].requires_grad_(False)
    far.SGD(copy.deepcopy(model))


def test_a_collection_is_trained_only_if_it_names_its_sealed_tables(job):  # noqa: F811
    read_only = np.broadcast_to(np.ones(2, "f4"), (4, 2))
    tables = [store(job, ONES), sealed(job), read_only, store(job, ONES)]
    for frozen in [], [1], [2]:
        with pytest.raises(ValueError, match="is sealed"):
            far.SGD(far.EmbeddingBagCollection(tables, frozen=frozen))
        with pytest.raises(ValueError, match="is sealed"):
            far.EmbeddingBagCollection(tables, lr=1, frozen=frozen)
    bags = far.EmbeddingBagCollection(tables, lr=1, frozen=[1, 2, -1])
    pickle.loads(pickle.dumps(bags))([IDS] * 4, concatenate=True).sum().backward()
    assert learnt(bags) == [True, False, False, False]
    bags.frozen = [1, 2]
    bags([IDS] * 4, concatenate=True).sum().backward()
    assert learnt(bags) == [True, False, False, True]
    for frozen in [4], [True]:
        with pytest.raises(ValueError, match="places among the 4 tables"):
            bags.frozen = frozen


@pytest.mark.parametrize("statement", ["bags.tables = [table, other]", "bags.frozen = []"])
def test_a_step_refuses_a_table_that_has_since_become_unable_to_learn(job, statement):  # noqa: F811
    table, other = store(job, ONES), sealed(job)
    first, frozen = (other, [1]) if "frozen" in statement else (store(job, ONES), [])
    optimizer = far.SGD(bags := far.EmbeddingBagCollection([table, first], frozen=frozen), 1)
    exec(statement)
    bags([IDS] * 2, concatenate=True).sum().backward()
    with pytest.raises(ValueError, match="is sealed"):
        optimizer.step()
    assert learnt(bags) == [False, False]


def test_a_collection_serves_the_tables_that_it_is_given_later(job):  # noqa: F811
    bags, new = far.EmbeddingBagCollection([sealed(job)]), store(job, 2 * ONES)
    with pytest.raises(TypeError):
        bags.tables[0] = new
    for wrong in [new, new], [store(job, ONES.double())], [store(job, ONES.T)]:
        with pytest.raises(ValueError, match="in place of|are not like"):
            bags.tables = wrong
    assert bags([IDS])[0].tolist() == [[1, 1]]
    bags.tables = [new]
    assert bags([IDS])[0].tolist() == [[2, 2]]


def test_the_number_of_embeddings_follows_appends(job):  # noqa: F811
    module = far.EmbeddingBag(store(job, ONES))
    job.table(module.table.region.name).append(ONES)
    assert module.num_embeddings == 8


@pytest.mark.parametrize(
    "make, message",
    [
        (lambda table: far.EmbeddingBagCollection({"items": table}), r"give their values\(\)"),
        (lambda table: far.Embedding("items"), r"not str: .* job.table\(name\)"),
    ],
)
def test_what_is_no_table_is_refused_with_the_remedy(job, make, message):  # noqa: F811
    with pytest.raises(TypeError, match=message):
        make(sealed(job))


LOOPS = [
    "torch.nn.init.constant_(p, 0.5)",
    "torch.nn.init.xavier_uniform_(p) if p.dim() > 1 else None",
    "p.data.normal_()",
    "p.detach()[0] = 0",
    "p.data = torch.ones_like(p)",
    "p.data.copy_(other.data)",
    "p.data.lerp_(other, 0.5)",
    "torch._foreach_mul_([p.data], 0.5)",
    "torch.ops.aten.mul_(p.data, 0.5)",
    "p.data -= 0.1 * p.grad",
    "p.square().sum()",
    "torch.norm(p)",
    "(p - other.detach().clone()).abs()",
    "p.detach().cpu().numpy()",
    "torch.nn.utils.parameters_to_vector([p])",
    "torch.optim.swa_utils.get_ema_multi_avg_fn()([p.detach()], [other.detach()], None)",
    "torch.compile(lambda: p.square().sum(), backend='aot_eager')()",
]


@pytest.mark.parametrize("statement", LOOPS)
@pytest.mark.parametrize("copied", [copy.deepcopy, lambda x: pickle.loads(pickle.dumps(x))])
def test_a_loop_over_the_parameters_cannot_pass_a_table_by(job, statement, copied):  # noqa: F811
    module = copied(far.Embedding(store(job, ONES))).double().float()
    optimizer = far.SGD(module)
    module(IDS).sum().backward()
    for (p,), (other,) in [(module.parameters(), copied(module).parameters())]:
        with pytest.raises(RuntimeError, match="`table_switch`"):
            exec(statement, {"torch": torch, "p": p, "other": other})
    optimizer.step()
    assert learnt(module) == [True]


@pytest.mark.parametrize("copies", [
    lambda module: pickle.loads(pickle.dumps(dict(module.named_parameters()))),
    lambda module: torch.func.stack_module_state([module, module])[0],
])
def test_a_pickled_or_stacked_switch_has_no_value_either(job, copies):  # noqa: F811
    found = copies(torch.nn.Sequential(far.Embedding(store(job, ONES)), torch.nn.PReLU()))
    assert found["1.weight"].mean() == 0.25 and found["0.table_switch"].requires_grad
    with pytest.raises(RuntimeError, match="would miss the table"):
        found["0.table_switch"].mean()


def test_only_modules_of_the_same_table_can_share_a_switch(job):  # noqa: F811
    module, other = (far.Embedding(store(job, ONES)) for _ in range(2))
    with pytest.raises(RuntimeError, match="would not tie the tables"):
        other.table_switch = module.table_switch
    other.table = module.table
    other.table_switch = module.table_switch
    optimizer = far.SGD(torch.nn.ModuleList([module, other]), 1)
    (module(IDS) + other(IDS)).sum().backward()
    optimizer.step()
    assert module.table[1].tolist() == [-1, -1]


@pytest.mark.filterwarnings("ignore:To copy construct")
@pytest.mark.parametrize("expression", [
    "torch.tensor(p)", "torch.tensor(p.data)", "torch.tensor(p.detach().clone())",
    "torch.as_tensor(p, dtype=torch.float64)", "torch.asarray(p, copy=True)",
    "torch.ones(1).new_tensor(p)", "torch.Tensor(p)", "torch.tensor([p])",
])
@pytest.mark.parametrize("copied", [
    lambda module: module, lambda module: module.double().float(), copy.deepcopy,
    lambda module: pickle.loads(pickle.dumps(module)),
])
def test_a_new_tensor_made_of_a_switch_has_the_table_or_raises(
    job, copied, expression  # noqa: F811
):
    (p,) = copied(far.Embedding(store(job, ONES))).parameters()
    with contextlib.suppress(RuntimeError):
        assert eval(expression, {"torch": torch, "p": p}).sum() == ONES.sum()


def test_copies_of_the_parameters_are_refused_as_a_checkpoint(job):  # noqa: F811
    module = far.Embedding(store(job, ONES))
    kept = {name: each.detach().clone() for name, each in module.named_parameters()}
    with pytest.raises(RuntimeError, match="`table_switch` has none of weight"):
        module.load_state_dict(kept, strict=False)


@pytest.mark.parametrize("statement", [
    pytest.param(
        "[init.zeros_(p) for name, p in module.named_parameters() if 'weight' in name]",
        marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no name has that word"),
    ),
    "module.apply(lambda each: hasattr(each, 'weight') and init.zeros_(each.weight))",
    "module.apply(lambda each: hasattr(each, 'weight') and each.weight.data.zero_())",
    "module.apply(lambda each: hasattr(each, 'weight') and setattr(each.weight, 'data', 0))",
    "module.apply(lambda each: hasattr(each, 'reset_parameters') and each.reset_parameters())",
])
def test_a_loop_that_picks_weights_by_name_reaches_a_table_or_raises(job, statement):  # noqa: F811
    module = far.Embedding(store(job, ONES))
    with contextlib.suppress(RuntimeError):
        exec(statement, {"init": torch.nn.init, "module": module})
        assert not module.table[:].any()


def test_freezing_leaves_a_module_out_of_a_librarys_resetting(job):  # noqa: F811
    module = far.Embedding(store(job, ONES)).requires_grad_(False)
    assert not hasattr(module, "reset_parameters") and not hasattr(module, "weight")
    with pytest.raises(RuntimeError, match="freeze it meanwhile"):
        module.requires_grad_().reset_parameters()


def test_a_loop_by_class_misses_pytorchs_other_embeddings_too(job):  # noqa: F811
    own = torch.nn.EmbeddingBag(4, 2), torch.ao.nn.quantized.Embedding(4, 2)
    for module in *own, far.Embedding(store(job, ONES)):
        assert not isinstance(module, torch.nn.Embedding)


def test_a_step_in_backward_comes_before_clipping_in_pytorch_too(job):  # noqa: F811
    near, ours = torch.nn.Embedding.from_pretrained(ONES.clone(), False), store(job, ONES)
    optimizer = torch.optim.SGD(near.parameters(), lr=1)
    near.weight.register_post_accumulate_grad_hook(lambda _: optimizer.step())
    for module in near, far.Embedding(ours, lr=1):
        (9 * module(IDS)).sum().backward()
        with contextlib.nullcontext() if module is near else pytest.raises(RuntimeError):
            torch.nn.utils.clip_grad_norm_(module.parameters(), 1)
    assert np.array_equal(ours[:], near.weight.detach()) and ours[1][0] == -8


class Constant(torch.nn.Module):
    def __init__(self, rows):
        super().__init__()
        self.register_buffer("rows", rows)

    def forward(self, ids):
        return self.rows[ids]


def test_a_sealed_table_is_no_parameter_to_a_functional_call_as_a_buffer_is_none(job):  # noqa: F811
    for make in Constant, lambda rows: far.Embedding(job.store(next(names), rows)):
        own, other = make(ONES), make(2 * ONES)
        assert (torch.func.functional_call(own, dict(other.named_parameters()), IDS) == 1).all()
    writable = far.Embedding(store(job, 2 * ONES))
    with pytest.raises(RuntimeError, match="whatever parameters it is given"):
        torch.func.functional_call(own, dict(writable.named_parameters()), IDS)


def test_a_loop_that_needs_no_values_takes_the_switch_as_any_parameter(job):  # noqa: F811
    (p,) = far.Embedding(store(job, ONES)).parameters()
    assert isinstance(p, torch.nn.Parameter) and p.is_leaf and p in {p} and p.numel() == len(p) == 1
    assert torch.ones(1).double().to(p).type_as(p).item() == p.new_ones(1).item() == 1
    assert (p.device.type, p.type(), f"{p}") == ("cpu", "torch.FloatTensor", repr(p))


@pytest.mark.parametrize(
    "mode", [lambda: torch.device("cpu"), lambda: FlopCounterMode(display=False)]
)
def test_a_mode_changes_nothing_in_what_is_refused(job, mode):  # noqa: F811
    with mode():
        module = far.Embedding(store(job, ONES), lr=1).double().float()
        for _ in range(2):
            module(IDS).sum().backward()
        torch.optim.swa_utils.AveragedModel(module).update_parameters(module)
        with pytest.raises(RuntimeError, match="would miss the table"):
            torch.nn.init.normal_(module.table_switch)
        with pytest.raises(RuntimeError, match="took its step in backward"):
            torch.nn.utils.clip_grad_norm_(module.parameters(), 1)
    assert module.table[1][0] == -1


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="no tensor gives an array there")
def test_a_frozen_table_can_be_looked_up_under_func_grad(job):  # noqa: F811
    module = far.Embedding(sealed(job))
    assert torch.func.grad(lambda x: (module(IDS) * x).sum())(torch.ones(())) == 2


class Descent(torch.optim.Optimizer):
    def step(self):
        for each in self.param_groups[0]["params"]:
            if each.grad is not None:
                each.data -= each.grad


@pytest.mark.parametrize(
    "statement",
    [
        "torch.nn.utils.clip_grad_norm_(given, 1)",
        "torch.nn.utils.clip_grad_norm_(given, 1, foreach=True)",
        "torch.nn.utils.clip_grad_value_(given, 1)",
        "torch.nn.utils.clip_grad_value_(given, 1, foreach=True)",
        "far.clip_grad_norm_(given, 1)",
        "given[0].grad /= 2",
        "given[0].grad = given[0].grad / 2",
        "given[0].grad.data.clamp_(0, 1)",
        "given[0].grad.detach().norm()",
    ],
)
@pytest.mark.parametrize("by_groups", [False, True])
def test_a_gradient_that_an_lr_has_spent_cannot_be_clipped(job, statement, by_groups):  # noqa: F811
    model = torch.nn.Sequential(far.Embedding(store(job, ONES), lr=1), torch.nn.Linear(2, 1))
    optimizer = Descent(model.parameters(), {})
    given = optimizer.param_groups[0]["params"] if by_groups else list(model.parameters())
    for step in range(3):
        optimizer.zero_grad(set_to_none=step == 1)
        model(IDS).sum().backward()
        with pytest.raises(RuntimeError, match="took its step in backward"):
            exec(statement, globals() | {"given": given})
        assert given[0].grad.isfinite().all()
        torch.nn.utils.clip_grad_norm_(model[1].parameters(), 1)
        optimizer.step()


class OfRelease040(pickle.Pickler):
    """Its switch had one axis, and its collections named no frozen tables."""

    def reducer_override(self, value):
        if isinstance(value, _pooling.Pooler):
            return _pooling.Pooler, (value.tables, value._sealed)
        if isinstance(value, torch.nn.Parameter) and value.shape == (1, 1):
            return torch.nn.Parameter, (torch.zeros(1),)
        if isinstance(value, torch.optim.Adam):
            return copyreg.__newobj__, (type(value),), value.__getstate__() | value.former
        return NotImplemented


@pytest.mark.filterwarnings("ignore:To copy construct")
@pytest.mark.parametrize("order", [1, -1])
def test_training_that_release_0_4_pickled_goes_on(job, order):  # noqa: F811
    bags = far.EmbeddingBagCollection([store(job, ONES), sealed(job)], frozen=[1])
    model = torch.nn.ModuleList([bags, far.Embedding(store(job, ONES), lr=1), torch.nn.PReLU()])
    dense = torch.optim.Adam(given := list(model[1:].parameters()))
    moments = {"step": torch.tensor(1.0), "exp_avg": torch.zeros(1), "exp_avg_sq": torch.zeros(1)}
    groups = [dense.param_groups[0] | {"params": given}]
    dense.former = {"state": dense.state, "param_groups": groups}
    dense.state[given[0]] = moments
    OfRelease040(file := io.BytesIO()).dump([model, far.SGD(bags, 1), dense][::order])
    model, *optimizers = pickle.loads(file.getvalue())[::order]
    for _ in range(2):
        model[2](model[0]([IDS] * 2, concatenate=True).sum() + model[1](IDS).sum()).backward()
        for each in optimizers:
            each.step()
            each.zero_grad()
    assert learnt(model[0]) + learnt(model[1]) == [True, False, True]
    with pytest.raises(RuntimeError, match="`table_switch`"):
        torch.nn.init.xavier_uniform_(model[1].table_switch)
    with pytest.raises(RuntimeError, match="`table_switch`"):
        torch.tensor(model[1].table_switch)


@pytest.mark.parametrize("kind", [far.Embedding, far.EmbeddingBag])
def test_a_lookup_is_freed_by_the_pass_that_does_not_retain_it(job, kind):  # noqa: F811
    module = kind(store(job, ONES), lr=1)
    loss = module(IDS).sum()
    (lookup,) = (weakref.ref(x) for x in gc.get_objects() if type(x) is _pooling._Lookup
                 and x.pooler is module._pooler)
    loss.backward(retain_graph=True)
    loss.backward()
    assert lookup() is None
    with pytest.raises(RuntimeError, match="backward through the graph a second time"):
        loss.backward()
    assert module.table[1][0] == -1
