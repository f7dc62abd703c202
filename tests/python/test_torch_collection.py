"""A collection gives, and learns, what one of PyTorch's EmbeddingBags for each table does."""

import copy
import io
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from harness import SOURCE, output, python_blocks
from torch.nn.functional import embedding_bag

import fairfetch
from fairfetch.torch import Embedding, EmbeddingBag, EmbeddingBagCollection, as_array, as_tensor

# The widths take every length of run that the vector loops have. The first table's ids are hashed.
SHAPES = (9000, 64), (3, 1), (700, 128 + 32 + 16 + 4 + 3), (50, 24)
BAGS = 37


@pytest.fixture
def job():
    torch.manual_seed(1)
    torch.set_num_threads(1)
    with fairfetch.Job(local_bytes=256 << 10) as attached:
        yield attached


@pytest.fixture(params=["far", "local", "mixed"])
def place(request, job):
    """Makes tables of tensors. Mixed ones are local, in this job, and in another."""
    with fairfetch.Job(node=1) as other:
        homes = {"far": [job], "local": [None], "mixed": [job, None, other]}[request.param]

        def table(index, weights):
            home, rows = homes[index % len(homes)], as_array(weights)
            if home is None:
                return rows.copy()
            return home.store(f"t{index}", rows, replace=True, writable=True)

        yield lambda tensors: [table(*each) for each in enumerate(tensors)]


def jagged(values, offsets):
    return torch.nested.nested_tensor_from_jagged(values, offsets)


def draw(rows, form):
    """One table's input, and the same as ids, offsets and weights."""
    lengths = torch.full((BAGS,), 5) if "square" in form else torch.randint(6, (BAGS,))
    ends = torch.nn.functional.pad(lengths.cumsum(0), (1, 0))
    ids = (torch.rand(ends[-1]) ** 3 * rows).long()
    weights = torch.randint(-4, 5, ids.shape) / 4 if "weighted" in form else None
    forms = {
        "square": lambda: ids.view(BAGS, 5),
        "square, by column": lambda: ids.view(BAGS, 5).T.contiguous().T,
        "square, in NumPy": lambda: np.asfortranarray(ids.view(BAGS, 5).numpy(), np.uint16),
        "square, weighted": lambda: (ids.view(BAGS, 5), None, weights.view(BAGS, 5)),
        "offsets": lambda: (ids, ends[:-1]),
        "offsets of int32": lambda: [ids.int(), ends[:-1].int()],
        "offsets, weighted": lambda: (ids, ends[:-1], weights),
        "jagged": lambda: jagged(ids, ends),
        "jagged, weighted": lambda: (jagged(ids, ends), None, jagged(weights, ends)),
    }
    return forms[form](), (ids, ends[:-1], weights)


def compare(place, dtype, mode, form, concatenate=False):
    weights = [torch.randn(shape).to(dtype) for shape in SHAPES]
    far = EmbeddingBagCollection(place(weights), mode, lr=0.5)
    near = [each.double().requires_grad_() for each in weights]
    inputs, plain = zip(*(draw(len(each), form) for each in weights))
    wanted = torch.cat([
        embedding_bag(ids, rows, at, mode=mode, per_sample_weights=w if w is None else w.double())
        for rows, (ids, at, w) in zip(near, plain)
    ], 1)
    found = far(inputs, concatenate=True) if concatenate else torch.cat(far(inputs), 1)
    torch.testing.assert_close(found, wanted.to(dtype))
    gradient = torch.randint(-2, 3, found.shape) / 16
    torch.autograd.backward([found, wanted], [gradient.to(dtype), gradient.double()])
    slack = 8 * torch.finfo(dtype).eps
    for table, rows in zip(far.tables, near):
        stepped = (rows - 0.5 * rows.grad).to(dtype)
        torch.testing.assert_close(as_tensor(table[:]), stepped, rtol=slack, atol=slack)


@pytest.mark.parametrize("mode", ["sum", "mean", "max"])
def test_every_form_of_bags(place, mode):
    forms = ["square", "square, by column", "square, in NumPy", "offsets", "offsets of int32"]
    weighted = [f"{form}, weighted" for form in ("square", "offsets", "jagged") if mode == "sum"]
    for form in *forms, "jagged", *weighted:
        compare(place, torch.float32, mode, form)


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64, torch.float16, torch.bfloat16])
def test_every_dtype(place, dtype):
    compare(place, dtype, "mean", "offsets", concatenate=True)
    compare(place, dtype, "sum", "offsets, weighted")
    compare(place, dtype, "max", "square", concatenate=True)


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16])
@pytest.mark.parametrize("width", [1, 4, 64])
def test_every_number_of_16_bits_is_widened_exactly(dtype, width):
    rows = torch.arange(-1 << 15, 1 << 15, dtype=torch.int16).view(dtype).view(-1, width)
    (found,) = EmbeddingBagCollection([as_array(rows)])([torch.arange(len(rows))[:, None]])
    torch.testing.assert_close(found, rows, rtol=0, atol=0, equal_nan=True)


