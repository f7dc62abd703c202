"""Our optimizers leave a table as PyTorch's leave a parameter."""

import copy
import io
import itertools
import multiprocessing
import pickle

import numpy as np
import pytest
import torch
from harness import FAIRFETCH, output

import fairfetch
import fairfetch.torch as far
from fairfetch.torch import as_array, as_tensor

ROWS, WIDTH = 3000, 24  # Three extents.
names = map("stepped{}".format, itertools.count())


class RowWiseAdagrad(torch.optim.Optimizer):
    """FBGEMM's rule."""

    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr})

    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for each in (each for each in group["params"] if each.grad is not None):
                gradient, state = each.grad.to_dense(), self.state[each]
                state["sum"] = state.get("sum", 0) + gradient.square().mean(1, keepdim=True)
                each -= group["lr"] * gradient / (state["sum"].sqrt() + 1e-10)


REFERENCES = {
    far.SGD: torch.optim.SGD,
    far.Adagrad: torch.optim.Adagrad,
    far.RowWiseAdagrad: RowWiseAdagrad,
    far.Adam: torch.optim.SparseAdam,
}
each_kind = pytest.mark.parametrize("kind", REFERENCES)
each_with_state = pytest.mark.parametrize("kind", list(REFERENCES)[1:])


@pytest.fixture(scope="module")
def job():
    torch.set_num_threads(1)
    with fairfetch.Job() as job:
        yield job


def store(job, weights, optimizer=None):
    return job.store(next(names), as_array(weights), writable=True, optimizer=optimizer)


class Pair:
    """One embedding and its optimizer, in PyTorch and in a table."""

    def __init__(self, job, kind, shape=(ROWS, WIDTH), dtype=torch.float32, made_for=None,
                 **options):
        torch.manual_seed(1)
        weights = torch.randn(shape).to(dtype)
        wide = weights.to(torch.promote_types(dtype, torch.float32), copy=True)
        self.near = torch.nn.Embedding.from_pretrained(wide, freeze=False, sparse=True)
        self.far = far.Embedding(store(job, weights, made_for))
        self.reference = REFERENCES[kind](list(self.near.parameters()), lr=0.1, **options)
        self.optimizer = kind([self.far], lr=0.1, **options)

    def __iter__(self):
        return iter([(self.near, self.reference), (self.far, self.optimizer)])

    def backward(self, count=500, scale=lambda loss: loss):
        """Its gradients are exact in every type, and so are their sums."""
        rows, width = self.near.weight.shape
        ids = torch.cat([torch.randint(rows, (count,)), torch.tensor([0, rows - 1])])
        slopes = torch.randint(-8, 9, (len(ids), width)) / 4
        for module, _ in self:
            scale((module(ids) * slopes).sum()).backward()

    def step(self):
        for _, optimizer in self:
            optimizer.step()

    def train(self, steps=3):
        for _ in range(steps):
            for _, optimizer in self:
                optimizer.zero_grad()
            self.backward()
            self.step()
            self.check()

    def check(self):
        rows = as_tensor(np.array(self.far.table))
        torch.testing.assert_close(rows, self.near.weight.detach().to(rows.dtype))
        self.near.weight.data.copy_(rows)  # As rounded.


@each_kind
@pytest.mark.parametrize("dtype", [torch.float32, torch.float16, torch.bfloat16, torch.float64])
def test_steps_equal_the_references(job, kind, dtype):
    Pair(job, kind, dtype=dtype).train()


@each_with_state
@pytest.mark.parametrize("shape", [(1, 1), (70000, 1), (999, 100), (200, 333), (100, 1024)])
def test_rows_of_any_width(job, kind, shape):
    Pair(job, kind, shape).train(2)


@pytest.mark.parametrize("kind", [far.Adagrad, far.Adam])
@pytest.mark.parametrize("shape", [(70, 1031), (1100, 2039)])
def test_a_large_prime_width_has_a_state_too(job, kind, shape):
    pair = Pair(job, kind, shape, torch.bfloat16)
    pair.train(2)
    saved, (theirs,) = pair.optimizer.state_dict(), pair.reference.state.values()
    wanted = torch.cat([theirs[key] for key in theirs if key != "step"], 1)
    torch.testing.assert_close(saved["state"][0]["tables"][0]["rows"], wanted)
    pair.far = far.Embedding(job.store(next(names), pair.far.table[:], writable=True))
    pair.optimizer = kind([pair.far], lr=0.1)
    pair.optimizer.load_state_dict(saved)
    pair.train(1)
    pair.far = far.Embedding(*job.snapshot({next(names): pair.far.table}, writable=True))
    pair.optimizer = kind([pair.far], lr=0.1)
    pair.train(1)


