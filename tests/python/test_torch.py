"""The embedding modules give, and learn, what PyTorch's own do."""

import multiprocessing
import pickle
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Iterator

import pytest
import torch
from harness import FAIRFETCH, SOURCE, kill_all, output

import fairfetch
from fairfetch._torch import pooling as _pooling
from fairfetch.torch import Embedding, EmbeddingBag, EmbeddingBagCollection, as_array, as_tensor

ROWS, WIDTH = 5000, 24


@pytest.fixture
def job() -> Iterator[fairfetch.Job]:
    torch.manual_seed(1)
    torch.set_num_threads(1)
    with fairfetch.Job(local_bytes=128 << 10) as attached:
        yield attached


def store(job: fairfetch.Job, weights: Any, name: str = "weights", **options: Any) -> Any:
    return job.store(name, as_array(weights), replace=True, **options)


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64, torch.float16, torch.bfloat16])
def test_lookups(job: fairfetch.Job, dtype: Any) -> None:
    weights = torch.randn(ROWS, WIDTH).to(dtype)
    store(job, weights)
    far = Embedding(job.table("weights"))
    for shape in (), (0,), (3, 0), (7,), (40, 3, 20):
        for ids in torch.randint(ROWS, shape), torch.randint(9, shape, dtype=torch.int32):
            found = far(ids)
            assert found.dtype == dtype and not found.requires_grad
            assert torch.equal(found, weights[ids.long()])
    crossed = torch.randint(ROWS, (50, 60)).T
    assert torch.equal(far(crossed), weights[crossed])
    sums = EmbeddingBag(far.table, "sum")(crossed, None, torch.ones(crossed.shape, dtype=dtype))
    torch.testing.assert_close(sums, weights[crossed].double().sum(1).to(dtype))


@pytest.mark.parametrize("mode", ["sum", "mean", "max"])
@pytest.mark.parametrize("options", [{}, {"padding_idx": 3}, {"include_last_offset": True}])
def test_bags(job: fairfetch.Job, mode: str, options: dict[str, Any]) -> None:
    weights = torch.randn(ROWS, WIDTH)
    near = torch.nn.EmbeddingBag.from_pretrained(weights, freeze=False, mode=mode, **options)
    optimizer = torch.optim.SGD(near.parameters(), lr=0.5)
    far = EmbeddingBag(store(job, weights, writable=True), mode, lr=0.5, **options)
    ids, offsets = torch.randint(6, (30,)) * 3, torch.tensor([0, 4, 4, 5, 30])
    cases = [(ids, offsets), (ids + 1, offsets), (ids[:0], offsets * 0), (ids.view(5, 6),)]
    if mode == "sum":
        cases.append((ids, offsets, torch.rand(30)))
    for case in cases:
        found, wanted = far(*case), near(*case)
        torch.testing.assert_close(found, wanted)
        optimizer.zero_grad()
        torch.autograd.backward([found, wanted], [torch.randn(found.shape)] * 2)
        optimizer.step()
        torch.testing.assert_close(as_tensor(far.table[:20]), near.weight.data[:20])


def test_lookahead_changes_no_result(job: fairfetch.Job) -> None:
    weights, batches = torch.randn(ROWS, WIDTH), torch.randint(ROWS, (30, 2000))
    far = Embedding(store(job, weights))
    for depth in 0, 1, 2, 25:
        for n, ids in enumerate(fairfetch.Lookahead(batches.clone(), far, depth)):
            if n % 7 == 3:
                ids[5] = 0  # It is no longer what was hinted.
            for _ in range(n % 3):  # Some are skipped, and some repeated.
                found = far(ids)
                assert torch.equal(found, weights[ids])
                found.zero_()


