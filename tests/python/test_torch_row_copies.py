"""To PyTorch, a row's copy is a read-only NumPy array like any other."""

import warnings

import numpy as np
import pytest
import torch
from torch.utils.data import DataLoader

import fairfetch
from fairfetch.torch import as_tensor

pytestmark = pytest.mark.filterwarnings("ignore:The given NumPy array is not writable")

VIEWS = ["t[3]", "t[3][1:]", "t[2:]", "t[::2]", "t[:, 1]", "t[3, 1:]", "np.asarray(t)"]
WRITES = [
    "row += 1",
    "np.add.at(row, [0], 1)",
    "np.add.at(np.asarray(row), [0], 1)",
    "torch.from_numpy(row).add_(1)",
    "torch.as_tensor(row).add_(1)",
    "torch.asarray(row).add_(1)",
    "torch.Tensor(row).add_(1)",
    "torch.from_dlpack(row).add_(1)",
    "torch.from_dlpack(np.asarray(row)).add_(1)",
    "torch.frombuffer(row, dtype=torch.float32).add_(1)",
]


@pytest.fixture
def table():
    with fairfetch.Job() as job:
        yield job.store("rows", np.arange(32, dtype="f4").reshape(8, 4), writable=True)
        job.delete("rows")


def outcome(write, row):
    """The error, the warnings, and what the row has become."""
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        torch.set_warn_always(True)
        try:
            exec(write, globals(), {"row": row})
        except (BufferError, RuntimeError, TypeError, ValueError) as error:
            return repr(error), [], row.tolist()
        finally:
            torch.set_warn_always(False)
    return None, [str(each.message) for each in caught], row.tolist()


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("view", VIEWS)
def test_a_write_to_a_row_ends_as_one_to_a_read_only_numpy_copy_does(table, view, write):
    before = np.array(table)
    plain = eval(view, {"t": before, "np": np}).copy()
    plain.flags.writeable = False
    assert outcome(write, eval(view, {"t": table, "np": np})) == outcome(write, plain)
    assert np.array_equal(table[:], before)


@pytest.mark.parametrize("view", VIEWS)
def test_our_own_conversion_gives_a_tensor_that_refuses_writes(table, view):
    with pytest.raises(RuntimeError, match="read-only"):
        as_tensor(eval(view, {"t": table, "np": np}))[0] = 1


@pytest.mark.parametrize(
    "read",
    [
        lambda t: torch.tensor(t[3]).add_(1),
        lambda t: torch.as_tensor(t[3], dtype=torch.float64).add_(1),
        lambda t: as_tensor(t[3]).unsqueeze_(0).t_() + 1,
        lambda t: torch.sparse_coo_tensor([[0, 1, 2, 5]], as_tensor(t[3])).to_dense(),
        lambda t: next(iter(DataLoader(t, 3))).add_(1),
        lambda t: next(iter(DataLoader(as_tensor(t[:]), 3, num_workers=1))).add_(1),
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
    module = torch.nn.Embedding.from_pretrained(as_tensor(table[:]), freeze=False)
    with pytest.raises(RuntimeError, match="read-only"):
        module.cpu().float().weight.data.zero_()
    module.double().share_memory()(torch.tensor([1])).sum().backward()
    torch.optim.SGD(module.parameters(), 1).step()
    assert module.weight.is_shared() and module.weight.dtype == torch.float64
    assert module.weight[1].tolist() == [3, 4, 5, 6] and table[1].tolist() == [4, 5, 6, 7]


def test_views_are_saved_with_one_storage(table, tmp_path):
    torch.save(list(as_tensor(table[:])), tmp_path / "rows")
    rows = torch.load(tmp_path / "rows")
    assert len({each.untyped_storage().data_ptr() for each in rows}) == 1
    assert np.array_equal(torch.stack(rows), table[:])


def test_a_rows_tensor_can_enter_a_whole_graph(table):
    whole = torch.compile(lambda row: row.cos(), backend="eager", fullgraph=True)
    assert torch.equal(whole(torch.as_tensor(table[3])), torch.arange(12.0, 16).cos())
