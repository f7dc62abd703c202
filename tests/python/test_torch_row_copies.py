"""PyTorch has no read-only tensors, so it could write to a row's copy in vain."""

import contextlib
import sys

import numpy as np
import pytest
import torch
from harness import output
from torch.utils.data import DataLoader

import fairfetch

pytestmark = pytest.mark.filterwarnings("ignore:The given NumPy array is not writable")


@pytest.mark.parametrize("way", ["from_dlpack", "from_numpy", "as_tensor", "asarray", "Tensor"])
def test_a_write_by_pytorch_to_a_row_is_stored_or_refused(way):
    with fairfetch.Job() as job:
        table = job.empty(way, (8, 4), "f4")
        assert getattr(torch, way)(table[3].copy()).add_(1).all()
        with contextlib.suppress(BufferError, RuntimeError):
            getattr(torch, way)(table[3]).add_(1)
            assert table[3].all()


@pytest.fixture
def table():
    with fairfetch.Job() as job:
        yield job.store("rows", np.arange(32, dtype="f4").reshape(8, 4), writable=True)
        job.delete("rows")


@pytest.mark.parametrize(
    "view",
    ["t[3][1:]", "t[2:]", "t[::2]", "t[:, 1]", "t[3, 1:]", "np.asarray(t[3])", "np.asarray(t)"],
)
def test_so_is_one_to_whatever_numpy_would_give_as_a_view(table, view):
    with pytest.raises(RuntimeError, match="read-only"):
        torch.from_numpy(eval(view, {"t": table, "np": np}))[0] = 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="these have no hook")
@pytest.mark.parametrize(
    "write",
    [
        lambda row: torch.frombuffer(row, dtype=torch.float32).add_(1),
        lambda row: torch.from_dlpack(np.asarray(row)).add_(1),
        lambda row: np.add.at(np.asarray(row), [0], 1),
    ],
)
def test_so_is_one_to_its_bare_memory(table, write):
    with contextlib.suppress(BufferError, RuntimeError, ValueError):
        write(table[0])
        assert table[0].all()


@pytest.mark.parametrize("imports", ["torch, fairfetch", "fairfetch"])
def test_the_order_of_imports_does_not_matter(table, imports):
    program = f"""import {imports}
row = fairfetch.Job().table("rows")[3]
from torch import from_numpy
try:
    from_numpy(row).zero_()
except RuntimeError as error:
    print(error)"""
    assert "read-only" in output(sys.executable, "-c", program)


def test_a_programs_own_arrays_give_plain_tensors(table):
    thawed = [table[3], table[:], np.asarray(table)]
    for each in thawed:
        each.flags.writeable = True
    table[3]  # The next array may get its memory.
    for each in *thawed, np.empty(4, "f4"), table[[3]], np.frombuffer(bytes(8)):
        assert type(torch.from_numpy(each)) is torch.Tensor


@pytest.mark.parametrize(
    "read",
    [
        lambda t: torch.tensor(t[3]).add_(1),
        lambda t: torch.as_tensor(t[3], dtype=torch.float64).add_(1),
        lambda t: torch.from_numpy(t[3]).unsqueeze_(0).t_() + 1,
        lambda t: torch.sparse_coo_tensor([[0, 1, 2, 5]], torch.from_numpy(t[3])).to_dense(),
        lambda t: next(iter(DataLoader(t, 3))).add_(1),
        lambda t: next(iter(DataLoader(torch.from_numpy(t[:]), 3, num_workers=1))).add_(1),
    ],
)
def test_pytorch_reads_rows_as_it_does_an_arrays(table, read):
    assert torch.equal(read(table), read(np.array(table)))


def test_a_loader_that_makes_no_batches_converts_rows_as_it_does_arrays():
    with fairfetch.Job() as job:
        numbers, words = job.store("numbers", [[1, 2]]), job.store("words", ["a"])
        (batch,) = DataLoader([(numbers[0], numbers[:], words[:])], batch_size=None)
    assert list(map(torch.is_tensor, batch)) == [True, True, False]


def test_a_module_that_was_made_of_rows_can_be_converted(table):
    module = torch.nn.Embedding.from_pretrained(torch.from_numpy(table[:]), freeze=False)
    with pytest.raises(RuntimeError, match="read-only"):
        module.cpu().float().weight.data.zero_()
    module.double().share_memory()(torch.tensor([1])).sum().backward()
    torch.optim.SGD(module.parameters(), 1).step()
    assert module.weight.is_shared() and module.weight.dtype == torch.float64
    assert module.weight[1].tolist() == [3, 4, 5, 6] and table[1].tolist() == [4, 5, 6, 7]


def test_views_are_saved_with_one_storage(table, tmp_path):
    torch.save(list(torch.from_numpy(table[:])), tmp_path / "rows")
    rows = torch.load(tmp_path / "rows")
    assert len({each.untyped_storage().data_ptr() for each in rows}) == 1
    assert np.array_equal(torch.stack(rows), table[:])


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="the compiler can't trace its subclass")
def test_a_rows_tensor_can_enter_a_whole_graph(table):
    torch.compile(lambda row: row.cos(), backend="eager", fullgraph=True)(torch.as_tensor(table[3]))