@pytest.mark.parametrize(
    "kind, options",
    [
        (far.Adagrad, {"lr_decay": 0.5, "initial_accumulator_value": 2, "eps": 0.1}),
        (far.Adam, {"betas": (0.5, 0.7), "eps": 0.1}),
    ],
)
def test_options(job, kind, options):
    Pair(job, kind, **options).train()


@each_kind
def test_passes_accumulate_until_they_are_cleared(job, kind):
    pair = Pair(job, kind)
    for clear in (
        lambda module, optimizer: optimizer.zero_grad(),
        lambda module, optimizer: module.zero_grad(),
        lambda module, optimizer: module.zero_grad(set_to_none=False),
        lambda module, optimizer: None,
    ):
        pair.backward()
        for module, optimizer in pair:
            clear(module, optimizer)
        for _ in range(7):
            pair.backward()
        pair.check()  # Nothing has changed yet.
        pair.step()
        pair.check()


def test_a_cleared_gradient_takes_no_step(job):
    pair = Pair(job, far.Adam)
    pair.backward()
    for module, _ in pair:
        module.zero_grad()
    pair.step()
    pair.check()
    pair.train()


def test_an_optimizer_of_all_parameters_may_finish_first(job):
    pair = Pair(job, far.Adagrad)
    dense = torch.optim.AdamW(pair.far.parameters())
    for _ in range(3):
        pair.backward()
        dense.step()
        dense.zero_grad()
        pair.step()
        pair.check()
        for _, optimizer in pair:
            optimizer.zero_grad()


def test_a_step_is_refused_if_only_a_dense_optimizer_cleared_the_gradient(job):
    pair = Pair(job, far.Adagrad)
    dense = torch.optim.AdamW(pair.far.parameters())
    pair.train(1)
    dense.zero_grad()
    pair.backward()
    with pytest.raises(RuntimeError, match="gradient of its last step"):
        pair.optimizer.step()
    pair.check()
    pair.train(1)


def test_a_refused_penalty_on_all_parameters_clears_nothing(job):
    pair = Pair(job, far.SGD)
    pair.backward()
    with pytest.raises(RuntimeError, match="would miss the table"):
        sum(each.square().sum() for each in pair.far.parameters()).backward()
    pair.step()
    pair.check()


@pytest.mark.parametrize("lr", [-1, float("nan"), 1e300])
def test_a_bad_rate_that_is_set_later_changes_nothing(job, lr):
    for table in store(job, torch.zeros(ROWS, 1)), np.zeros((ROWS, 1), np.float32):
        optimizer = far.SGD(module := far.Embedding(table))
        optimizer.param_groups[0]["lr"] = lr
        with pytest.raises(ValueError, match="lr must be"):
            take_steps(module, optimizer, 1)
        assert not np.any(table)


@pytest.mark.parametrize("name", ["weight_decay", "momentum", "maximize"])
def test_an_option_that_is_set_later_is_not_ignored(job, name):
    pair = Pair(job, far.SGD)
    pair.optimizer.param_groups[0][name] = 1
    pair.backward()
    with pytest.raises(ValueError, match=f"has no {name}"):
        pair.optimizer.step()
    pair.check()


@pytest.mark.parametrize(
    "statement", ["o.state.clear()", "o.state = {}", "o.state[p].clear()", "o.state.pop(p, None)"]
)
def test_a_reset_of_an_optimizers_state_is_refused(job, statement):
    pair = Pair(job, far.Adam)
    pair.train(1)
    with pytest.raises(RuntimeError, match="call load_state_dict"):
        exec(statement, {"o": pair.optimizer, "p": pair.far.table_switch})
    exec(statement, {"o": far.SGD(pair.far), "p": pair.far.table_switch})
    pair.train(1)


def test_freezing_a_table_that_another_module_trains_is_refused(job):
    table = store(job, torch.zeros(ROWS, 1))
    frozen, thawed = far.Embedding(table).requires_grad_(False), far.Embedding(table)
    with pytest.raises(RuntimeError, match="freeze both"):
        take_steps(thawed, far.SGD([frozen, thawed]), 1)
    take_steps(thawed, far.SGD(thawed, lr=1), 1)
    assert table[0] == -1


