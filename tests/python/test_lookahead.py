"""Lookahead gives an iterator's batches as they are, and has their rows fetched before."""

import collections
import contextlib
import ctypes
import dataclasses
import mmap
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Iterator

import numpy as np
import pytest

import fairfetch


class Recorder:
    def __init__(self) -> None:
        self.hints: list[Any] = []

    def hint(self, ids: Any) -> None:
        self.hints.append(ids)


@pytest.mark.parametrize("depth", [0, 1, 3, 9])
def test_each_batch_is_hinted_once_and_ahead(depth: int) -> None:
    whole, keyed, computed = Recorder(), Recorder(), Recorder()
    batches = [{"ids": n} for n in range(5)]
    for n, batch in enumerate(fairfetch.Lookahead(iter(batches), whole, depth)):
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
        ahead = iter(fairfetch.Lookahead(batches(), table))
        assert (next(ahead), next(ahead)) == ([1], [99])
        with pytest.raises(KeyError, match="the third"):
            next(ahead)
    with pytest.raises(TypeError, match="takes no hints"):
        fairfetch.Lookahead([], {"table": 0})


def test_the_rows_are_fetched_before_they_are_read() -> None:
    random = np.random.default_rng(1)
    vectors, batches = random.random((50_000, 32)), random.integers(50_000, size=(3, 320))
    with fairfetch.Job() as loader:
        loader.store("vectors", vectors)
    with fairfetch.Job(prefetch="off") as job:
        table = job.table("vectors")
        ahead = iter(fairfetch.Lookahead(batches, table))
        first, deadline = next(ahead), time.monotonic() + 60
        while job.stats().prefetched_blocks < len(np.unique(batches)) // 16:
            assert time.monotonic() < deadline
            time.sleep(0.01)
        misses = job.stats().demand_reads
        assert np.array_equal([table[ids] for ids in (first, *ahead)], vectors[batches])
        assert job.stats().demand_reads - misses < 16


@dataclasses.dataclass(frozen=True)
class Labelled:
    ids: Any
    labels: Any


class Slotted:
    __slots__ = ("ids",)

    def __init__(self, ids: Any) -> None:
        self.ids = ids


class Calling(Slotted):
    def __call__(self) -> Any:
        return self.ids


Pair = collections.namedtuple("Pair", "ids labels")


@pytest.mark.parametrize(
    "wrap, unwrap",
    [
        (lambda ids: ids, lambda batch: batch),
        (lambda ids: ids[:], lambda batch: batch),
        (lambda ids: ids.data, lambda batch: batch),
        (lambda ids: ("text", [ids]), lambda batch: batch[1][0]),
        (lambda ids: {"ids": ids}, lambda batch: batch["ids"]),
        (lambda ids: Pair(ids.copy(), ids), lambda batch: batch.labels),
        (Slotted, lambda batch: batch.ids),
        (lambda ids: [Calling(ids)], lambda batch: batch[0]()),
        (lambda ids: np.array([ids, None], object), lambda batch: batch[0]),
        (lambda ids: (ctypes.c_long * 3).from_buffer(ids), lambda batch: batch),
        (lambda ids: collections.deque([ids]), lambda batch: batch[0]),
        (lambda ids: Labelled(ids, None), lambda batch: batch.ids),
    ],
)
def test_an_iterator_may_reuse_its_memory(wrap: Any, unwrap: Any) -> None:
    def batches() -> Iterator[Any]:
        ids = np.zeros(3, int)
        for _ in range(6):
            ids += 1
            yield wrap(ids)

    found = [list(unwrap(batch)) for batch in fairfetch.Lookahead(batches(), Recorder())]
    assert found == [[n] * 3 for n in range(1, 7)]


def test_an_iterator_may_reuse_its_containers() -> None:
    def batches() -> Iterator[Any]:
        batch: dict[str, Any] = {"ids": []}
        for n in range(6):
            batch["ids"][:], batch["step"] = [n] * n, n
            yield batch

    found = [repr(batch) for batch in fairfetch.Lookahead(batches(), Recorder())]
    assert found == [repr(batch) for batch in batches()]


@pytest.mark.parametrize("size", [2, 3, 5])
@pytest.mark.parametrize("depth", [1, 2, 4])
def test_it_may_reuse_one_container_for_several_buffers(size: int, depth: int) -> None:
    def batches() -> Iterator[Any]:
        buffers, batch = np.zeros((size, 1), int), {}
        for n in range(12):
            batch["ids"] = buffers[n % size]
            batch["ids"][:] = n
            yield batch

    found = [batch["ids"][0] for batch in fairfetch.Lookahead(batches(), Recorder(), depth)]
    assert found == list(range(12))


def test_the_programs_own_writes_to_its_batches_last() -> None:
    shared, places, ids = np.zeros(6), np.full((6, 1), np.nan), np.zeros(1, int)
    batches = ((np.add(ids, n > 0, out=ids), shared, places[n]) for n in range(6))
    for (number,), whole, place in fairfetch.Lookahead(batches, Recorder()):
        whole[number] = place[0] = number + 1
    assert shared.tolist() == places.ravel().tolist() == [1, 2, 3, 4, 5, 6]


def shifted(labels: list[int]) -> list[int]:
    def batches() -> Iterator[Any]:
        buffer = np.zeros(1, int)
        for label in labels:
            buffer[:] = label
            yield (buffer[:],)

    found = []
    for (batch,) in fairfetch.Lookahead(batches(), Recorder()):
        batch -= 1
        found.append(int(batch[0]))
    return found


def test_a_write_to_a_refilled_buffer_reaches_no_other_batch() -> None:
    assert shifted([1, 1, 1, 1, 2, 2]) == [0, 0, 0, 0, 1, 1]


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="it looks like a shared array")
def test_nor_does_it_if_no_refill_was_seen() -> None:
    assert shifted([1, 1, 1]) == [0, 0, 0]


