"""A table that is stored for an optimizer keeps that one's states in its own blocks."""

import copy
import ctypes

import numpy as np
import pytest
import torch
from test_torch_optimizers import (
    ROWS, WIDTH, Pair, each_kind, each_with_state, job, names, pickled, saved_whole, store,
)

import fairfetch
import fairfetch.torch as far
from fairfetch._core.abi import lib
from fairfetch._tables.step_abi import CStep, Method, Terms, open_state

__all__ = ["job"]


def trained(job, kind, *shape_and_dtype):
    pair = Pair(job, kind, *shape_and_dtype, made_for=kind)
    pair.train(2)
    return pair


def state_of(optimizer):
    (saved,) = optimizer.state_dict()["state"][0]["tables"]
    return saved["rows"]


def states_of(job, table):
    return list(job.entries(f".state/{table.region._id}."))


@each_kind
@pytest.mark.parametrize("dtype", [torch.float32, torch.float16, torch.bfloat16, torch.float64])
def test_steps_equal_the_references(job, kind, dtype):
    pair = trained(job, kind, (ROWS, WIDTH), dtype)
    sizes = [each.size_bytes for each in states_of(job, pair.far.table)]
    assert sizes == ([] if kind is far.SGD else [4096])


@each_with_state
@pytest.mark.parametrize("shape", [(1, 1), (70000, 1), (999, 128), (200, 333), (100, 1024)])
def test_states_equal_those_that_lie_apart(job, kind, shape):
    inline, apart = trained(job, kind, shape), Pair(job, kind, shape)
    apart.train(2)
    assert torch.equal(state_of(inline.optimizer), state_of(apart.optimizer))


@pytest.mark.parametrize("kind, width, rows", [
    (far.RowWiseAdagrad, 64, 15), (far.RowWiseAdagrad, 256, 3), (far.RowWiseAdagrad, 512, 2),
    (far.Adam, 64, 5), (far.Adam, 128, 2), (far.Adam, 200, 5), (far.SGD, 64, 16),
])
def test_the_states_take_at_most_a_third_more_memory(job, kind, width, rows):
    table = job.empty(next(names), (100, width), "f4", optimizer=kind)
    assert table.region.block_bytes == rows * width * 4


@each_with_state
@pytest.mark.parametrize("width", [16, 64, 100])
def test_writes_and_appends_leave_the_states_alone(job, kind, width):
    pair = trained(job, kind, (ROWS, width))
    table, before = pair.far.table, state_of(pair.optimizer).clone()
    rows = np.array(table)
    table[:] = rows
    table[np.arange(ROWS)] = rows
    table.add(np.arange(ROWS), 0 * rows)
    pair.far.load_state_dict(copy.deepcopy(pair.far.state_dict()))
    table.append(rows)
    assert torch.equal(state_of(pair.optimizer), torch.cat([before, 0 * before]))


def test_appended_rows_take_steps(job):
    chunks = iter([np.zeros((5, 64), "f4")] * 2)
    table = job.store("grown", chunks, writable=True, optimizer=far.Adagrad)
    module = far.Embedding(table)
    optimizer = far.Adagrad(module, lr=1)
    module(torch.tensor(table.append(torch.zeros(5000, 64)))).sum().backward()
    optimizer.step()
    assert table[:, 0].tolist() == [0] * 10 + [-1] * 5000
    assert state_of(optimizer)[:, 63].tolist() == [0] * 10 + [1] * 5000


def test_another_rule_has_a_state_of_its_own(job):
    pair = Pair(job, far.Adagrad, made_for=far.Adam)
    adam = far.Adam([far.Embedding(pair.far.table)])
    pair.train(2)
    assert not state_of(adam).any()


def test_a_table_whose_state_is_deleted_starts_afresh(job):
    pair = trained(job, far.Adagrad)
    job.delete(*(each.name for each in states_of(job, pair.far.table)))
    with pytest.raises(fairfetch.Error):
        pair.optimizer.step()
    pair.optimizer = far.Adagrad([pair.far], lr=0.1)
    pair.reference = torch.optim.Adagrad(pair.near.parameters(), lr=0.1)
    pair.train(2)


