"""A write to a table's state does what PyTorch's would, or is refused."""

import contextlib
import copy
import io
import os
import pickle
import signal

import numpy as np
import pytest
import torch
from test_torch_passes import ROWS, WIDTH, job, store  # noqa: F401
from torch.distributed import checkpoint
from torch.distributed.checkpoint.state_dict import get_model_state_dict

from fairfetch._tables import state as _state
from fairfetch.torch import SGD, Embedding, EmbeddingBagCollection, as_array, as_tensor

ALL = torch.arange(ROWS)


@pytest.fixture(params=[(torch.float32, 1 << 20), (torch.bfloat16, 100)], ids=["memory", "file"])
def far(request, job, monkeypatch):  # noqa: F811
    monkeypatch.setattr(_state, "STEP_BYTES", request.param[1])
    return Embedding(store(job, torch.randn(ROWS, WIDTH).to(request.param[0])), lr=1)


def rows_of(module):
    return module(ALL).detach()


@pytest.mark.parametrize("mode", [contextlib.nullcontext, torch.no_grad, torch.inference_mode])
def test_writes_are_stored(far, mode):
    near = torch.nn.Embedding.from_pretrained(rows_of(far).clone())
    with mode():
        states = [globals() | {"w": each.state_dict()["weight"]} for each in (near, far)]
    for statement in [
        "w += 1",
        "w.data.mul_(2)",
        "w[40, -1] = 9",
        "w[..., 2:4] = 3",
        "w[[1, 49]] = w[[49, 1]]",
        "w[w > 4] = 0",
        "w.T[1].neg_()",
        "w.view(torch.uint8)[7:9].zero_()",
        "w.reshape(-1).contiguous().to('cpu')[11:30:3] = 1",
        "w[:0].add_(1); w.clone().zero_(); w.double().zero_(); w.T.reshape(-1).zero_()",
        "for row in w: row[0] = 5",
        "copy.copy(w)[1] = 8",
        "torch._foreach_add_(list(w.chunk(3)) + [w[3]], 1)",
        "torch.manual_seed(1); torch.nn.init.normal_(w[20:])",
    ]:
        with mode():
            for names in states:
                exec(statement, names)
        assert torch.equal(rows_of(far), near.weight), statement
        assert torch.equal(states[1]["w"], near.weight), statement


def test_a_conjugate_is_read_and_written_as_one(job):  # noqa: F811
    plain = torch.randn(ROWS, WIDTH, dtype=torch.complex64)
    module = Embedding(store(job, plain))
    state = module.state_dict()["weight"]
    for view in torch.conj, lambda each: each.conj().imag:
        assert torch.equal(view(state) + 1, view(plain) + 1)
        assert torch.equal(pickle.loads(pickle.dumps(view(state))), view(plain))
        for each in state, plain:
            view(each).add_(view(each).clone().abs()).mul_(1j if view is torch.conj else 2)
        assert torch.equal(rows_of(module), plain)


def test_a_state_may_be_changed_again_after_it_is_loaded(far):
    state = far.state_dict()
    state["weight"].fill_(1)
    far.load_state_dict(state)
    state["weight"] += 1
    assert torch.all(rows_of(far) == 2)


@pytest.mark.filterwarnings("ignore:torch.distributed is")
def test_a_checkpoint_is_loaded_whatever_was_computed_before(far, tmp_path):
    state, saved = far.state_dict(), rows_of(far)
    checkpoint.save(state, checkpoint_id=tmp_path)
    far.table[1] = far.table[2]
    state["weight"].norm()
    checkpoint.load(state, checkpoint_id=tmp_path)
    assert torch.equal(rows_of(far), saved)
    far(ALL).sum().backward()
    state["weight"].fill_(1)
    assert torch.all(rows_of(far) == 1)


@pytest.mark.filterwarnings("ignore:torch.distributed is")
@pytest.mark.parametrize(
    "statement",
    [
        "w.norm(); optimizer.step()",
        "w.norm(); far.load_state_dict({'weight': torch.zeros_like(w)})",
        "optimizer.step(); checkpoint.save({'weight': w}, checkpoint_id=tmp_path)",
        "optimizer.step(); w.norm()",
        "optimizer.step(); w.norm(); w.zero_()",
        "optimizer.step(); w.norm(); far.load_state_dict({'weight': w.clone()})",
    ],
)
def test_a_state_that_was_only_looked_at_can_be_overwritten(job, tmp_path, statement):  # noqa: F811
    far = Embedding(store(job, torch.randn(ROWS, WIDTH)))
    optimizer, weight = SGD(far, 1), far.state_dict()["weight"]
    far(ALL).sum().backward()
    exec(statement, globals(), {"w": weight, **locals()})
    weight.copy_(torch.ones(ROWS, WIDTH))
    assert torch.all(rows_of(far) == 1)


@pytest.mark.parametrize(
    "statement",
    [
        "w.data = w + 1",
        "w.set_(w + 1)",
        "torch.empty(0).set_(w).zero_()",
        "w.resize_(1)",
        "w.untyped_storage().fill_(0)",
        "w.untyped_storage()[3] = 0",
        "w.untyped_storage().copy_((w + 1).untyped_storage())",
        "w.untyped_storage().byteswap(w.dtype)",
        "w.storage().fill_(0)",
        "torch.empty(0).set_(w.untyped_storage()).zero_()",
        "torch.nn.functional.batch_norm(w + 1, *as_tensor(table[:2]), training=True)",
        "w.apply_(abs)",
        "w.numpy()[0] = 1",
        "np.asarray(w)[0] = 1",
        "as_tensor(as_array(w)).zero_()",
        "np.from_dlpack(w)",
        "other = torch.empty(0); other.data = w; other.zero_()",
        "torch.add(w, 1, out=w[0])",
        "as_tensor(table[3]).zero_()",
        "as_tensor(table[:])[3, 0] = 1",
    ],
)
def test_other_writes_are_refused(job, statement):  # noqa: F811
    table = store(job, torch.full((ROWS, WIDTH), -1.0))
    weight = Embedding(table).state_dict()["weight"]
    with pytest.raises((RuntimeError, ValueError)):
        exec(statement, globals() | {"w": weight, "table": table})
    assert torch.all(weight == -1) and np.all(table[:] == -1)


