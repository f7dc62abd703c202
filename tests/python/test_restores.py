"""job.restore, beside NumPy arrays that take the same writes."""

import itertools
import threading

import fairfetch
import numpy as np
import pytest
from harness import FAIRFETCH, output

NUMBERS = itertools.count()


def new_name():
    return f"table-{next(NUMBERS)}"


@pytest.fixture
def job():
    with fairfetch.Job() as attached:
        yield attached
        attached.delete_many(each.name for each in attached.regions() if each.name[0] != ".")


@pytest.fixture
def other():
    with fairfetch.Job(node=1) as attached:
        yield attached


def snapshot(job, table, **options):
    return job.snapshot({new_name(): table}, **options)[0]


def padded(rows, length):
    return np.concatenate([rows, np.zeros((length - len(rows), *rows.shape[1:]), rows.dtype)])


@pytest.mark.parametrize("seed", range(24))
def test_random_histories_match_numpy(job, other, seed):
    rng = np.random.default_rng(seed)
    dtype = np.dtype(rng.choice(["u1", "i2", "f4", "f8"]))
    row_shape = [(), (3,), (16,), (5, 7), (500,)][rng.integers(5)]

    def random_rows(count):
        return rng.integers(1, 100, (count, *row_shape)).astype(dtype)

    def random_count():
        many = 600_000 // dtype.itemsize // np.prod(row_shape)
        return int(rng.choice([0, 3, many]) * rng.random())

    name, rows = new_name(), random_rows(random_count())
    if rng.random() < 0.3:
        table, rows = job.empty(name, rows.shape, dtype), np.zeros_like(rows)
    else:
        table = job.store(name, rows, writable=True)
    served, saved = other.table(name), [(snapshot(job, table), rows.copy())]
    for _ in range(20):
        action = rng.choice(["set", "append", "snapshot", "foreign", "restore", "restore"])
        if action == "set" and len(rows):
            ids = rng.integers(len(rows), size=rng.choice([1, 3000]))
            served[ids] = rows[ids] = random_rows(1)
        elif action == "append":
            table.append(more := random_rows(random_count()))
            rows = np.concatenate([rows, more])
        elif action == "snapshot":
            saved.append((snapshot(job, table, writable=rng.random() < 0.2), rows.copy()))
        elif action == "foreign":
            values = random_rows(random_count())
            saved.append((job.store(new_name(), values), values))
        elif action == "restore":
            source, values = saved[rng.integers(len(saved))]
            job.restore({table if rng.random() < 0.7 else name: source})
            rows = padded(values, max(len(rows), len(values)))
        ids = rng.integers(len(rows), size=200) if len(rows) else []
        assert np.array_equal(served[ids], rows[ids]), action
        assert np.array_equal(served[:], rows) and np.array_equal(table[:], rows), action
    for source, values in saved:
        assert np.array_equal(source[:], values)


def test_no_cache_keeps_a_row_from_before(job, other):
    rows = np.random.default_rng(0).random((20_000, 16), "f4")
    tables = [job.store(name, rows, writable=True) for name in ("cached", "pinned")]
    saved = job.snapshot({new_name(): each for each in tables})
    served = [other.table(each.region.name) for each in tables]
    served[1].pin()
    ids = np.arange(0, len(rows), 7)
    for _ in range(3):
        job.add([(each, ids, 1) for each in tables])
        for each in served * 3:
            assert np.array_equal(each[ids], rows[ids] + 1)
        job.restore(dict(zip(tables, saved)))
        for each in served:
            assert np.array_equal(each[ids], rows[ids])


def test_the_rows_of_a_tables_own_snapshot_stay_at_the_servers(job):
    table = job.store("large", np.ones((100_000, 64), "f4"), writable=True)
    saved = snapshot(job, table)
    table.append(np.ones((1001, 64)))
    table[:] = 2
    before = job.stats()
    job.restore({table: saved})
    assert job.stats().writes - before.writes < 10
    assert np.array_equal(table[:], padded(np.ones((100_000, 64), "f4"), 101_001))


def test_a_name_that_has_no_table_gets_one(job):
    saved = snapshot(job, job.store("first", np.arange(5000), writable=True))
    job.restore({"second": saved})
    job.table("second").add([1], 5)
    assert job.table("second")[:3].tolist() == [0, 6, 2]


def test_bare_rows_and_private_tables_go_back_too(job):
    for kind in "shared", "private":
        table = fairfetch.Table(job.create(kind, 800_000 + 24, kind=kind), "i8")
        table[:] = np.arange(len(table))
        saved = snapshot(job, table)
        table[:] = -1
        job.restore({table: saved})
        assert np.array_equal(table[:], np.arange(len(table)))


def test_a_snapshot_that_has_been_in_a_file_fits(job, tmp_path):
    rows = np.random.default_rng(0).random((9000, 24), "f4")
    np.save(tmp_path / "rows.npy", rows)
    output(FAIRFETCH, "put", "file", tmp_path / "rows.npy", "--seal")
    table = job.empty("table", (10, 24), "f4")
    job.restore({table: job.table("file")})
    assert np.array_equal(table[:], rows)
    assert table.append(rows[:2]) == range(9000, 9002)


def test_a_refusal_changes_no_table(job, other):
    table, second = (job.store(name, np.ones((100, 4), "f4"), writable=True) for name in "ab")
    saved, wide = snapshot(job, table), job.store("wide", np.ones((100, 5), "f4"))
    table[:] = 2
    for pair, kind, words in [
        ({second: wide}, ValueError, "other rows"),
        ({"b": wide}, fairfetch.Error, "different types"),
        ({wide: wide}, fairfetch.Error, "be a snapshot"),
        ({job.store("sealed", table[:]): saved}, fairfetch.Error, "sealed"),
        ({"a": saved}, fairfetch.Error, "twice"),
        ({other.table("b"): saved}, ValueError, "another job"),
        ({second: "wide"}, TypeError, "Table"),
    ]:
        with pytest.raises(kind, match=words) as refusal:
            job.restore({table: saved, **pair})
        assert "half-way" not in str(refusal.value)
    with pytest.raises(TypeError, match="dict"):
        job.restore([table])
    job.restore({})
    assert (table[:] == 2).all()


def test_a_snapshot_has_all_of_a_restore_or_nothing(job, other):
    tables = [job.store(name, np.zeros((30_000, 32), "f4"), writable=True) for name in "ab"]
    versions = [job.snapshot({new_name(): each for each in tables})]
    job.scatter([(each, slice(None), 1) for each in tables])
    versions.append(job.snapshot({new_name(): each for each in tables}))
    done = threading.Event()

    def go_back_and_forth():
        for saved in itertools.cycle(versions):
            if done.is_set():
                return
            job.restore(dict(zip(tables, saved)))

    thread = threading.Thread(target=go_back_and_forth)
    thread.start()
    try:
        for _ in range(8):
            copies = other.snapshot({new_name(): other.table(name) for name in "ab"})
            assert len(np.unique([each[:] for each in copies])) == 1
    finally:
        done.set()
        thread.join()
