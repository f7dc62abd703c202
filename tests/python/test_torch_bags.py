"""Long lookups move bags in place of rows, and give and learn what PyTorch's modules do."""

import copy
import pickle

import numpy as np
import pytest
import torch
from harness import local_cluster
from torch.nn.functional import embedding_bag

import fairfetch
from fairfetch import torch as far
from fairfetch.torch import EmbeddingBagCollection, as_array, as_tensor

# Rows, their width and a bag's mean length. Bags save much for the first two, and nothing for one.
TABLES = (20_000, 64, 40), (3000, 72, 12), (500, 32, 1), (3, 40, 3)
BAGS = 200
OPTIMIZERS = {
    "sgd": (far.SGD, torch.optim.SGD),
    "adagrad": (far.Adagrad, torch.optim.Adagrad),
    "adam": (far.Adam, torch.optim.SparseAdam),
}


@pytest.fixture(scope="module", autouse=True)
def cluster():
    with local_cluster(servers=3):
        yield


@pytest.fixture
def job():
    torch.manual_seed(1)
    torch.set_num_threads(1)
    with fairfetch.Job(local_bytes=1 << 20) as attached:
        yield attached


def stored(job, weights, **options):
    return [
        job.store(f"t{at}", as_array(each), replace=True, **options)
        for at, each in enumerate(weights)
    ]


def draw_weights(dtype=torch.float32, tables=TABLES):
    return [torch.randn(rows, width).to(dtype) for rows, width, _ in tables]


def draw_inputs(tables=TABLES, bags=BAGS):
    """Some rows are in most bags, and some bags are empty."""
    inputs = []
    for rows, _, length in tables:
        lengths = torch.randint(2 * length + 1, (bags,))
        ids = (torch.rand(int(lengths.sum())) ** 3 * rows).long()
        inputs.append((ids * 7919 % rows, lengths.cumsum(0) - lengths))
    return inputs


def pooled(weights, inputs, mode="sum"):
    return torch.cat([
        embedding_bag(ids, rows, offsets, mode=mode, sparse=True)
        for rows, (ids, offsets) in zip(weights, inputs)
    ], 1)


def assert_tables_match(tables, weights, **tolerance):
    for table, rows in zip(tables, weights):
        found = as_tensor(table[:])
        torch.testing.assert_close(found, rows.detach().to(found.dtype), **tolerance)


def rows_bytes(tables, inputs):
    return sum(len(ids.unique()) * each[0].nbytes for each, (ids, _) in zip(tables, inputs))


def fetched_bytes(job):
    return job.stats().fetched_blocks * fairfetch.BLOCK_SIZE


@pytest.mark.parametrize("mode", ["sum", "mean"])
@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16, torch.float32, torch.float64])
@pytest.mark.parametrize("writable", [False, True])
def test_a_served_lookup_matches_as_the_cache_fills(job, writable, dtype, mode):
    weights = draw_weights(dtype)
    tables = stored(job, weights, writable=writable)
    module = EmbeddingBagCollection(tables, mode).requires_grad_(False)
    near = [each.double() for each in weights]
    for _ in range(12):
        inputs = draw_inputs()
        found, wanted = module(inputs, concatenate=True), pooled(near, inputs, mode).to(dtype)
        torch.testing.assert_close(found, wanted, atol=1e-4, rtol=2 * torch.finfo(dtype).eps)


def test_a_learning_lookup_fetches_under_half_of_its_rows_bytes(job):
    tables = stored(job, draw_weights(), writable=True)
    inputs, before = draw_inputs(), fetched_bytes(job)
    EmbeddingBagCollection(tables, lr=1)(inputs)
    assert 0 < fetched_bytes(job) - before < rows_bytes(tables, inputs) / 2


def test_a_served_lookup_keeps_the_rows_that_come_back(job):
    tables = stored(job, draw_weights())
    module = EmbeddingBagCollection(tables)
    for _ in range(10):
        module(draw_inputs())
    hot = [(ids[:1200] % 50, offsets[:1]) for ids, offsets in draw_inputs()]
    for _ in range(10):
        module(hot)
    before = job.stats().demand_reads
    module(hot)
    assert job.stats().demand_reads == before


def test_a_sum_has_what_another_node_has_written(job):
    weights = [torch.randint(-8, 9, each.shape).float() for each in draw_weights()]
    module = EmbeddingBagCollection(stored(job, weights, writable=True)).requires_grad_(False)
    inputs = draw_inputs()
    with fairfetch.Job(node=1) as other:
        for _ in range(8):
            assert torch.equal(module(inputs, concatenate=True), pooled(weights, inputs))
            for at, (ids, _) in enumerate(inputs):
                weights[at][changed := ids[::17].unique()] += 1
                other.table(f"t{at}").add(changed.numpy(), 1)


def test_deterministic_algorithms_keep_the_order_of_each_sum(job):
    weights, inputs = draw_weights(), draw_inputs()
    wanted = EmbeddingBagCollection([each.numpy() for each in weights])(inputs, concatenate=True)
    module = EmbeddingBagCollection(stored(job, weights))
    torch.use_deterministic_algorithms(True)
    try:
        assert all(torch.equal(module(inputs, concatenate=True), wanted) for _ in range(4))
    finally:
        torch.use_deterministic_algorithms(False)