def test_a_thread_that_outlives_the_main_one(job: fairfetch.Job) -> None:
    store(job, torch.ones(ROWS, WIDTH))
    program = """if True:
        import threading, torch, fairfetch.torch
        far = fairfetch.torch.Embedding(fairfetch.Job().table("weights"))
        def serve():
            threading.main_thread().join()
            batches = fairfetch.Lookahead(torch.arange(4000).view(2, -1), far)
            print(sum(int(far(ids).sum()) for ids in batches))
        threading.Thread(target=serve).start()"""
    assert output(sys.executable, "-c", program) == f"{4000 * WIDTH}\n"


def test_a_write_after_the_hint_is_seen(job: fairfetch.Job) -> None:
    far = Embedding(store(job, torch.zeros(ROWS, WIDTH), writable=True))
    with fairfetch.Job(node=1) as other:
        writer = other.table("weights")
        for n, ids in enumerate(fairfetch.Lookahead(torch.randint(ROWS, (10, 2000)), far)):
            writer[ids.numpy()] = n
            assert torch.all(far(ids) == n)


def test_training_hints_nothing_that_its_own_update_would_void(
    job: fairfetch.Job, monkeypatch: pytest.MonkeyPatch
) -> None:
    hinted: list[Any] = []
    monkeypatch.setattr(_pooling._bags, "hint", lambda *call: hinted.extend(s[0] for s in call[2]))
    sealed = store(job, torch.zeros(ROWS, WIDTH), "sealed")
    trained = store(job, torch.zeros(ROWS, WIDTH), writable=True)
    far, ids = EmbeddingBagCollection([sealed, trained]), [torch.tensor([[1]])] * 2
    far.hint(ids)
    assert hinted == [sealed]
    far.eval().hint(ids)
    assert hinted == [sealed, sealed, trained]


@pytest.mark.timed
def test_a_hint_fetches_the_rows(job: fairfetch.Job) -> None:
    far, deadline = EmbeddingBag(store(job, torch.ones(ROWS, WIDTH))), time.monotonic() + 60
    while job.stats().prefetched_blocks == 0:
        assert time.monotonic() < deadline
        far.hint((torch.randint(ROWS, (100,)), torch.tensor([0])))


@pytest.mark.parametrize("bags", [False, True])
@pytest.mark.parametrize("adagrad", [False, True])
def test_training(job: fairfetch.Job, bags: bool, adagrad: bool) -> None:
    weights = torch.randn(ROWS, WIDTH)
    kinds = (torch.nn.EmbeddingBag, EmbeddingBag) if bags else (torch.nn.Embedding, Embedding)
    near = kinds[0].from_pretrained(weights.clone(), freeze=False, padding_idx=-ROWS)
    optimizer = (torch.optim.Adagrad if adagrad else torch.optim.SGD)(near.parameters(), lr=0.1)
    table = store(job, weights, writable=True)
    sums = store(job, torch.zeros(ROWS, WIDTH), "sums", writable=True) if adagrad else None
    far = kinds[1](table, padding_idx=-ROWS, lr=0.1, adagrad=sums)
    for ids in fairfetch.Lookahead((torch.rand(8, 300, 5) ** 2 * ROWS).long(), far):
        optimizer.zero_grad()
        for module in near, far:
            (module(ids).square().sum() / 100).backward()
        optimizer.step()
    torch.testing.assert_close(as_tensor(table[:]), near.weight.data)
    assert torch.equal(as_tensor(table[0]), weights[0])

    trained = as_tensor(table[:])
    assert not far.requires_grad_(False)(ids).requires_grad and not torch.equal(trained, weights)


def test_a_step_in_bfloat16_and_by_row(job: fairfetch.Job) -> None:
    table = store(job, torch.ones(4, 2, dtype=torch.bfloat16), writable=True)
    sums = store(job, torch.zeros(4, 1), "sums", writable=True)
    row = Embedding(table, lr=0.5, adagrad=sums)(torch.tensor([2]))
    (row * torch.tensor([1, -7])).sum().backward()
    assert sums[:].ravel().tolist() == [0, 0, 25, 0]
    steps = torch.tensor([[0, 0], [0, 0], [-0.1, 0.7], [0, 0]], dtype=torch.bfloat16)
    assert torch.equal(as_tensor(table[:]), 1 + steps)


