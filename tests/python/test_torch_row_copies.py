"""PyTorch has no read-only tensors, so it could write to a row's copy in vain."""

import contextlib

import pytest
import torch
from torch.utils.data import DataLoader

import fairfetch

has_no_hook = pytest.mark.xfail(strict=True, reason="PyTorch takes the memory in C, and only warns")
UNHOOKED = [pytest.param(each, marks=has_no_hook) for each in ("from_numpy", "as_tensor")]


@pytest.mark.filterwarnings("ignore:The given NumPy array is not writable")
@pytest.mark.parametrize("way", ["from_dlpack", *UNHOOKED])
def test_a_write_by_pytorch_to_a_row_is_stored_or_refused(way):
    with fairfetch.Job() as job:
        table = job.empty(way, (8, 4), "f4")
        assert getattr(torch, way)(table[3].copy()).add_(1).all()
        with contextlib.suppress(BufferError):
            getattr(torch, way)(table[3]).add_(1)
            assert table[3].all()


@pytest.mark.filterwarnings("ignore:The given NumPy array is not writable")
def test_a_loader_that_makes_no_batches_converts_rows_as_it_does_arrays():
    with fairfetch.Job() as job:
        numbers, words = job.store("numbers", [[1, 2]]), job.store("words", ["a"])
        (batch,) = DataLoader([(numbers[0], numbers[:], words[:])], batch_size=None)
    assert list(map(torch.is_tensor, batch)) == [True, True, False]
