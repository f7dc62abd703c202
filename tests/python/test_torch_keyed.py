"""A keyed table learns as PyTorch's weights do that start with the same rows."""

import copy
import io
import subprocess
import sys

import numpy as np
import pytest
import torch
from harness import FAIRFETCH, SOURCE, output
from numpy.testing import assert_array_equal
from test_torch_ranks import started_ranks
from torch.distributed import checkpoint as distributed_checkpoint
from torch.distributed.checkpoint import CheckpointException
from torch.nn.parallel import DistributedDataParallel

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


class RowWise(torch.optim.Optimizer):
    """FBGEMM's rule, which PyTorch lacks."""

    def __init__(self, parameters, lr):
        super().__init__(parameters, {"lr": lr})

    def step(self):
        for weight in self.param_groups[0]["params"]:
            gradient = weight.grad.to_dense()
            sums = self.state[weight].setdefault("sums", torch.zeros(len(weight), 1))
            sums += gradient.square().mean(1, keepdim=True)
            weight.data -= self.defaults["lr"] * gradient / (sums.sqrt() + 1e-10)


PYTORCHS = {
    SGD: torch.optim.SGD,
    Adagrad: torch.optim.Adagrad,
    RowWiseAdagrad: RowWise,
    Adam: torch.optim.SparseAdam,
}