def test_a_scheduler_sets_the_rate(job):
    pair = Pair(job, far.Adam)
    schedulers = [torch.optim.lr_scheduler.OneCycleLR(each, 1, 10) for _, each in pair]
    for _ in range(4):
        pair.train(1)
        for each in schedulers:
            each.step()


@each_kind
def test_a_scaler_unscales_and_skips(job, kind):
    pair, scaler = Pair(job, kind), torch.amp.GradScaler("cpu")
    for overflows in False, True, False:
        pair.optimizer.zero_grad()
        pair.reference.zero_grad()
        scale = scaler.get_scale()
        pair.backward(scale=lambda loss: scaler.scale(loss * (1e38 if overflows else 1)))
        pair.backward(scale=scaler.scale)
        scaler.step(pair.optimizer)
        scaler.update()
        if not overflows:
            pair.near.weight.grad /= scale
            pair.reference.step()
        pair.check()
        assert scaler.get_scale() == scale / (2 if overflows else 1)


@pytest.mark.parametrize("order", [1, 2, float("inf")])
def test_clipping_counts_tables_and_parameters(job, order):
    torch.manual_seed(1)
    weights, head = torch.randn(50, WIDTH), torch.nn.Linear(WIDTH, 1)
    near = torch.nn.Sequential(torch.nn.Embedding.from_pretrained(weights.clone(), False), head)
    model = torch.nn.Sequential(far.Embedding(store(job, weights)), copy.deepcopy(head))
    optimizers = torch.optim.SGD(model.parameters(), 1), far.SGD(model, 1)
    ids, scaler = torch.randint(50, (99,)), torch.amp.GradScaler("cpu")
    near(ids).square().sum().backward()
    scaler.scale(model(ids).square().sum()).backward()
    for each in optimizers:
        scaler.unscale_(each)
    expected = torch.nn.utils.clip_grad_norm_(near.parameters(), 3, order)
    torch.testing.assert_close(far.clip_grad_norm_(model.parameters(), 3, order), expected)
    torch.optim.SGD(near.parameters(), 1).step()
    for each in optimizers:
        scaler.step(each)
    torch.testing.assert_close(model(torch.arange(50)), near(torch.arange(50)))


def test_many_tables_take_one_call_and_a_shared_one_takes_one_step(job, monkeypatch):
    tables = [store(job, torch.zeros(10, 1 + each)) for each in range(6)]
    modules = [far.Embedding(each) for each in tables + tables[-1:]]
    optimizer = far.Adagrad([{"params": modules[0], "lr": 2}, {"params": modules[1:]}], lr=1)
    sum(each(torch.tensor([3])).sum() for each in modules).backward()
    calls, call = [], fairfetch._core.abi.lib.ff_step_bags
    monkeypatch.setattr(
        fairfetch._core.abi.lib, "ff_step_bags",
        lambda *given: calls.append(given[-1]) or call(*given)
    )
    optimizer.step()
    assert calls == [6]
    assert [each[3].max() for each in tables] == [-2, -1, -1, -1, -1, -1]


@each_with_state
def test_another_node_goes_on_from_the_same_state(job, kind):
    pair = Pair(job, kind)
    pair.train(2)
    with fairfetch.Job(node=1) as other:
        pair.far = far.Embedding(other.table(pair.far.table.region.name))
        pair.optimizer = kind([pair.far], lr=0.1)
        pair.train(2)


@each_kind
def test_a_checkpoint_restores_the_state(job, kind):
    pair, file = Pair(job, kind), io.BytesIO()
    pair.train(2)
    torch.save([pair.far.state_dict(), pair.optimizer.state_dict()], file)
    pair.optimizer.step()
    file.seek(0)
    weights, state = torch.load(file)
    pair.far = far.Embedding(store(job, torch.zeros(ROWS, WIDTH)))
    pair.optimizer = kind([pair.far], lr=7)
    pair.far.load_state_dict(weights)
    pair.optimizer.load_state_dict(state)
    pair.train(2)


def pickled(both):
    return pickle.loads(pickle.dumps(both))


def saved_whole(both):
    torch.save(both, file := io.BytesIO())
    both[1].step()
    return torch.load(io.BytesIO(file.getvalue()), weights_only=False)


@pytest.mark.parametrize("copied", [copy.deepcopy, pickled, saved_whole])
def test_a_copy_goes_on_from_the_same_state(job, copied):
    pair = Pair(job, far.Adam)
    pair.train(2)
    pair.far, pair.optimizer = copied((pair.far, pair.optimizer))
    pair.train(2)