def add_ones(far: Embedding, batches: Any) -> None:
    for ids in fairfetch.Lookahead(batches, far):
        far(ids).sum().neg().backward()


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_processes_that_train_together_lose_no_update(job: fairfetch.Job, method: str) -> None:
    far = Embedding(store(job, torch.zeros(ROWS, WIDTH), writable=True), lr=1)
    batches = torch.randint(ROWS, (3, 10, 1500))
    far.hint(batches[1, 0])
    context: Any = multiprocessing.get_context(method)
    workers = [context.Process(target=add_ones, args=(far, part)) for part in batches[1:]]
    for worker in workers:
        worker.start()
    add_ones(pickle.loads(pickle.dumps(far)), batches[0])
    for worker in workers:
        worker.join()
    counts = torch.bincount(batches.ravel(), minlength=ROWS).float()
    assert torch.equal(as_tensor(far.table[:]), counts[:, None].expand(ROWS, WIDTH))


@pytest.mark.timed
def test_a_program_outlives_its_agent_and_a_server(job: fairfetch.Job) -> None:
    def restart_agents() -> None:
        kill_all("agent")
        output(FAIRFETCH, "cluster", "up")

    def restart_a_server() -> None:
        for verb in "stop", "start":
            output(FAIRFETCH, "cluster", verb, "server", 1)

    weights, counts = torch.randn(ROWS, WIDTH), torch.zeros(ROWS)
    frozen = Embedding(store(job, weights))
    trained = Embedding(store(job, torch.zeros(ROWS, WIDTH), "trained", writable=True), lr=1)
    with ThreadPoolExecutor(1) as operator:
        # An add that is under way when its agent dies has an unknown outcome.
        for fault, trains in (restart_agents, False), (restart_a_server, True):
            ending = operator.submit(fault)
            batches = (torch.randint(ROWS, (1500,)) for _ in iter(ending.done, True))
            for ids in fairfetch.Lookahead(batches, frozen):
                assert torch.equal(frozen(ids), weights[ids])
                if trains:
                    add_ones(trained, [ids])
                    counts += torch.bincount(ids, minlength=ROWS)
            ending.result()
    assert counts.any()
    assert torch.equal(as_tensor(trained.table[:]), counts[:, None].expand(ROWS, WIDTH))


def test_what_is_refused(job: fairfetch.Job) -> None:
    sealed = store(job, torch.zeros(ROWS, WIDTH))
    writable = store(job, torch.zeros(ROWS, WIDTH), "writable", writable=True)
    cases: list[Any] = [
        (lambda: Embedding(sealed)(torch.tensor([-1])), IndexError, "id -1"),
        (lambda: Embedding(sealed)(torch.tensor([ROWS])), IndexError, f"id {ROWS}"),
        (lambda: Embedding(sealed)(torch.tensor([1.0])), TypeError, "integers"),
        (lambda: Embedding(sealed)(torch.tensor([True])), TypeError, "integers"),
        (lambda: Embedding(sealed, padding_idx=ROWS), ValueError, "padding_idx"),
        (lambda: Embedding(sealed, lr=0.1), ValueError, "writable"),
        (lambda: Embedding(writable, lr=0.1, adagrad=sealed), ValueError, "writable"),
        (lambda: Embedding(writable, lr=float("nan")), ValueError, "lr"),
        (lambda: Embedding(store(job, torch.zeros(5), "flat")), ValueError, "two axes"),
        (lambda: EmbeddingBag(sealed, "median"), ValueError, "mode"),
    ]
    for refused, error, message in cases:
        with pytest.raises(error, match=message):
            refused()


def test_the_example() -> None:
    with fairfetch.Job() as job:
        before = {each.name for each in job.entries()}
        printed = output(sys.executable, SOURCE / "examples" / "train_embeddings.py")
        assert {each.name for each in job.entries()} - before == {"train-embeddings/items"}
    assert float(printed.removeprefix("accuracy ")) > 0.9
