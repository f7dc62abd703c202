"""A loader's batches have NumPy's rows, though most are copied from earlier batches."""

import itertools
import os
import threading

import numpy as np
import pytest

import fairfetch
from fairfetch._core import reservation
from fairfetch._lookahead import row_plans, row_stream
from fairfetch._lookahead.buffers import Buffers

VERTICES, LOCAL_BYTES = 20_000, 2 << 20
RANDOM = np.random.default_rng(1)
GRAPH = fairfetch.Graph(np.arange(VERTICES + 1) * 8, RANDOM.integers(VERTICES, size=8 * VERTICES))
FEATURES = RANDOM.random((VERTICES, 100), np.float32)


@pytest.fixture(scope="module", autouse=True)
def stored(cluster):
    with fairfetch.Job() as job:
        job.store("features", FEATURES)


@pytest.fixture
def job():
    with fairfetch.Job(local_bytes=LOCAL_BYTES) as job:
        yield job


def seeds(count, size=300):
    return np.random.default_rng(2).integers(VERTICES, size=(count, size))


def free_bytes(job):
    (probe := reservation.Reservation(job._handle)).resize(0)
    return probe.most


def fewest_rows(batches, room):
    """By Belady's rule, with all of the future known, and the batch before at hand."""
    fetched, held = 0, set()
    for number, batch in enumerate(batches):
        fetched += len(batch - held)
        spare, held = held - batch, set(batch)
        for later in batches[number + 1:]:
            taken = set(itertools.islice(spare & later, room + len(batch) - len(held)))
            held, spare = held | taken, spare - taken
    return fetched


@pytest.mark.parametrize("seed", range(12))
def test_any_batches_have_the_rows_that_numpy_gives(seed):
    random = np.random.default_rng(seed)
    count = int(random.choice([8000, 300_000]))
    shapes = [(count, 16), (count,), (count, 0), (min(count, 20_000), 3, int(random.integers(200)))]
    arrays = [random.integers(1 << 30, size=shape).astype(">i4") for shape in shapes]
    with fairfetch.Job(local_bytes=int(random.choice([64 << 10, 1 << 20, 8 << 20]))) as job:
        tables = [job.store(f"any{at}", each, replace=True) for at, each in enumerate(arrays)]
        stream, hot = row_stream.RowStream(), random.integers(count, size=25_000)

        def batch():
            ids = random.choice(hot, random.choice([0, 5, 17_000, 17_000, 18_000, 30_000]))
            own = [ids % len(each) for each in arrays]
            return stream.plan(own, dict(enumerate(zip(tables, own))))

        for ids, found in stream.rows_of(batch() for _ in range(25)):
            assert set(found) == {at for at, each in enumerate(arrays) if each[ids[at]].size > 0}
            for at, (_, rows) in found.items():
                assert rows.dtype == ">i4" and np.array_equal(rows, arrays[at][ids[at]])
                rows[:], ids[at][:] = 0, 0  # They are the program's now.