def test_nor_if_a_refill_brings_what_the_program_wrote() -> None:
    with contextlib.suppress(RuntimeError):
        assert shifted([1, 1, 1, 0, 0, 0]) == [0, 0, 0, -1, -1, -1]


@pytest.mark.parametrize("size", [3, 4, 9])
def test_a_program_may_write_to_a_ring_that_no_thread_refills(size: int) -> None:
    def batches() -> Iterator[Any]:
        ring = [np.zeros(2, int) for _ in range(size)]
        for n in range(30):
            ring[n % size][:] = n
            yield ring[n % size]

    found = []
    for batch in fairfetch.Lookahead(batches(), Recorder()):
        batch += 100
        found.append(batch[0])
    assert found == list(range(100, 130))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it was given out before any refill")
def test_a_batch_of_a_ring_lasts_as_long_as_in_a_plain_loop() -> None:
    def batches() -> Iterator[Any]:
        ring = np.zeros((3, 1), int)
        for n in range(9):
            ring[n % 3] = n
            yield ring[n % 3]

    last = [-1]
    for batch in fairfetch.Lookahead(batches(), Recorder()):
        assert batch[0] == last[0] + 1
        last = batch


def test_a_program_may_write_to_its_last_batch_too() -> None:
    totals, last = np.zeros((8, 2)), np.zeros(2)
    for total in fairfetch.Lookahead((totals[n % 8] for n in range(32)), Recorder()):
        total += 1
        last += 1
        last = total
    assert totals[:, 0].tolist() == 7 * [8] + [7]


@pytest.mark.xfail(strict=True, raises=RuntimeError, reason="that thread may be the loader's")
def test_so_may_one_that_has_another_thread() -> None:
    with ThreadPoolExecutor() as other:
        other.submit(int).result()
        test_a_program_may_write_to_a_ring_that_no_thread_refills(3)


def test_a_refill_of_shared_memory_may_span_the_end_of_a_step() -> None:
    ring = np.frombuffer(mmap.mmap(-1, 48), np.int64).reshape(3, 2)

    def batches() -> Iterator[Any]:
        for n in range(9):
            ring[n % 3] = n
            yield ring[n % 3]

    with pytest.raises(RuntimeError, match="can't tell"):
        for n, _ in enumerate(fairfetch.Lookahead(batches(), Recorder())):
            ring[n % 3, 0] = n + 3  # As the loader's process would.


def test_a_written_view_counts_as_all_that_it_keeps_alive() -> None:
    chunks: Any = weakref.WeakValueDictionary()

    def batches() -> Iterator[Any]:
        for n in range(20):
            chunks[n] = chunk = np.zeros((4, 1 << 20))
            yield chunk[:, 0]

    for batch in fairfetch.Lookahead(batches(), {}):
        batch -= 1
        assert len(chunks) <= 8


def over_a_ring(ring: Any, depth: int, delay: int, wrap: Any = lambda buffer: buffer) -> None:
    """The loader's thread refills a buffer in the `delay`th step after it has got it back."""
    size, count = len(ring), 3 * len(ring) + 6
    due = dict.fromkeys(range(size), count)

    def batches() -> Iterator[Any]:
        for n in range(count):
            if due.pop(n, None) is not None:  # It has to be waited for.
                ring[n % size][0] = n
            yield wrap(ring[n % size])
            if n + size < count:
                due[n + size] = len(found) + delay

    found: list[int] = []
    with contextlib.suppress(RuntimeError):
        for batch in fairfetch.Lookahead(batches(), Recorder(), depth):
            for n in [n for n, step in due.items() if step <= len(found)]:
                ring[n % size][0] = n
                del due[n]
            found.append(int(batch[0]))
        assert found == list(range(count))


@pytest.mark.parametrize("size", [1, 2, 3, 4, 8, 40, 100])
@pytest.mark.parametrize("depth", [1, 2, 4])
def test_a_ring_of_buffers_gives_the_right_batches_or_an_error(size: int, depth: int) -> None:
    for delay in range(6):
        over_a_ring(np.zeros((size, 1), int), depth, delay)
        over_a_ring(np.zeros((size, 1), int), depth, delay, memoryview)
        over_a_ring([[0] for _ in range(size)], depth, delay)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="programs and threads change those")
def test_so_does_a_ring_of_containers() -> None:
    over_a_ring([{} for _ in range(3)], 2, 0)


def test_the_program_may_change_new_batches_and_slices() -> None:
    scores = np.zeros((200, 2))
    batches = ((np.full(3, n), scores[n]) for n in range(200))
    for labels, score in fairfetch.Lookahead(batches, Recorder()):
        labels -= 1
        score[:] = labels[0]
    assert scores[:, 1].tolist() == list(range(-1, 199))


@pytest.mark.xfail(strict=True, reason="its write can't be told from the program's own")
def test_a_loader_may_refill_a_buffer_while_the_program_works() -> None:
    def batches() -> Iterator[Any]:
        for n in range(6):
            yield (buffer := np.full(1, n))
            taken_back.append(buffer)

    taken_back: list[Any] = []
    found = []
    for batch in fairfetch.Lookahead(batches(), Recorder()):
        while taken_back:  # As the loader's thread would.
            taken_back.pop()[:] = -1
        found.append(int(batch[0]))
    assert found == list(range(6))


def test_objects_that_refer_to_each_other_are_visited_once() -> None:
    linked = [Labelled(np.zeros(1), []) for _ in range(14)]
    for each in linked:
        each.labels.extend(linked)
    assert len(list(fairfetch.Lookahead(iter(linked), Recorder()))) == len(linked)
