"""Reads of many tables, into a buffer, by ranges and as futures."""

import asyncio
import concurrent.futures as futures
import gc
import time
import weakref

import fairfetch
import numpy as np
import pytest

ARRAYS = {
    "wide": np.arange(50_000 * 24, dtype=np.float32).reshape(-1, 24),
    "flat": np.arange(300_000, dtype=np.int64),
    "deep": np.arange(700 * 3 * 500, dtype=np.int32).reshape(700, 3, 500),
    "odd": (np.arange(9_000 * 7) % 251).astype(np.uint8).reshape(-1, 7),
}
IDS = [3, -1, [], [5, 5, 699, 0], np.array([[1, 2], [600, 1]], np.int32), np.arange(690)[::-3]]
IDS += [slice(4, 90, 7), np.array([9, 8], np.uint8)]


@pytest.fixture(scope="module")
def job():
    with fairfetch.Job(local_bytes=1 << 20, prefetch="off") as job:
        yield job


@pytest.fixture(scope="module", params=[False, True], ids=["sealed", "writable"])
def stored(job, request):
    yield [(job.store(name, rows, writable=request.param), rows) for name, rows in ARRAYS.items()]
    for name in ARRAYS:
        job.delete(name)


def assert_same(got, expected):
    assert (type(got), got.dtype, got.shape) == (type(expected), expected.dtype, expected.shape)
    np.testing.assert_array_equal(got, expected)


@pytest.mark.parametrize("ids", IDS)
def test_each_call_gives_what_numpy_does(job, stored, ids):
    lookups = [(table, ids) for table, _ in stored]
    together, later = job.gather(iter(lookups)), job.gather_async(lookups).result()
    for at, (table, array) in enumerate(stored):
        out = np.zeros_like(array[ids])
        assert table.take(ids, out=out) is out
        for got in together[at], later[at], out[()], table.take(ids):
            assert_same(got, array[ids])
        assert_same(table.take_async(ids).result(), array[ids])


def test_a_gather_may_be_empty_repeat_a_table_or_exceed_the_cache(job, stored):
    assert job.gather([]) == job.gather_async([]).result() == []
    rng = np.random.default_rng(1)
    ids = [rng.integers(len(array), size=3000) for _, array in 2 * stored]
    rows = job.gather([[table, each] for (table, _), each in zip(2 * stored, ids)])
    for got, (_, array), each in zip(rows, 2 * stored, ids):
        assert_same(got, array[each])


def test_bad_lookups_name_their_cause(job, stored):
    table, closed = stored[0][0], job.table("wide")
    closed.region.close()
    for call in job.gather, job.gather_async:
        with pytest.raises(IndexError, match="row 50000 is outside"):
            call([(table, [1]), (table, [50_000])])
        with pytest.raises(TypeError, match="must begin with a Table, not ndarray"):
            call([(np.zeros(3), [1])])
        with pytest.raises(TypeError, match="must be integers"):
            call([(table, [1.5])])
        with pytest.raises(ValueError, match="'wide' is closed"):
            call([(table, [1]), (closed, [1])])
        with fairfetch.Job() as other, pytest.raises(fairfetch.Error, match="one job"):
            call([(table, [1]), (other.table("flat"), [1])])


def test_a_buffer_is_filled_or_refused_untouched(stored):
    table, array = stored[0]
    strided = np.zeros((2, 48), np.float32)
    table.take([7, 9], strided[:, ::2])
    assert_same(strided[:, ::2], array[[7, 9]])
    assert not strided[:, 1::2].any()
    frozen = np.frombuffer(bytes(192), np.float32).reshape(2, 24)
    for out, error, words in [
        (frozen, ValueError, "read-only"),
        (np.zeros((3, 24), np.float32), ValueError, "shape"),
        (np.zeros((2, 24), np.int32), TypeError, "holds int32"),
        ([[0] * 24] * 2, TypeError, "not list"),
    ]:
        with pytest.raises(error, match=words):
            table.take([7, 9], out)
        assert not np.any(out)


@pytest.mark.parametrize("axis", [None, 0, -1])
@pytest.mark.parametrize(
    "indices, mode",
    [(2, "raise"), ([[1, -2]], "raise"), ([True, False], "raise"), ([], "raise")]
    + [([10**4, -(10**4)], mode) for mode in ("wrap", "clip")],
)
def test_numpy_take_keeps_its_meaning(stored, indices, axis, mode):
    for table, array in stored:
        expected = np.take(array, indices, axis, mode=mode)
        assert_same(np.take(table, indices, axis, mode=mode), expected)