def test_about_as_few_rows_cross_as_could(job):
    table, batches = job.table("features"), []
    for sample, (rows,) in GRAPH.batches(seeds(20), [5, 5], [table], rng=1):
        assert np.array_equal(rows, FEATURES[sample.vertices])
        batches.append(set(sample.vertices.tolist()))
    fetched = job.stats().fetched_blocks * 4096 / 400
    assert fetched < 1.1 * fewest_rows(batches, LOCAL_BYTES // 400) < sum(map(len, batches)) / 2


def test_kept_rows_come_out_of_the_cache_until_the_loop_ends(job):
    before, threads = free_bytes(job), set(threading.enumerate())
    batches = GRAPH.batches(seeds(30), [5, 5], [job.table("features")])
    for _ in range(10):
        next(batches)
    assert free_bytes(job) < before / 8
    del batches
    assert free_bytes(job) == before
    assert len(set(threading.enumerate()) - threads) <= os.cpu_count() + 4  # Those that wait.


def test_several_tables_keep_no_more_rows_together_than_the_cache_has_room_for(job, monkeypatch):
    monkeypatch.setattr(reservation, "_RENEWAL_SECONDS", 600)
    planners = [row_plans.Planner(job.table("features")) for _ in range(3)]
    buffers = Buffers(), Buffers()
    for ids in seeds(12, 6000):
        for planner in planners:
            planner.plan(row_plans.Lookup(planner.table, ids, buffers), 1)
        kept_rows = sum(max(each.kept_rows for each in own._earlier) for own in planners)
        assert kept_rows * FEATURES[0].nbytes <= LOCAL_BYTES


def test_a_pin_takes_its_room_from_a_loop(job):
    other = job.store("other", np.zeros(LOCAL_BYTES * 7 // 8, np.uint8), replace=True)
    for number, (sample, (rows,)) in enumerate(
        GRAPH.batches(seeds(20), [5, 5], [job.table("features")])
    ):
        assert np.array_equal(rows, FEATURES[sample.vertices])
        if number == 8:
            other.pin()


def test_rows_that_could_change_are_read_in_the_batchs_turn(job):
    values = FEATURES.copy()
    features = [job.store("learned", values, writable=True, replace=True), values]
    for sample, found in GRAPH.batches(seeds(8), [5, 5], [*features, job.table("features")]):
        for rows, due in zip(found, [values, values, FEATURES], strict=True):
            assert np.array_equal(rows, due[sample.vertices])
        features[0].add(np.unique(sample.vertices), 1)
        values[sample.vertices] += 1


def test_a_writable_graph_is_sampled_in_the_batchs_turn(job):
    indices = job.store("targets", np.array([1]), writable=True, replace=True)
    graph = fairfetch.Graph(np.array([0, 1, 1, 1, 1, 1]), indices)
    for number, (sample, _) in enumerate(graph.batches([[0]] * 3, [1], []), 1):
        assert sample.vertices.tolist() == [0, number]
        indices[0] = number + 1


def test_a_view_keeps_its_batchs_memory_from_later_ones(job):
    batches = GRAPH.batches(seeds(20), [5, 5], [job.table("features")])
    kept = [(sample, rows[::2, 3]) for sample, (rows,) in itertools.islice(batches, 0, None, 3)]
    for sample, view in kept:
        assert np.array_equal(view, FEATURES[sample.vertices[::2], 3])


@pytest.mark.parametrize("fanouts", [[], [1]])
def test_the_seeds_may_be_shuffled_in_place_for_each_epoch(job, fanouts):
    def epochs(order, random):
        for _ in range(4):
            random.shuffle(order)
            for part in order.reshape(4, -1):
                given.append(part.copy())
                yield part

    given = []
    shuffled = epochs(np.arange(VERTICES), np.random.default_rng(1))
    batches = GRAPH.batches(shuffled, fanouts, [job.table("features")])
    for number, (sample, (rows,)) in enumerate(batches):
        assert np.array_equal(sample.vertices[:VERTICES // 4], given[number])
        assert np.array_equal(rows, FEATURES[sample.vertices])


def test_a_seed_fixes_the_samples(job):
    def vertices(features):
        batches = GRAPH.batches(seeds(6), [5, 5], [features], rng=4)
        return [sample.vertices.tolist() for sample, _ in batches]

    assert vertices(job.table("features")) == vertices(FEATURES)


def test_a_failed_read_spoils_no_later_batch(job, monkeypatch):
    def fail_some(slices, start=row_stream._start_reading, calls=itertools.count()):
        if next(calls) in (0, 7, 8):
            raise fairfetch.Error(fairfetch.Status.TIMEOUT, "planted")
        return start(slices)

    monkeypatch.setattr(row_stream, "_start_reading", fail_some)
    for sample, (rows,) in GRAPH.batches(seeds(30), [5, 5], [job.table("features")]):
        assert np.array_equal(rows, FEATURES[sample.vertices])


def test_no_row_is_lost_while_no_thread_can_start(job, monkeypatch):
    def refuse(thread):
        raise RuntimeError("can't start new thread")

    start = threading.Thread.start
    monkeypatch.setattr(threading.Thread, "start", refuse)
    batches = GRAPH.batches(seeds(16), [5, 5], [job.table("features")])
    for number, (sample, (rows,)) in enumerate(batches):
        assert np.array_equal(rows, FEATURES[sample.vertices])
        if number == 7:
            monkeypatch.setattr(threading.Thread, "start", start)


def test_an_error_comes_after_the_batches_before_it(job):
    batches = GRAPH.batches([*seeds(6), [VERTICES]], [5, 5], [job.table("features")])
    assert len(list(itertools.islice(batches, 6))) == 6
    with pytest.raises(IndexError, match="vertex 20000"):
        next(batches)
    with pytest.raises(TypeError, match="a list of features"):
        GRAPH.batches([], [5], FEATURES)


def test_a_deleted_table_ends_a_loop_that_could_copy_all_its_rows(job):
    table = job.store("doomed", FEATURES, replace=True)
    batches = GRAPH.batches(itertools.repeat(np.arange(5000)), [], [table])
    next(batches)
    job.delete("doomed")
    with pytest.raises(fairfetch.Error, match="deleted"):
        list(itertools.islice(batches, 3))