def test_tables_of_different_kinds(job):
    rows, ids = np.arange(24).reshape(6, 4), torch.tensor([[1, 5], [0, 0]])
    wanted = rows[ids].sum(1).tolist()
    columns = np.hstack([rows, rows]).astype("f4")[:, 4:]
    backwards = np.array(rows[::-1], "f2")[::-1]
    for last in rows.astype("f8"), job.store("big-endian", rows.astype(">f4"), replace=True):
        far = EmbeddingBagCollection([columns, backwards, last])
        assert [each.tolist() for each in far([ids] * 3)] == [wanted] * 3
        assert far([ids] * 3, concatenate=True).tolist() == [3 * row for row in wanted]


def test_nothing_to_pool(place):
    far = EmbeddingBagCollection(place([torch.ones(5, 3)] * 3), "mean", lr=1)
    none = torch.zeros(0, dtype=torch.long)
    found = far([none.view(0, 4), none.view(2, 0), (none, none)])
    assert [each.tolist() for each in found] == [[], [[0] * 3] * 2, []]
    torch.cat(found).sum().backward()
    assert all(table[:].all() for table in far.tables)


def test_a_jagged_tensor_with_holes_and_padding(job):
    weights, square = torch.randn(9, 4), torch.randint(9, (3, 6))
    starts, lengths = torch.tensor([1, 0, 3]), torch.tensor([4, 0, 2])
    ids = torch.nested.narrow(square, 1, starts, lengths, layout=torch.jagged)
    padding = int(square[0, 2])
    far = EmbeddingBag(job.store("t", as_array(weights), replace=True), "sum", padding_idx=padding)
    wanted = [weights[bag[bag != padding]].sum(0) for bag in ids.unbind()]
    torch.testing.assert_close(far(ids), torch.stack(wanted))


def test_weights_learn_too(place):
    rows, ids = torch.randn(9, 4), torch.randint(9, (5, 3))
    weights = torch.rand(ids.shape, requires_grad=True)
    far = EmbeddingBagCollection(place([rows]), lr=1)
    far([(ids, None, weights)])[0].sum().backward()
    torch.testing.assert_close(weights.grad, rows[ids].sum(2))
    steps = torch.bincount(ids.ravel(), weights.detach().ravel(), 9)
    torch.testing.assert_close(as_tensor(far.tables[0][:]), rows - steps[:, None])


def test_only_tables_that_the_loss_uses_learn_and_one_may_come_twice(place):
    one, other = place([torch.zeros(4, 2)] * 2)
    first, _, again = EmbeddingBagCollection([one, other, one], lr=1)([torch.tensor([[1, 1]])] * 3)
    loss = first.sum() + again.mul_(2).sum()
    loss.backward(retain_graph=True)
    loss.backward()
    assert one[:][:, 0].tolist() == [0, -12, 0, 0] and not other[:].any()


def test_a_sealed_table_beside_one_that_learns(job):
    rows = np.ones((4, 2), "f4")
    far = EmbeddingBagCollection([job.store("t", rows, replace=True), rows], frozen=[0])
    optimizer = fairfetch.torch.SGD([far], lr=1)
    far([torch.tensor([[1]])] * 2, concatenate=True).sum().backward()
    optimizer.step()
    assert [table[:][:, 0].tolist() for table in far.tables] == [[1, 1, 1, 1], [1, 0, 1, 1]]


def test_the_ids_may_be_reused_before_the_backward_pass(place):
    far, ids = EmbeddingBagCollection(place([torch.zeros(4, 2)]), lr=1), torch.tensor([[1]])
    loss = far([ids])[0].sum()
    far([ids.fill_(2)])
    loss.backward()
    assert far.tables[0][:][:, 0].tolist() == [0, -1, 0, 0]


def test_threads_share_a_collection(place):
    weights = [torch.randint(99, shape).float() for shape in SHAPES]
    far = EmbeddingBagCollection(place(weights)).eval()
    batches = [[torch.randint(len(each), (n, 7)) for each in weights] for n in range(1, 200, 3)]
    with ThreadPoolExecutor(4) as threads:
        for batch, found in zip(batches, threads.map(far, batches)):
            for sums, rows, ids in zip(found, weights, batch):
                assert torch.equal(sums, rows[ids].sum(1))


def test_checkpoints_copies_and_averages(place):
    far = EmbeddingBagCollection(place([torch.zeros(4, 1)] * 2), lr=1)
    ids = [torch.tensor([[1]])] * 2
    twin, averaged = copy.deepcopy(far), torch.optim.swa_utils.AveragedModel(far)
    torch.save((far, copy.deepcopy(far.state_dict())), file := io.BytesIO())
    for _ in range(2):
        far(ids, concatenate=True).sum().backward()
        averaged.update_parameters(far)
    loaded, state = torch.load(io.BytesIO(file.getvalue()), weights_only=False)
    found = [each(ids, concatenate=True).tolist() for each in (far, averaged, twin, loaded)]
    assert found == [[[-2, -2]], [[-1.5, -1.5]], [[0, 0]], [[0, 0]]]
    assert list(state) == ["0.weight", "1.weight"]  # As a ModuleList of EmbeddingBags has.
    far.load_state_dict(state)
    assert not far(ids, concatenate=True).any()