def random_modules(random, table, weights, options):
    """Ours, PyTorch's, and a function that gives what else a call takes, for so many ids."""
    padding = random.choice([None, 0])
    if (mode := random.choice(["rows", "sum", "mean", "max"])) == "rows":
        if padding is not None:
            weights[padding] = 0  # As in a new module of PyTorch's.
        near = torch.nn.Embedding.from_pretrained(weights, False, padding, sparse=True)
        return Embedding(table, padding_idx=padding, **options), near, lambda count: ()
    near = torch.nn.EmbeddingBag.from_pretrained(
        weights, False, mode=mode, sparse=mode != "max", padding_idx=padding
    )

    def rest(count):
        offsets = torch.cat([torch.zeros(1, dtype=int), torch.randint(count, (count // 9,))])
        is_weighted = mode == "sum" and random.random() < 0.3
        return offsets.sort().values, torch.rand(count) if is_weighted else None

    return EmbeddingBag(table, mode, padding_idx=padding, **options), near, rest


@pytest.mark.parametrize("seed", range(36))
def test_random_programs_give_what_pytorch_does(job, seed):
    random, dim = np.random.default_rng(seed), [3, 16, 24, 64, 200][seed % 5]
    kind = [*PYTORCHS, SGD, Adagrad][seed % 6]
    table = job.keyed_table("t", dim, scale=1, optimizer=random.choice([None, kind]))
    options = {} if seed % 6 < 4 else {"lr": 0.1}
    if seed % 6 == 5:
        options["adagrad"] = job.keyed_table("sums", dim, scale=0)
    far, near, rest = random_modules(random, table, torch.from_numpy(table[IDS]), options)
    optimizers = [PYTORCHS[kind](near.parameters(), lr=0.1)]
    optimizers += [] if options else [kind(far, lr=0.1)]
    met = set()
    for turn in range(8):
        count = int(random.choice([5, 300, 2000]))
        places = (torch.rand(count) ** 3 * (turn + 1) * len(IDS) / 8).long()
        others, learns = rest(count), random.random() < 0.7
        with torch.set_grad_enabled(learns):
            results = far(IDS[places], *others), near(places, *others)
        torch.testing.assert_close(*results, rtol=1e-3, atol=1e-3)
        if not learns:
            continue
        met.update(places.tolist())
        gradient = 1 + torch.rand_like(results[0])  # No sum is so small that rounding matters.
        for each in results:
            each.backward(gradient)
        if kind is Adam and not near.weight.grad.is_sparse:
            touched = places[places != near.padding_idx] if near.padding_idx == 0 else places
            rows, whole = touched.unique(), near.weight.grad
            near.weight.grad = torch.sparse_coo_tensor(rows[None], whole[rows], whole.shape)
        for each in optimizers:
            each.step()
            each.zero_grad()
    first = int(near.padding_idx == 0)
    rows = torch.from_numpy(table[IDS[first:]])
    torch.testing.assert_close(rows, near.weight[first:], rtol=1e-3, atol=1e-3)
    assert set(table.keys()) == set(IDS[list(met)].tolist()) - {near.padding_idx}


@pytest.mark.parametrize("clip", [torch.nn.utils.clip_grad_norm_, fairfetch.torch.clip_grad_norm_])
def test_gradients_are_scaled_and_clipped_as_a_dense_tables(keyed, dense, clip):
    batches, norms = (places(), places()), []
    for table, ids in (keyed, IDS), (dense, torch.arange(len(IDS))):
        optimizer, scaler = SGD(module := EmbeddingBag(table), lr=1), torch.amp.GradScaler("cpu")
        for batch in batches:
            scaler.scale(module(ids[batch]).sum()).backward()
        scaler.unscale_(optimizer)
        norms.append(clip(module.parameters(), 1.0))
        scaler.step(optimizer)
    torch.testing.assert_close(*norms)
    torch.testing.assert_close(keyed[IDS], dense[:])


def train_in_a_rank(rank):
    with fairfetch.Job(node=rank % 2) as job:
        torch.distributed.barrier()
        table = job.keyed_table("ranks", 8, optimizer=Adagrad)  # All make it at once.
        near = torch.nn.EmbeddingBag.from_pretrained(torch.from_numpy(table[IDS]), False)
        far = EmbeddingBag(table)
        models = DistributedDataParallel(far), DistributedDataParallel(near)
        optimizers = Adagrad(far, lr=0.1), torch.optim.Adagrad(near.parameters(), lr=0.1)
        torch.manual_seed(rank)
        for _ in range(4):
            batch = places()
            for model, optimizer, ids in zip(models, optimizers, (IDS[batch], batch)):
                model(ids).sum().backward()
                optimizer.step()
                optimizer.zero_grad()
        torch.testing.assert_close(torch.from_numpy(table[IDS]), near.weight)


def test_ranks_make_one_table_and_train_it_together(job, tmp_path):
    with started_ranks(3, tmp_path) as in_each_rank:
        in_each_rank(train_in_a_rank)


def test_only_a_lookup_that_learns_makes_rows(job, keyed, dense):
    (sealed,) = job.snapshot({"sealed": keyed})
    bags, batch = EmbeddingBagCollection([keyed, dense, sealed, keyed], frozen=[2]), places()
    unsigned = torch.from_numpy(IDS[batch].numpy().view(np.uint64))
    inputs = [(IDS[batch].ravel(), torch.arange(0, 800, 4)), batch, IDS[batch], unsigned]

    def look_up():
        bags.hint(inputs)
        first, *rest = bags(inputs)
        torch.testing.assert_close(rest, [first] * 3)
        return len(keyed)

    with torch.no_grad():
        assert look_up() == 0
    bags.requires_grad_(False)
    assert look_up() == 0
    bags.requires_grad_(True)
    assert look_up() == len(batch.unique()) and len(sealed) == 0


def reloaded(anything, is_zip=True, **options):
    torch.save(anything, file := io.BytesIO(), _use_new_zipfile_serialization=is_zip)
    return torch.load(io.BytesIO(file.getvalue()), **options)


WAYS = "restore", "snapshot", "file", "state_dict", "save", "old save", "deepcopy"


@pytest.mark.parametrize("made_for", [None, Adam])
@pytest.mark.parametrize("way", WAYS)
def test_training_goes_on_from_a_checkpoint(job, way, made_for, tmp_path):
    keyed = job.keyed_table("keyed", 24, optimizer=made_for)
    module = EmbeddingBag(keyed)
    optimizer, later = Adam([module], lr=0.1), IDS[places()]
    step(module, optimizer, IDS[places(1000)])
    job.snapshot({"saved/keyed": keyed})
    keys = keyed.keys()
    saved = {
        "restore": lambda: job.table("saved/keyed"),
        "snapshot": lambda: job.table("saved/keyed"),
        "file": lambda: output(FAIRFETCH, "get", "saved", tmp_path / "saved"),
        "old save": lambda: reloaded((module, optimizer), is_zip=False, weights_only=False),
        "state_dict": lambda: reloaded((module.state_dict(), optimizer.state_dict())),
        "save": lambda: reloaded((module, optimizer), weights_only=False),
        "deepcopy": lambda: copy.deepcopy((module, optimizer)),
    }[way]()
    step(module, optimizer, later)
    expected = keyed[IDS]

    if way == "restore":
        job.restore({keyed: saved})
    elif way == "snapshot":
        module = EmbeddingBag(job.snapshot({"keyed": saved}, writable=True, replace=True)[0])
        optimizer = Adam([module], lr=0.1)
    elif way == "file":
        output(FAIRFETCH, "put", "again", tmp_path / "saved")
        module = EmbeddingBag(job.table("again/keyed"))
        optimizer = Adam([module], lr=0.1)
    elif way == "state_dict":
        module.load_state_dict(saved[0])
        optimizer.load_state_dict(saved[1])
    else:
        module, optimizer = saved
    assert_array_equal(module.table.keys(), keys)
    step(module, optimizer, later)
    assert_array_equal(module.table[IDS], expected)
    assert len(module.table) == len(np.union1d(keys, later))


def test_old_ids_go_on_learning_when_the_state_has_no_room_for_new_ones():
    credential = output(FAIRFETCH, "tenant", "add", "small", "--quota", "1M").split()[-1]
    with fairfetch.Job(credential=credential) as job:
        module, old = Embedding(table := job.keyed_table("t", 64)), IDS[:100]
        step(module, optimizer := Adam([module], lr=0.1), old)
        earlier = copy.deepcopy((module.state_dict(), optimizer.state_dict()))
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
        module.load_state_dict(earlier[0])
        optimizer.load_state_dict(earlier[1])
        assert len(table) == len(old)


def test_the_padding_is_zeros_unless_it_has_been_given_a_row(keyed):
    module, ids = Embedding(keyed, padding_idx=7, lr=1), torch.tensor([[7, 1], [2, 7]])
    before = keyed[[1, 2]]
    for each in ids, ids[0, 0]:
        assert not module(each)[each == 7].any()
        module(each).sum().backward()
    assert list(keyed) == [1, 2] and (keyed[[1, 2]] == before - 1).all()
    keyed[7] = 3
    assert (module(ids)[ids == 7] == 3).all()


def test_a_padding_that_is_set_later_is_checked_as_one_that_is_given(keyed, dense):
    with pytest.raises(ValueError, match="padding_idx"):
        EmbeddingBag(keyed).padding_idx = -2
    bags = EmbeddingBag(dense, "sum")
    bags.padding_idx = -1
    assert_array_equal(bags(torch.tensor([[1, len(IDS) - 1]])).detach()[0], dense[1])
    with pytest.raises(ValueError, match="padding_idx"):
        bags.table = dense[:9].copy()


def test_what_takes_a_sequence_refuses_it(keyed):
    keyed[[100, 200]] = 1
    for take in torch.tensor, lambda rows: list(torch.utils.data.DataLoader(rows)):
        with pytest.raises((TypeError, ValueError)):
            take(keyed)


def test_mistakes(job, keyed, dense):
    with pytest.raises(ValueError, match="padding_idx"):
        Embedding(keyed, padding_idx=-1)
    with pytest.raises(ValueError, match="scale=0"):
        Embedding(keyed, lr=0.1, adagrad=job.keyed_table("sums", 1))
    with pytest.raises(RuntimeError, match="weight_keys"):
        Embedding(keyed).load_state_dict(Embedding(dense).state_dict())
    with pytest.raises(RuntimeError, match="rows under keys"):
        Embedding(dense).load_state_dict(Embedding(keyed).state_dict(), strict=False)
    optimizers = [Adam(Embedding(each)) for each in (keyed, dense)]
    for own, other in optimizers, optimizers[::-1]:
        with pytest.raises(ValueError, match="doesn't fit"):
            own.load_state_dict(other.state_dict())
    with pytest.raises(RuntimeError, match="change a clone"):
        Embedding(keyed).state_dict()["weight"].zero_()
    with pytest.raises(RuntimeError, match="can't be averaged"):
        torch.optim.swa_utils.AveragedModel(Embedding(keyed)).update_parameters(Embedding(keyed))
    assert len(keyed) == 0


def test_the_example_resumes_while_it_is_served(job):
    def start(*words):
        command = [sys.executable, SOURCE / "examples" / "raw_ids.py", *words]
        return subprocess.Popen(command, stdout=subprocess.PIPE, text=True)

    def served():
        return float(server.stdout.readline().split()[1])

    with start("serve") as server:
        try:
            assert served() < 0.6
            with start("train", "--steps", "1000000") as trainer:
                assert trainer.stdout.readline() == "starting after step 0\n"
                assert trainer.stdout.readline().startswith("saved step 50,")
                trainer.kill()
            done = max(int(x.name.split("/")[2]) for x in job.entries("raw-ids/checkpoints/"))
            printed = output(sys.executable, *trainer.args[1:-1], done + 200)
            assert printed.startswith(f"starting after step {done}\n")
            assert printed.endswith(f"saved step {done + 200}, with 5000 users\n")
            while served() < 0.9:
                pass
        finally:
            server.kill()


@pytest.mark.xfail(strict=True, raises=CheckpointException, reason="a state's rows are a copy")
def test_a_distributed_checkpoint_loads(keyed, tmp_path):
    module = Embedding(keyed)
    keyed[ODD_IDS] = 1
    distributed_checkpoint.save(module.state_dict(), checkpoint_id=tmp_path)
    keyed[ODD_IDS] = 2
    distributed_checkpoint.load(state := module.state_dict(), checkpoint_id=tmp_path)
    module.load_state_dict(state)
    assert (keyed[ODD_IDS] == 1).all()