@each_with_state
def test_a_snapshot_keeps_them_inline(job, kind):
    pair = trained(job, kind)
    (sealed,) = job.snapshot({next(names): pair.far.table})
    pair.optimizer.step()
    pair.far = far.Embedding(*job.snapshot({next(names): sealed}, writable=True))
    pair.optimizer = kind([pair.far], lr=0.1)
    pair.train(2)
    assert [each.size_bytes for each in states_of(job, pair.far.table)] == [4096]


@each_with_state
@pytest.mark.parametrize("was_inline, is_inline", [(True, True), (True, False), (False, True)])
def test_a_checkpoint_loads_into_either_layout(job, kind, was_inline, is_inline):
    pair = Pair(job, kind, made_for=kind if was_inline else None)
    pair.train(2)
    weights, state = copy.deepcopy([pair.far.state_dict(), pair.optimizer.state_dict()])
    pair.far = far.Embedding(store(job, torch.zeros(ROWS, WIDTH), kind if is_inline else None))
    pair.optimizer = kind([pair.far], lr=7)
    pair.optimizer.load_state_dict(state)
    pair.far.load_state_dict(weights)
    pair.train(2)


@pytest.mark.parametrize("copied", [copy.deepcopy, pickled, saved_whole])
def test_a_copy_goes_on_from_the_same_state(job, copied):
    pair = trained(job, far.Adam)
    pair.far, pair.optimizer = copied((pair.far, pair.optimizer))
    pair.train(2)


def test_a_state_dict_is_a_view_that_another_node_sees_change(job):
    pair = trained(job, far.RowWiseAdagrad)
    with fairfetch.Job(node=1) as other:
        module = far.Embedding(other.table(pair.far.table.region.name))
        theirs = state_of(far.RowWiseAdagrad([module]))
        for _ in range(2):
            assert torch.equal(theirs, state_of(pair.optimizer))
            pair.train(1)
        theirs[7] = 5
    assert state_of(pair.optimizer)[7] == 5


@pytest.mark.parametrize("error, array, options", [
    (ValueError, np.zeros((2, 2), "f4"), {"optimizer": far.Adam}),
    (TypeError, np.zeros((2, 2), "f4"), {"writable": True, "optimizer": torch.optim.Adam}),
    (ValueError, np.zeros(2, "f4"), {"writable": True, "optimizer": far.Adam}),
    (fairfetch.Error, np.zeros((2, 2), "i4"), {"writable": True, "optimizer": far.Adam}),
])
def test_what_no_optimizer_can_train_is_refused(job, error, array, options):
    before = job.regions()
    with pytest.raises(error):
        job.store(next(names), array, **options)
    assert job.regions() == before


def test_a_store_that_fails_leaves_no_state(job):
    def chunks():
        yield np.zeros((2, 2), "f4")
        raise KeyError

    before = job.regions()
    with pytest.raises(KeyError):
        job.store(next(names), chunks(), writable=True, optimizer=far.Adam)
    assert job.regions() == before


@pytest.mark.parametrize("made_for", [None, far.Adam])
def test_the_c_calls_find_and_read_a_state_wherever_it_lies(job, made_for):
    table = store(job, torch.zeros(ROWS, WIDTH), made_for)
    with pytest.raises(fairfetch.Error) as raised:
        open_state(table, Method.ADAGRAD, creates=False)
    assert raised.value.status == fairfetch.Status.NOT_FOUND
    optimizer = far.Adam([far.Embedding(table)])
    (state,) = optimizer._states.values()
    expected = state_of(optimizer).normal_().numpy()
    ids = np.random.default_rng(1).integers(ROWS, size=2 * ROWS)
    step = CStep(table, Terms(Method.ADAM), state.rows).of(ids, np.empty_like(expected[ids]))
    assert lib.ff_get_states(ctypes.byref(step)) == 0
    np.testing.assert_array_equal(step.data, expected[ids])
    beyond = step.of([ROWS], step.data)
    assert lib.ff_get_states(ctypes.byref(beyond)) == fairfetch.Status.OUT_OF_RANGE
