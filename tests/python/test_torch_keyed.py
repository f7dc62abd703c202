"""A keyed table learns exactly as a dense one that starts with the same rows."""

import copy
import io

import numpy as np
import pytest
import torch
from harness import FAIRFETCH, output
from numpy.testing import assert_array_equal

import fairfetch
from fairfetch.torch import (
    SGD, Adagrad, Adam, Embedding, EmbeddingBag, EmbeddingBagCollection, RowWiseAdagrad
)

ODD_IDS = [0, -1, -2**63, 2**63 - 1]
IDS = torch.tensor(ODD_IDS + np.random.default_rng(0).integers(-2**63, 2**63, 2996).tolist())


@pytest.fixture
def job():
    torch.manual_seed(0)
    with fairfetch.Job() as job:
        yield job
        job.delete_many([each.name for each in job.regions() if each.name[0] != "."])


@pytest.fixture
def keyed(job):
    return job.keyed_table("keyed", 24, scale=1)


@pytest.fixture
def dense(job, keyed):
    return job.store("dense", keyed[IDS], writable=True)


def places(end=len(IDS)):
    return torch.cat([torch.arange(4), torch.randint(end, (796,))]).view(-1, 4)


def step(module, optimizer, ids):
    module(ids).square().sum().backward()
    if optimizer:
        optimizer.step()
        optimizer.zero_grad()


@pytest.mark.parametrize("kind, make", [
    (SGD, Embedding),
    (Adagrad, EmbeddingBag),
    (RowWiseAdagrad, lambda table: EmbeddingBag(table, "max")),
    (Adam, lambda table: EmbeddingBag(table, "sum")),
    (None, lambda table: Embedding(table, lr=0.1, padding_idx=0)),
])
def test_training(keyed, dense, kind, make):
    batches = [places() for _ in range(4)]
    for table, ids in (keyed, IDS), (dense, torch.arange(len(IDS))):
        module = make(table)
        optimizer = kind and kind([module], lr=0.1)
        for batch in batches:
            step(module, optimizer, ids[batch])
    assert_array_equal(keyed[IDS], dense[:])
    assert_array_equal(keyed.keys(), IDS[torch.cat(batches)].unique())


def test_only_a_lookup_that_learns_makes_rows(job, keyed, dense):
    (sealed,) = job.snapshot({"sealed": keyed})
    bags, batch = EmbeddingBagCollection([keyed, dense, sealed, keyed]), places()
    unsigned = torch.from_numpy(IDS[batch].numpy().view(np.uint64))
    inputs = [(IDS[batch].ravel(), torch.arange(0, 800, 4)), batch, IDS[batch], unsigned]

    def look_up():
        bags.hint(inputs)
        first, *rest = bags(inputs)
        assert all(torch.equal(first, each) for each in rest)
        return len(keyed)

    with torch.no_grad():
        assert look_up() == 0
    bags.eval()
    assert look_up() == 0
    bags.train().requires_grad_(False)
    assert look_up() == 0
    bags.requires_grad_(True)
    assert look_up() == len(batch.unique()) and len(sealed) == 0


def reloaded(anything, **options):
    torch.save(anything, file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()), **options)


@pytest.mark.parametrize("way", ["snapshot", "state_dict", "save", "deepcopy"])
def test_training_goes_on_from_a_checkpoint(job, keyed, way):
    module = EmbeddingBag(keyed)
    optimizer, later = Adam([module], lr=0.1), IDS[places()]
    step(module, optimizer, IDS[places(1000)])
    saved = {
        "snapshot": lambda: job.snapshot({"saved": keyed})[0],
        "state_dict": lambda: reloaded((module.state_dict(), optimizer.state_dict())),
        "save": lambda: reloaded((module, optimizer), weights_only=False),
        "deepcopy": lambda: copy.deepcopy((module, optimizer)),
    }[way]()
    step(module, optimizer, later)
    expected = keyed[IDS]

    if way == "snapshot":
        module = EmbeddingBag(job.snapshot({"keyed": saved}, writable=True, replace=True)[0])
        optimizer = Adam([module], lr=0.1)
    elif way == "state_dict":
        module.load_state_dict(saved[0])
        optimizer.load_state_dict(saved[1])
    else:
        module, optimizer = saved
    step(module, optimizer, later)
    assert_array_equal(module.table[IDS], expected)


def test_old_ids_go_on_learning_when_the_state_has_no_room_for_new_ones():
    credential = output(FAIRFETCH, "tenant", "add", "small", "--quota", "1M").split()[-1]
    with fairfetch.Job(credential=credential) as job:
        module, old = Embedding(table := job.keyed_table("t", 64)), IDS[:100]
        step(module, optimizer := Adam([module], lr=0.1), old)
        with pytest.raises(fairfetch.Error, match="quota"):
            step(module, optimizer, IDS[:2000])
        assert len(table) == 2000
        optimizer.zero_grad()
        for each in optimizer, Adam([module], lr=0.1):
            before = table[old]
            step(module, each, old)
            assert (table[old] != before).any(1).all()
        (saved,) = optimizer.state_dict()["state"][0]["tables"]
        assert_array_equal(saved["keys"][saved["rows"].any(1)], old.unique())


def test_mistakes(job, keyed, dense):
    with pytest.raises(ValueError, match="padding_idx"):
        Embedding(keyed, padding_idx=-1)
    with pytest.raises(ValueError, match="Adagrad"):
        Embedding(keyed, lr=0.1, adagrad=job.keyed_table("sums", 1))
    with pytest.raises(RuntimeError, match="weight_keys"):
        Embedding(keyed).load_state_dict(Embedding(dense).state_dict())
    with pytest.raises(RuntimeError, match="can't be averaged"):
        torch.optim.swa_utils.AveragedModel(Embedding(keyed)).update_parameters(Embedding(keyed))
    assert len(keyed) == 0