@pytest.mark.parametrize("kind", ["short rows", "pinned"])
def test_tables_that_servers_cannot_add_up_are_read_as_rows(job, kind):
    shapes = [(5000, 3 if kind == "short rows" else 32, 20)]
    weights, inputs = draw_weights(tables=shapes), draw_inputs(shapes)
    (table,) = stored(job, weights, writable=True)
    if kind == "pinned":
        table.pin()
        table[:100] = weights[0][:100].add_(1).numpy()
    module = EmbeddingBagCollection([table]).requires_grad_(False)
    torch.testing.assert_close(module(inputs)[0], pooled(weights, inputs))


def once(loss, parameters):
    loss().backward()


def twice(loss, parameters):
    loss().backward()
    loss().backward()


def scaled(loss, parameters):
    (loss() * 64).backward()
    for each in parameters:
        each.grad.div_(64)


def clamped(loss, parameters):
    loss().backward()
    for each in parameters:
        if each.grad.is_sparse:
            each.grad = each.grad.coalesce()
        (each.grad._values() if each.grad.is_sparse else each.grad).clamp_(-1, 1)


@pytest.mark.parametrize("passes", [once, twice, scaled, clamped])
@pytest.mark.parametrize("mode", ["sum", "mean"])
@pytest.mark.parametrize("name", OPTIMIZERS)
def test_steps_match(job, name, mode, passes):
    weights, (ours, theirs) = draw_weights(torch.float64), OPTIMIZERS[name]
    options = {"optimizer": ours} if mode == "sum" else {}
    tables = stored(job, weights, writable=True, **options)
    module, near = EmbeddingBagCollection(tables, mode), [x.requires_grad_() for x in weights]
    optimizers = ours([module], lr=0.1), theirs(near, lr=0.1)
    for _ in range(3):
        inputs = draw_inputs()
        factors = torch.randn(BAGS, sum(each.shape[1] for each in near), dtype=torch.float64)
        passes(lambda: (module(inputs, concatenate=True) * factors).sum(), module.parameters())
        passes(lambda: (pooled(near, inputs, mode) * factors).sum(), near)
        for each in optimizers:
            each.step()
            each.zero_grad()
    assert_tables_match(tables, near)


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16, torch.float32])
def test_a_clipped_row_wise_step_is_that_of_local_tables(job, dtype):
    weights, inputs = draw_weights(dtype), draw_inputs()
    tables = stored(job, weights, writable=True, optimizer=far.RowWiseAdagrad)
    factors = torch.randint(-4, 5, (BAGS, sum(each.shape[1] for each in weights))) / 4
    for each in tables, list(map(as_array, weights)):
        module = EmbeddingBagCollection(each)
        optimizer = far.RowWiseAdagrad([module], lr=0.5, initial_accumulator_value=1e-4)
        (module(inputs, concatenate=True) * factors).sum().backward()
        assert far.clip_grad_norm_(module, 10) > 10
        optimizer.step()
    assert_tables_match(tables, weights, atol=1e-5, rtol=2 * torch.finfo(dtype).eps)


@pytest.mark.parametrize("shape, bags", [((6000, 512, 6), 2500), ((150_000, 16, 150), 1500)])
def test_a_step_may_have_more_than_one_message_holds(job, shape, bags):
    (near,), inputs = draw_weights(tables=[shape]), draw_inputs([shape], bags)
    tables = stored(job, [near], writable=True)
    gradient = torch.randint(-4, 5, (bags, shape[1])).float()
    EmbeddingBagCollection(tables, lr=0.5)(inputs)[0].backward(gradient)
    pooled([near.requires_grad_()], inputs).backward(gradient)
    assert_tables_match(tables, [near - 0.5 * near.grad.to_dense()])


def test_a_gradient_is_what_it_was_in_its_pass(job):
    weights, inputs = draw_weights(), draw_inputs()
    tables = stored(job, weights, writable=True)
    module = EmbeddingBagCollection(tables)
    optimizer = far.SGD([module], lr=1)
    gradient = torch.ones(BAGS, sum(each.shape[1] for each in weights))
    module(inputs, concatenate=True).backward(gradient)
    pooled([each.requires_grad_() for each in weights], inputs).backward(gradient)
    gradient.zero_()
    (found,) = pickle.loads(pickle.dumps(copy.copy(module.table_switch.grad.pile.own[:1])))
    assert torch.equal(found.values, weights[0].grad.to_dense()[found.ids])
    optimizer.step()
    assert_tables_match(tables, [each - each.grad.to_dense() for each in weights])


@pytest.mark.parametrize("number", [float("nan"), float("inf"), 3e38])
def test_no_table_takes_a_step_if_a_rows_sum_is_not_finite(job, number):
    weights, inputs = draw_weights(), draw_inputs()
    tables = stored(job, weights, writable=True)
    gradient = torch.ones(BAGS, sum(each.shape[1] for each in weights))
    gradient[:, 70] = number
    with pytest.raises(RuntimeError, match="isn't finite"):
        EmbeddingBagCollection(tables, lr=1)(inputs, concatenate=True).backward(gradient)
    assert all(np.array_equal(table[:], rows) for table, rows in zip(tables, weights))


@pytest.mark.parametrize("mode", ["sum", "mean", "max"])
def test_a_last_offset_that_leaves_ids_out_is_refused(mode):
    bags = far.EmbeddingBag(np.ones((6, 2), np.float32), mode, include_last_offset=True)
    with pytest.raises(RuntimeError, match="must end at 6"):
        bags(torch.arange(6), torch.tensor([0, 2, 4]))