@each_with_state
def test_a_restored_snapshot_goes_on_from_the_same_state(job, kind):
    pair = Pair(job, kind)
    pair.train(2)
    (sealed,) = job.snapshot({next(names): pair.far.table})
    pair.optimizer.step()
    pair.far = far.Embedding(*job.snapshot({next(names): sealed}, writable=True))
    pair.optimizer = kind([pair.far], lr=0.1)
    pair.train(2)


def take_steps(module, optimizer, steps):
    for _ in range(steps):
        optimizer.zero_grad()
        module(torch.arange(0, ROWS, 7)).sum().backward()
        optimizer.step()


@pytest.mark.parametrize("kind", [far.Adagrad, far.RowWiseAdagrad])
def test_concurrent_steps_equal_serial_ones(job, kind):
    shared, alone = (far.Embedding(store(job, torch.zeros(ROWS, WIDTH))) for _ in range(2))
    arguments = shared, kind([shared], lr=1), 25
    fork = multiprocessing.get_context("fork")
    trainers = [fork.Process(target=take_steps, args=arguments) for _ in range(4)]
    for each in trainers:
        each.start()
    take_steps(alone, kind([alone], lr=1), 100)
    for each in trainers:
        each.join()
    np.testing.assert_array_equal(shared.table[:], alone.table[:])


def test_a_long_state_is_read_from_the_shards_of_its_rows(job):
    module = far.Embedding(job.empty(next(names), (100_000, 64), np.float32))
    optimizer = far.RowWiseAdagrad([module])
    module(torch.arange(0, 100_000, 100)).sum().backward()
    optimizer.step()
    (name,) = (each.name for each in job.entries(f".state/{module.table.region._id}."))
    state = job.open(name)
    state.hint(np.arange(state.blocks))
    assert all(state.read(block).any() for block in range(1, state.blocks))
    (saved,) = optimizer.state_dict()["state"][0]["tables"]
    assert saved["rows"].sum() == saved["rows"][::100].sum() == 1000


def test_the_state_goes_with_its_table(job):
    before = job.regions()
    pair = Pair(job, far.Adam)
    pair.train(1)
    state, table = sorted(set(job.regions()) - set(before))
    with pytest.raises(fairfetch.Error, match="read-only"):
        job.open(state.name).write(1, bytes(4096))
    job.delete(table.name)
    assert set(job.regions()) <= set(before)


def test_a_new_table_of_the_same_name_starts_afresh(job):
    for _ in range(2):
        table = job.store("again", np.zeros((ROWS, 2), np.float32), writable=True, replace=True)
        module = far.Embedding(table)
        take_steps(module, far.Adagrad([module], lr=1), 1)
        assert table[0].tolist() == [-1, -1]


def test_a_gradient_that_is_not_finite_changes_no_table(job):
    modules = [far.Embedding(store(job, torch.zeros(9, 70))) for _ in range(2)]
    optimizer = far.Adam(modules)
    slopes = torch.ones(2, 70)
    slopes[1, 69] = torch.inf
    sum((each(torch.tensor([1])) * own).sum() for each, own in zip(modules, slopes)).backward()
    with pytest.raises(RuntimeError, match="isn't finite"):
        optimizer.step()
    assert not any(np.any(each.table) for each in modules)


def test_mistakes_are_named(job):
    table = store(job, torch.zeros(9, 2))
    wide = job.store(next(names), np.zeros((3, 2000), np.float32), writable=True, torn_rows=True)
    sealed = job.store(next(names), np.zeros((3, 2), np.float32))
    module = far.Embedding(table)
    for error, words, modules, options in [
        (TypeError, "takes modules", module.parameters(), {}),
        (ValueError, "empty", [], {}),
        (ValueError, "has no table", [torch.nn.Linear(1, 1)], {}),
        (ValueError, "takes its own steps", [far.Embedding(table, lr=1)], {}),
        (ValueError, "is sealed", [far.Embedding(sealed)], {}),
        (ValueError, "span blocks", [far.Embedding(wide)], {}),
        (ValueError, "more than one", [{"params": far.Embedding(table)} for _ in range(2)], {}),
        (ValueError, "lr must be", [module], {"lr": -1}),
        (ValueError, "betas must be", [module], {"betas": (1, 0)}),
        (ValueError, "no weight_decay", [{"params": [module], "weight_decay": 1}], {}),
    ]:
        with pytest.raises(error, match=words):
            far.Adam(modules, **options)
    with pytest.raises(ValueError, match="doesn't fit"):
        far.Adam([module]).load_state_dict(far.Adagrad([module]).state_dict())