@pytest.mark.timed
def test_no_pointer_changes_a_state(far):
    array = as_array(far.state_dict()["weight"]).view(np.uint8)
    if (worker := os.fork()) == 0:
        signal.signal(signal.SIGSEGV, signal.SIG_DFL)
        torch.from_numpy(array)[0] = 1
        os._exit(0)
    assert os.WTERMSIG(os.waitpid(worker, 0)[1]) == signal.SIGSEGV


@pytest.mark.timed
def test_a_write_to_raw_storage_is_stored_or_refused(job):  # noqa: F811
    module = Embedding(store(job, torch.ones(ROWS, WIDTH)))
    if (worker := os.fork()) == 0:
        signal.signal(signal.SIGSEGV, signal.SIG_DFL)
        try:
            module.state_dict()["weight"].untyped_storage().fill_(0)
            os._exit(int(rows_of(module).any()))
        finally:
            os._exit(0)
    assert os.waitstatus_to_exitcode(os.waitpid(worker, 0)[1]) == 0


def test_raw_storage_can_be_read(far):
    weight = far.state_dict()["weight"]
    storage = weight.untyped_storage()
    assert storage.data_ptr() == weight.data_ptr() and storage.nbytes() == weight.nbytes
    for each in storage, storage.clone(), copy.deepcopy(storage):
        assert torch.equal(torch.empty(0, dtype=weight.dtype).set_(each), weight.flatten())


@pytest.mark.parametrize("mode", [torch.enable_grad, torch.inference_mode])
@pytest.mark.parametrize(
    "normalise",
    [
        lambda x, *statistics: torch.nn.functional.batch_norm(x, *statistics, training=True),
        lambda x, *statistics: torch.nn.functional.instance_norm(x, *statistics),
        lambda x, *statistics: torch.batch_norm_update_stats(x, *statistics, 0.1),
    ],
)
def test_running_statistics_are_stored(job, normalise, mode):  # noqa: F811
    plain, batch = torch.ones(2, WIDTH), torch.randn(3, WIDTH, 5)
    table = store(job, plain)
    with mode():
        for rows in plain, Embedding(table).state_dict()["weight"]:
            normalise(batch, *rows)
        torch.nn.functional.batch_norm(batch, *as_tensor(table[:]))  # It only reads them.
    assert np.array_equal(table[:], plain)


def test_a_sealed_tables_state_is_not_changed(job):  # noqa: F811
    far = Embedding(store(job, torch.zeros(ROWS, WIDTH), writable=False))
    with pytest.raises(RuntimeError, match="is sealed"):
        far.state_dict()["weight"].add_(1)


def saved_and_loaded(state):
    torch.save(state, file := io.BytesIO())
    return torch.load(io.BytesIO(file.getvalue()), weights_only=True)


def queued(state):
    queue = torch.multiprocessing.SimpleQueue()
    queue.put(state)
    return queue.get()


@pytest.mark.parametrize(
    "copied", [copy.deepcopy, saved_and_loaded, queued, lambda x: pickle.loads(pickle.dumps(x))]
)
def test_a_copy_of_a_state_is_plain(far, copied):
    before, state = rows_of(far), far.state_dict()
    weight = copied(state)["weight"]
    state["weight"].zero_()
    assert type(weight) is torch.Tensor and torch.equal(weight, before)
    weight += 1
    assert not rows_of(far).any() and not state["weight"].any()


def test_a_distributed_checkpoint_is_loaded_in_place(far, tmp_path):
    before = rows_of(far)
    checkpoint.save(far.state_dict(), checkpoint_id=tmp_path)
    state = far.state_dict()
    far(ALL).sum().backward()
    checkpoint.load(state, checkpoint_id=tmp_path)
    assert torch.equal(rows_of(far), before) and torch.equal(state["weight"], before)


def test_the_helper_of_distributed_checkpoints_gives_a_state(job):  # noqa: F811
    model = torch.nn.Sequential(Embedding(store(job, torch.zeros(ROWS, WIDTH))))
    model.append(EmbeddingBagCollection([model[0].table]))
    assert list(get_model_state_dict(model)) == ["0.weight", "1.0.weight"]


def test_a_collective_does_not_write_a_state(far, tmp_path):
    torch.distributed.init_process_group("gloo", f"file://{tmp_path}/group", rank=0, world_size=1)
    try:
        with pytest.raises(RuntimeError, match="clone"):
            torch.distributed.all_reduce(far.state_dict()["weight"])
    finally:
        torch.distributed.destroy_process_group()


@pytest.mark.parametrize("workers", [0, 1])
def test_read_only_rows_make_batches_and_gradients(job, workers):  # noqa: F811
    weights = torch.randn(ROWS, WIDTH)
    rows = [as_tensor(row) for row in store(job, weights)]
    (batch,) = torch.utils.data.DataLoader(rows, ROWS, num_workers=workers)
    assert torch.equal(batch.add_(1), weights + 1) and rows[3].tolist() == weights[3].tolist()
    scale = torch.ones(WIDTH, requires_grad=True)
    (rows[3] @ scale).backward()
    assert torch.equal(scale.grad, weights[3])