def test_a_compiled_model_reads_and_trains_its_tables(job):
    table = job.store("t", np.zeros((9, 4), "f4"), replace=True, writable=True)
    bags, bag = EmbeddingBagCollection([table], lr=1), EmbeddingBag(table, "sum", lr=1)
    rows = Embedding(table, lr=1)

    @torch.compile(backend="aot_eager")
    def model(ids):
        return (bags([ids + 1])[0] * 2 + bag(ids + 1) + rows(ids + 1).sum(1)).mean()

    for step, row in enumerate([0, 0, 3, 3]):
        loss = model(torch.tensor([[row]]))
        assert loss.item() == -4 * (step % 2)
        loss.backward()
    assert table[:][:, 0].tolist() == [0, -2, 0, 0, -2, 0, 0, 0, 0]


def test_wrong_inputs_get_pytorchs_errors(place):
    far = EmbeddingBagCollection(place([torch.zeros(4, 2)] * 2), lr=1)
    good, flat, tensor = torch.tensor([[1, 2]]), torch.tensor([1, 2]), torch.tensor
    ends = tensor([0, 1, 2])
    cases = [
        (tensor([[4]]), IndexError, "id 4 is not from 0 to 3"),
        (tensor([[-1]]), IndexError, "id -1"),
        (tensor([[1 << 32]]), IndexError, "id 4294967296"),
        (good.float(), TypeError, "integers"),
        (good.bool(), TypeError, "integers"),
        (None, TypeError, "integers"),
        (flat, ValueError, "need offsets"),
        (good[None], ValueError, "one axis or two"),
        ((good, tensor([0])), ValueError, "must be None"),
        ((flat, tensor([[0]])), ValueError, "offsets must have one axis"),
        ((flat, tensor([0.0])), TypeError, "integers"),
        ((flat, tensor([1])), RuntimeError, "start at 0"),
        ((flat, tensor([0, 2, 1])), RuntimeError, "never fall"),
        ((flat, tensor([0, 3])), RuntimeError, "within the 2 ids"),
        ((good, None, torch.ones(2)), ValueError, "shape"),
        (([1, 2], [1, 2]), RuntimeError, "start at 0"),
        ((jagged(flat, ends), None, jagged(flat / 2, ends // 2 * 2)), ValueError, "same way"),
        ((good, None, good), RuntimeError, "floats"),
    ]
    for given, error, message in cases:
        with pytest.raises(error, match=message):
            far([good, given])
    others = [
        (lambda: far([good]), ValueError, "1 inputs for 2 tables"),
        (lambda: far(good), TypeError, "list"),
        (lambda: far([good, good.T], concatenate=True), RuntimeError, "as many bags"),
        (lambda: EmbeddingBag(far.tables[0])(good, None, good / 2), NotImplementedError, "'sum'"),
        (lambda: EmbeddingBagCollection(far.tables[0]), TypeError, "list of tables"),
        (lambda: EmbeddingBagCollection([]), ValueError, "at least one"),
        (lambda: EmbeddingBagCollection([good]), TypeError, "ndarray"),
        (lambda: EmbeddingBagCollection([np.zeros((3, 3)).T]), ValueError, "contiguous"),
        (lambda: EmbeddingBagCollection(far.tables, "median"), ValueError, "mode"),
    ]
    for refused, error, message in others:
        with pytest.raises(error, match=message):
            refused()


def test_rows_that_another_node_has_appended(job):
    table = job.store("t", np.zeros((1, 1), "f4"), replace=True, writable=True)
    with fairfetch.Job(node=1) as other:
        for row, module in enumerate([Embedding(table), EmbeddingBag(table)], 1):
            other.table("t").append([[row]])
            assert module(torch.tensor([[row]])).item() == row


def test_a_table_that_has_gone(job):
    tables = [job.store(name, np.zeros((4, 2), "f4"), replace=True, writable=True) for name in "ab"]
    ids, modules = torch.tensor([[1]]), [[Embedding(each), EmbeddingBag(each)] for each in tables]
    tables[0].region.close()
    job.delete("b")
    for pair, error in zip(modules, [ValueError, fairfetch.Error]):
        for module in pair:
            with pytest.raises(error):
                module(ids)


def test_the_guides_code():
    assert output(sys.executable, "-c", "".join(python_blocks("training.md"))) == "100% right\n"


def test_the_example():
    lines = output(sys.executable, SOURCE / "examples" / "train_and_serve.py").splitlines()
    first, *_, last = (float(line.split()[1]) for line in lines)
    assert first < 0.2 and last > 0.7
