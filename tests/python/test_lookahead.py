"""Lookahead gives the batches that a plain loop would, and has their rows fetched before."""

import collections
import warnings
from typing import Any, Iterator

import numpy as np
import pytest
from harness import comes_true, misses_in, wait_for

import fairfetch

pytestmark = pytest.mark.filterwarnings("error:Lookahead")


class Recorder:
    def __init__(self) -> None:
        self.hints: list[Any] = []

    def hint(self, ids: Any) -> None:
        self.hints.append(ids)


@pytest.mark.parametrize("depth", [0, 1, 3, 9])
def test_each_batch_is_hinted_once_and_ahead(depth: int) -> None:
    whole, keyed, computed = Recorder(), Recorder(), Recorder()
    batches = [{"ids": n} for n in range(5)]
    vouched_for = fairfetch.Lookahead(iter(batches), whole, depth, reuses_memory=False)
    for n, batch in enumerate(vouched_for):
        assert batch is batches[n] and whole.hints == batches[:n + depth + 1]

    ahead = fairfetch.Lookahead(batches, {keyed: "ids", computed: lambda b: -b["ids"]}, depth)
    assert len(ahead) == 5 and list(ahead) == list(ahead) == batches
    assert (keyed.hints, computed.hints) == (2 * [0, 1, 2, 3, 4], 2 * [0, -1, -2, -3, -4])


def test_errors_come_in_their_turn() -> None:
    def batches() -> Iterator[list[int]]:
        yield from ([1], [99])
        raise KeyError("the third")

    with fairfetch.Job() as job:
        table = job.store("few", np.arange(10))
        ahead = iter(fairfetch.Lookahead(batches(), table, reuses_memory=False))
        assert (next(ahead), next(ahead)) == ([1], [99])
        with pytest.raises(KeyError, match="the third"):
            next(ahead)
    with pytest.raises(TypeError, match="takes no hints"):
        fairfetch.Lookahead([], {"table": 0})


@pytest.mark.timed
def test_the_rows_are_fetched_before_they_are_read() -> None:
    def are_fetched() -> bool:
        with fairfetch.Job(prefetch="off") as job:
            table = job.table("vectors")
            ahead = iter(fairfetch.Lookahead(batches, table))
            first, blocks = next(ahead), len(np.unique(batches)) // 16
            have_come = comes_true(lambda: job.stats().prefetched_blocks >= blocks, 5)
            misses = job.stats().demand_reads
            assert np.array_equal([table[ids] for ids in (first, *ahead)], vectors[batches])
            return have_come and job.stats().demand_reads - misses < 16

    random = np.random.default_rng(1)
    vectors, batches = random.random((50_000, 32)), random.integers(50_000, size=(3, 320))
    with fairfetch.Job() as loader:
        loader.store("vectors", vectors)
    wait_for(are_fetched)  # A hint that meets a stall is dropped.


def test_hints_pause_only_while_nothing_misses(monkeypatch) -> None:
    with fairfetch.Job() as loader:
        loader.store("vectors", np.zeros((50_000, 32)), replace=True)
    with fairfetch.Job(prefetch="off") as job:
        table, hinted = job.table("vectors"), []
        wait_for(lambda: misses_in(job, lambda: table[[9_000]]) == 0)
        monkeypatch.setattr(table, "hint", hinted.append)
        for step in fairfetch.Lookahead(range(300), table, depth=1):
            table[[40_000 if step == 100 else 9_000]]
        assert hinted == [*range(16), *range(102, 118)]
        hinted.clear()
        for step in fairfetch.Lookahead(range(300), table, depth=1):
            table[[10_000 + 64 * step]]
        assert hinted == list(range(300))


class Batches(list):
    def __getitem__(self, index):
        raise AssertionError("a plain loop doesn't call this")


@pytest.mark.parametrize(
    "batches",
    [
        list(range(5)),
        tuple(range(5)),
        range(5),
        Batches(range(5)),
        collections.deque(range(5)),
        np.arange(5),
        np.arange(5).view(np.memmap),
        dict.fromkeys(range(5)).keys(),
        dict(enumerate(range(5))).values(),
    ],
)
def test_a_container_is_hinted_with_no_keyword(batches):
    target = Recorder()
    seen = [(batch, len(target.hints)) for batch in fairfetch.Lookahead(batches, target)]
    assert seen == [(0, 3), (1, 4), (2, 5), (3, 5), (4, 5)] and target.hints == list(range(5))


@pytest.mark.parametrize("keywords", [{}, {"reuses_memory": False}, {"copy": True}])
def test_a_list_may_grow_during_the_loop(keywords):
    work, target = [1], Recorder()
    for vertex in fairfetch.Lookahead(work, target, **keywords):
        if vertex < 8:
            work += [2 * vertex, 2 * vertex + 1]
    assert work == target.hints == list(range(1, 16))


def test_a_list_may_be_filled_in_and_cut_short():
    work, seen = [{"ids": 0}, *9 * [None]], []
    for n, batch in enumerate(fairfetch.Lookahead(work, {Recorder(): "ids"})):
        seen.append(batch["ids"])
        work[n + 1] = {"ids": n + 1}
        if n == 3:
            del work[4:]
    assert seen == [0, 1, 2, 3]


@pytest.mark.parametrize("source", [list, iter])
def test_a_mistake_in_the_targets_is_raised(source):
    with pytest.raises(KeyError, match="idz"):
        list(fairfetch.Lookahead(source([{"ids": 0}]), {Recorder(): "idz"}, reuses_memory=False))


class Iterated(list):
    """A list by its type, but not by its iterator."""

    def __init__(self, batches):
        self.batches = batches

    def __iter__(self):
        return self.batches


@pytest.mark.parametrize("wrap", [iter, Iterated])
def test_any_other_iterable_stays_in_step_with_the_loop(wrap):
    """So nothing that it or the loop does to a batch can differ from a plain loop."""
    def batches():
        for n in range(4):
            events.append(("made", n))
            yield n

    events = []
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        for n in fairfetch.Lookahead(wrap(batches()), Recorder()):
            events.append(("used", n))
    assert events == [(event, n) for n in range(4) for event in ("made", "used")]
    (warning,) = caught
    assert "reuses_memory=False" in str(warning.message) and warning.filename == __file__


def test_a_depth_of_0_needs_no_warning():
    assert list(fairfetch.Lookahead(iter(range(3)), Recorder(), 0)) == [0, 1, 2]


@pytest.mark.parametrize("size", [1, 2, 3, 100])
@pytest.mark.parametrize("depth", [1, 2, 4])
def test_copies_outlast_a_ring_that_is_refilled_at_any_time(size, depth):
    def batches():
        ring = [{"ids": np.zeros(1, int)} for _ in range(size)]
        for n in range(2 * size + 6):
            ring[n % size]["ids"][:] = n
            yield ring[n % size]
            taken_back.append(ring[n % size])

    taken_back, kept, target = [], [], Recorder()
    for batch in fairfetch.Lookahead(batches(), {target: "ids"}, depth, copy=True):
        while taken_back:  # As the loader's thread would.
            taken_back.pop()["ids"] = np.full(1, -1)
        batch["ids"] += 100
        kept.append(batch)
        assert len(target.hints) == min(len(kept) + depth, 2 * size + 6)
    assert [batch["ids"][0] for batch in kept] == list(range(100, 2 * size + 106))