def test_numpy_take_reads_only_its_rows(job, stored):
    before = job.stats().fetched_blocks
    for axis in 0, None:
        np.take(stored[0][0], [40_000, 17], axis)
    assert job.stats().fetched_blocks - before < 10


def test_ranges_of_any_length(stored):
    rng = np.random.default_rng(2)
    for table, array in stored:
        starts = np.append(rng.integers(len(array), size=200), [0, len(array)])
        stops = np.minimum(starts + rng.choice([0, 1, 2, 30, 150], 202), len(array))
        stops[-2] = len(array)
        for given in (starts, stops), (starts.tolist(), stops.astype(">i8")):
            values, offsets = table.ranges(*given)
            assert_same(values, np.concatenate([array[a:b] for a, b in zip(starts, stops)]))
            assert_same(offsets, np.append(0, np.cumsum(stops - starts)))
        values, offsets = table.ranges([], [])
        assert (values.shape, offsets.tolist()) == (array[:0].shape, [0])


@pytest.mark.parametrize(
    "starts, stops, error, words",
    [
        ([1, 5], [2, 4], ValueError, "range 1, from 5 to 4, stops before"),
        ([-1], [2], IndexError, "range 0, from -1 to 2, is outside"),
        ([0], [50_001], IndexError, "outside a table of 50000 rows"),
        ([1, 2], [3], ValueError, "one length"),
        (1, 2, ValueError, "one axis"),
        ([0.5], [2], TypeError, "must be integers"),
    ],
)
def test_bad_ranges(stored, starts, stops, error, words):
    with pytest.raises(error, match=words):
        stored[0][0].ranges(starts, stops)


def poll(started):
    deadline = time.monotonic() + 60
    while not all(each.done() for each in started):
        assert time.monotonic() < deadline
        time.sleep(0.001)


async def await_all(started):
    await asyncio.wait_for(asyncio.gather(*map(asyncio.wrap_future, started)), 60)


@pytest.mark.timed
@pytest.mark.parametrize(
    "wait",
    [
        poll,
        lambda started: futures.wait(started, 60),
        lambda started: list(futures.as_completed(started, 60)),
        lambda started: [each.result(60) for each in started],
        lambda started: asyncio.run(await_all(started)),
    ],
)
def test_every_way_to_wait_for_a_future(stored, wait):
    table, array = stored[0]
    ids = np.random.default_rng(3).integers(len(array), size=(200, 50))
    reused = ids.copy()
    started = [table.take_async(each) for each in reused]
    reused[:] = 0
    wait(started)
    for future, each in zip(started, ids):
        assert futures.Future.done(future)
        assert_same(future.result(0), array[each])


def test_a_future_outlasts_its_job_and_may_be_dropped(stored):
    ids = np.arange(0, 50_000, 7)
    with fairfetch.Job() as brief:
        table = brief.table("wide")
        for _ in range(20):
            table.take_async(ids + 1)
        future = table.take_async(ids)
    del table, brief
    gc.collect()
    assert_same(future.result(), ARRAYS["wide"][ids])


def test_a_read_that_is_interrupted_as_it_starts_keeps_its_array(stored, monkeypatch):
    def interrupted(*arguments):
        arrays.extend(map(weakref.ref, gather(*arguments)))
        raise KeyboardInterrupt

    arrays, gather = [], fairfetch.table.gather
    monkeypatch.setattr(fairfetch.table, "gather", interrupted)
    with pytest.raises(KeyboardInterrupt) as caught:  # Its traceback keeps the read going.
        stored[0][0].take_async(np.arange(0, 50_000, 7))
    assert arrays[0]() is not None
    del caught
    gc.collect()
    assert arrays[0]() is None


@pytest.mark.timed
def test_a_future_that_nobody_waits_for_is_a_prefetch(stored):
    with fairfetch.Job(prefetch="off") as fresh:
        future = fresh.table("wide").take_async(np.arange(0, 50_000, 100))
        deadline = time.monotonic() + 60
        while fresh.stats().prefetched_blocks == 0:
            assert time.monotonic() < deadline
        assert fresh.stats().demand_reads < 10
        assert_same(future.result(), ARRAYS["wide"][::100])


def test_more_futures_than_a_job_has_request_buffers_may_be_polled(stored):
    table, array = stored[0]
    ids = np.random.default_rng(1).integers(len(array), size=(12_000, 4))
    started = [table.take_async(each) for each in ids]
    for future in reversed(started):
        future.done()
    assert_same(np.stack([future.result() for future in started]), array[ids])
