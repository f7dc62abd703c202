"""A step of several writes is one to a snapshot, and its error says whether any was made."""

import sys

import numpy as np
import pytest
import torch
from harness import FAIRFETCH, output
from test_torch_optimizers import job, names  # noqa: F401
from watched_steps import watch_steps

import fairfetch
import fairfetch.torch as far
from fairfetch._core.abi import lib
from fairfetch.table import update

pytestmark = pytest.mark.timed
IDS = torch.tensor([0])
LONG = 2048  # Such rows span blocks.


def zeros(job, width):  # noqa: F811
    return job.store(next(names), np.zeros((4, width), "f4"), writable=True, torn_rows=True)


def by_adam(job):  # noqa: F811
    return [module := far.Embedding(zeros(job, 4))], far.Adam(module).step


def with_long_rows(job):  # noqa: F811
    modules = [far.Embedding(zeros(job, each)) for each in (4, LONG)]
    return modules, far.SGD(modules).step


def by_a_rate(job):  # noqa: F811
    return [far.Embedding(zeros(job, each), lr=1) for each in (4, LONG)], int


def with_common_sums(job):  # noqa: F811
    sums = zeros(job, 1)
    return [far.Embedding(zeros(job, 4), lr=1, adagrad=sums) for _ in range(2)], int


def step_with_a_pause(modules, step, monkeypatch, pause):
    """It comes before each add that follows another write."""
    def paused(*arguments, **keywords):
        if any(each.table[:].any() for each in modules):
            pause()
        update(*arguments, **keywords)

    for name, module in list(sys.modules.items()):
        if name.startswith("fairfetch._") and vars(module).get("update") is update:
            monkeypatch.setattr(module, "update", paused)
    sum(each(IDS).sum() for each in modules).backward()
    step()


def fail():
    raise fairfetch.Error(fairfetch.Status.UNAVAILABLE, "the agent is away")


each_step = pytest.mark.parametrize("make", [by_adam, with_long_rows, by_a_rate, with_common_sums])


@each_step
def test_a_failure_after_a_write_leaves_the_step_in_doubt(job, make, monkeypatch):  # noqa: F811
    with pytest.raises(fairfetch.Error, match="agent is away") as raised:
        step_with_a_pause(*make(job), monkeypatch, fail)
    assert raised.value.status == fairfetch.Status.WRITE_UNKNOWN


@each_step
def test_one_step_for_snapshots_encloses_all_its_writes(job, make, monkeypatch):  # noqa: F811
    def begin():
        began_late.append(any(each.table[:].any() for each in modules))

    def end():
        began_late.pop()

    (modules, step), began_late, outermost = make(job), [], []
    watch_steps(monkeypatch, begin, end)
    step_with_a_pause(modules, step, monkeypatch, lambda: outermost.extend(began_late[:1]))
    assert outermost == [False] and not began_late


@pytest.mark.parametrize(
    "statement", ["module.load_state_dict({'weight': weight + 1})", "weight += 1"]
)
def test_a_load_that_fails_half_way_is_in_doubt(job, monkeypatch, statement):  # noqa: F811
    def write_once(table, ids, rows):
        return fail() if table[:].any() else update([(table, ids, rows)], adds=False)

    module = far.Embedding(zeros(job, 4))
    monkeypatch.setattr(fairfetch._tables.state, "STEP_BYTES", 32)
    monkeypatch.setattr(fairfetch.Table, "__setitem__", write_once)
    with pytest.raises(fairfetch.Error) as raised:
        exec(statement, {"module": module, **module.state_dict()})
    assert raised.value.status == fairfetch.Status.WRITE_UNKNOWN


def test_a_first_write_that_fails_leaves_an_array_as_it_is(job, monkeypatch):  # noqa: F811
    modules = [far.Embedding(each, lr=1) for each in (np.zeros((4, 4)), zeros(job, 4))]
    monkeypatch.setattr(lib, "ff_step_bags", lambda *_: fail())
    with pytest.raises(fairfetch.Error) as raised:
        sum(each(IDS).sum() for each in modules).backward()
    assert raised.value.status == fairfetch.Status.UNAVAILABLE and not modules[0].table.any()


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16])
@pytest.mark.parametrize("width", [4096, 2560, 2049])
def test_long_rows_of_16_bits_round_once(job, dtype, width):  # noqa: F811
    torch.manual_seed(1)
    weights, gradient = torch.randn(2, 20, width).to(dtype)
    module = far.Embedding(job.store(next(names), weights, writable=True, torn_rows=True))
    optimizer, ids = far.SGD(module, 0.375), torch.tensor([19, 0, 7, 8])
    module(ids).backward(gradient[ids])
    optimizer.step()
    weights[ids] = (weights.float() - 0.375 * gradient.float()).to(dtype)[ids]
    assert torch.equal(module(torch.arange(20)), weights)


@pytest.mark.parametrize("status", ["FULL", "DATA_LOST", "CORRUPT"])
def test_a_refusal_of_some_blocks_leaves_the_step_in_doubt(job, monkeypatch, status):  # noqa: F811
    module = far.Embedding(zeros(job, 4), lr=1)
    monkeypatch.setattr(lib, "ff_step_bags", lambda *_: fairfetch.Status[status])
    with pytest.raises(fairfetch.Error) as raised:
        module(IDS).sum().backward()
    assert raised.value.status.name == "WRITE_UNKNOWN"
    assert raised.value.__cause__.status.name == status


@pytest.mark.parametrize("rows", [1, 20_000])
@pytest.mark.parametrize("lost", [0, 1])
def test_a_revoked_table_leaves_a_partly_made_step_in_doubt(job, rows, lost):  # noqa: F811
    tables, tenant = [job.empty(next(names), (rows, 16), "f4") for _ in range(2)], next(names) + "t"
    credential = output(FAIRFETCH, "tenant", "add", tenant).split()[-1]
    granted = [f"default/{each.region.name}" for each in tables]
    for name in granted:
        output(FAIRFETCH, "region", "grant", name, tenant, "--write")
    with fairfetch.Job(credential=credential, timeout_ms=60_000) as grantee:
        modules = [far.Embedding(grantee.table(name)) for name in granted]
        optimizer = far.SGD(modules, lr=1)
        sum(each(torch.arange(rows)).sum() for each in modules).backward()
        output(FAIRFETCH, "region", "revoke", granted[lost], tenant)
        with pytest.raises(fairfetch.Error) as raised:
            optimizer.step()
    assert raised.value.status.name == ("WRITE_UNKNOWN" if tables[1 - lost][:].any() else "DENIED")