def test_sgd_takes_rows_that_span_blocks(job):
    wide = job.store(next(names), np.zeros((ROWS, 1100), np.float32), writable=True, torn_rows=True)
    module = far.Embedding(wide)
    take_steps(module, far.SGD([module], lr=1), 2)
    assert set(wide[7]) == {-2} and set(wide[8]) == {0}


@each_kind
def test_an_array_takes_the_same_steps_as_a_table(job, kind):
    array = np.zeros((2 * ROWS, WIDTH), np.float16)[::2]
    modules = [far.Embedding(array), far.Embedding(store(job, torch.from_numpy(array)))]
    for module in modules:
        take_steps(module, kind([module], lr=0.1), 3)
    assert array.any() and np.array_equal(array, modules[1].table)


def test_a_gradient_that_is_copied_to_a_twin_steps_no_table(job):
    model = far.Embedding(store(job, torch.zeros(9, 2)))
    twin = copy.deepcopy(model)
    optimizers = far.SGD(model, lr=1), far.SGD(twin, lr=1)
    model(torch.tensor([1])).sum().backward()
    twin.table_switch.grad = model.table_switch.grad.clone()
    with pytest.raises(RuntimeError, match="not its table"):
        optimizers[1].step()
    assert not model.table[:].any() and not twin.table[:].any()


@pytest.mark.parametrize("statement", ["g[:3] = 0", "g[::2].zero_()", "g[-2:] *= 0", "g[:3].sum()"])
def test_a_slice_of_a_gradient_does_not_pass_for_all_of_it(job, statement):
    model = far.Embedding(store(job, torch.zeros(9, 1)))
    optimizer = far.SGD(model, lr=1)
    model(torch.tensor([5])).sum().backward()
    with pytest.raises(RuntimeError, match="an index"):
        exec(statement, {"g": model.table_switch.grad})
    model.table_switch.grad[...] *= 2
    optimizer.step()
    assert model.table[5] == -2


def test_a_decay_that_is_set_later_goes_by_all_the_steps(job):
    pair = Pair(job, far.Adagrad)
    for decay in 0, 1, 0, 1:
        for _, optimizer in pair:
            optimizer.param_groups[0]["lr_decay"] = decay
        pair.train(2)


def test_the_decay_of_an_optimizer_that_takes_over_counts_earlier_steps(job):
    pair = Pair(job, far.Adagrad)
    pair.train()
    pair.optimizer = far.Adagrad([pair.far], lr=0.1, lr_decay=1)
    pair.reference.param_groups[0]["lr_decay"] = 1
    pair.train()


@pytest.mark.xfail(strict=True, raises=fairfetch.Error, reason="a new state covers the spare room")
def test_a_new_optimizer_needs_no_state_for_spare_room():
    credential = output(FAIRFETCH, "tenant", "add", "tighter", "--quota", "26M").split()[-1]
    with fairfetch.Job(credential=credential) as tight:
        (table := tight.empty("table", (1 << 17, 16), "f4")).append(np.zeros((1, 16), "f4"))
        optimizer = far.Adam(module := far.Embedding(table), lr=1)
        module(torch.tensor([1])).sum().backward()
        optimizer.step()


def test_a_tables_spare_room_needs_no_state_at_the_quota():
    credential = output(FAIRFETCH, "tenant", "add", "tight", "--quota", "26M").split()[-1]
    with fairfetch.Job(credential=credential) as tight:
        module = far.Embedding(table := tight.empty("table", (1 << 17, 16), "f4"))

        def step(row):
            optimizer = far.Adam(module, lr=1)
            optimizer.zero_grad()
            module(torch.tensor([row])).sum().backward()
            optimizer.step()
            assert table[row].all()
            return optimizer

        step(1)
        (row,) = table.append(np.zeros((1, 16), "f4"))
        assert step(row).state_dict()["state"][0]["tables"][0]["rows"][row].all()
        with pytest.raises(fairfetch.Error) as raised:
            step(table.append(np.zeros((1 << 14, 16), "f4"))[-1])
        assert raised.value.status == fairfetch.Status.FULL
        step(0)


def test_two_cuts_of_a_table_do_not_share_adams_moments(job):
    table = store(job, torch.ones(64, 16))
    for _ in range(2):
        far.Adam(far.Embedding(job.table(table.region.name)))
    with pytest.raises(ValueError, match="rows of 64 bytes"):
        far.Adam(far.Embedding(job.table(table.region.name, np.float32, 8)))
