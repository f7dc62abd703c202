"""job.restore, beside NumPy arrays that take the same writes."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor

import fairfetch
import numpy as np
import pytest
from fairfetch._core.abi import lib
from fairfetch._tables.table_header import Claim
from harness import FAIRFETCH, output

NUMBERS = itertools.count()


def new_name():
    return f"table-{next(NUMBERS)}"


@pytest.fixture
def job():
    with fairfetch.Job(timeout_ms=60_000) as attached:
        yield attached
        attached.delete_many(each.name for each in attached.regions() if each.name[0] != ".")


@pytest.fixture
def other():
    with fairfetch.Job(node=1) as attached:
        yield attached


def snapshot(job, table, **options):
    return job.snapshot({new_name(): table}, **options)[0]


@contextlib.contextmanager
def half_way(has_begun, meanwhile):
    """The next restore calls `meanwhile` once, after the first of its steps that has written."""
    advance = lib.ff_restore_advance

    def watched(restoring):
        status = advance(restoring)
        if has_begun():
            lib.ff_restore_advance = advance
            meanwhile()
        return status

    lib.ff_restore_advance = watched
    try:
        yield
    finally:
        lib.ff_restore_advance = advance


def interrupt():
    raise KeyboardInterrupt


def stop_a_restore_half_way(job, name):
    """Gives the snapshot, which has zeros. The table must have none, and more than one block."""
    table = job.table(name)
    saved = job.store(new_name(), np.zeros(table.shape, table.dtype), writable=True)
    with half_way(lambda: not table[0].any(), interrupt), pytest.raises(KeyboardInterrupt):
        job.restore({name: saved})
    return saved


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
    bare = fairfetch.Table(job.create("saved-bare", table.nbytes), "f4", 4)
    job.create("bare", table.nbytes)
    edges = np.arange(9), np.arange(9), np.ones(9, "f4")
    graph = fairfetch.Graph.from_edges(job, "graph", [edges], progress=False)
    weights = job.store("weights", graph.weights[:], writable=True)
    table[:] = 2
    for pair, kind, words in [
        ({second: wide}, ValueError, "other rows"),
        ({"b": wide}, fairfetch.Error, "different types"),
        ({wide: wide}, fairfetch.Error, "be a snapshot"),
        ({job.store("sealed", table[:]): saved}, fairfetch.Error, "sealed"),
        ({"a": saved}, fairfetch.Error, "twice"),
        ({"wide/within": saved}, fairfetch.Error, "folder"),
        ({"c": saved, "c/d": wide}, fairfetch.Error, "folder"),
        ({"b": bare}, fairfetch.Error, "only one of them is a .npy"),
        ({"bare": saved}, fairfetch.Error, "only one of them is a .npy"),
        ({weights: graph.weights}, fairfetch.Error, "more than those rows"),
        ({"c": graph.weights}, fairfetch.Error, "more than those rows"),
        ({other.table("b"): saved}, ValueError, "another job"),
        ({second: "wide"}, TypeError, "Table"),
    ]:
        with pytest.raises(kind, match=words) as refusal:
            job.restore({table: saved, **pair})
        assert "half-way" not in str(refusal.value)
    with pytest.raises(TypeError, match="dict"):
        job.restore([table])
    job.restore({})
    assert (snapshot(job, table)[:] == 2).all()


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


@pytest.mark.parametrize("keyed", [False, True])
def test_a_table_that_is_made_from_a_file_takes_writes(job, tmp_path, keyed):
    ids = np.arange(1000)
    table = job.keyed_table("first", 24) if keyed else job.empty("first", (1000, 24), "f4")
    table[ids] = 1
    output(FAIRFETCH, "get", snapshot(job, table).region.name, tmp_path / "file")
    output(FAIRFETCH, "put", "file", tmp_path / "file", "--seal")
    job.restore({"second": job.table("file")})
    job.table("second").add(ids, 1)
    assert (job.table("second")[ids] == 2).all()


def test_handles_follow_a_table_that_takes_no_appends_to_its_new_length(job, other, tmp_path):
    np.save(tmp_path / "short.npy", np.zeros(300))
    output(FAIRFETCH, "put", "short", tmp_path / "short.npy")
    table, idle, stale = job.table("short"), other.table("short"), job.table("short")
    job.restore({table: job.store("long", np.arange(4000.0))})
    assert idle[-1] == 3999 and len(snapshot(job, stale)) == 4000
    assert np.array_equal(table[:], np.arange(4000))


def test_bare_rows_get_the_length_of_their_snapshot(job):
    short, long = (fairfetch.Table(job.create(str(n), 8 * n), "i8") for n in (300, 4000))
    long[:] = np.arange(4000)
    job.restore({short: long})
    assert np.array_equal(short[:], np.arange(4000))


def leave_a_claim(table):
    text, header = table._appends.read()
    claimed = header._replace(claims={7: Claim(len(table), len(table) + 1, 100)})
    table.region.compare_swap(0, text, claimed.text().ljust(len(text)))


def test_the_append_that_a_copy_has_inherited_holds_no_restore_up(job):
    table = job.store("log", np.ones(10), writable=True)
    leave_a_claim(table)
    copy = snapshot(job, table, writable=True)
    job.restore({copy: job.store("long", np.arange(20.0))})
    assert np.array_equal(copy[:], np.arange(20))


@pytest.mark.xfail(strict=True, raises=fairfetch.Error, reason="only an append ousts a claim")
def test_the_append_of_a_killed_program_holds_no_restore_up(job):
    table = job.store("log", np.ones(10), writable=True)
    leave_a_claim(table)
    job.restore({table: job.store("long", np.arange(20.0))})


def test_no_snapshot_is_taken_until_a_restore_that_stopped_has_been_repeated(job, other):
    table = job.store("a", np.ones(3 << 20), writable=True)
    saved = stop_a_restore_half_way(job, "a")
    assert table[-1] == 1
    with pytest.raises(fairfetch.Error, match="a restore has not ended"):
        other.snapshot({"copy": other.table("a")})
    other.restore({"a": other.table(saved.region.name)})
    assert not snapshot(job, table)[:].any()


def test_a_restore_writes_nothing_while_an_earlier_one_may_go_on(job, other):
    table = job.store("a", np.ones(3 << 20), writable=True)
    first = job.store("first", np.zeros(len(table)), writable=True)
    second = other.store("second", np.full(len(table), 2.0))

    def give_the_second_its_chance():
        turns, advance = iter(range(100)), lib.ff_restore_advance

        def counted(restoring):
            return interrupt() if next(turns, None) is None else advance(restoring)

        lib.ff_restore_advance = counted
        with pytest.raises(KeyboardInterrupt):
            other.restore({"a": second})
        lib.ff_restore_advance = advance
        assert 2 not in table[:]

    with half_way(lambda: table[0] == 0, give_the_second_its_chance):
        job.restore({table: first})
    assert not snapshot(job, table)[:].any()


def test_restores_that_begin_together_all_succeed_and_one_comes_last(job):
    table = job.store("a", np.zeros(200_000), writable=True)
    saved = [job.store(new_name(), np.full(len(table), float(value))) for value in range(1, 5)]
    with ThreadPoolExecutor(len(saved)) as threads:
        list(threads.map(lambda each: job.restore({table: each}), saved))
    assert len(np.unique(snapshot(job, table)[:])) == 1


def test_a_header_that_was_overwritten_comes_back_with_the_length_that_is_known(job):
    table = job.store("a", np.ones(10), writable=True)
    saved = snapshot(job, table)
    (row,) = table.append(np.ones(1))
    header = bytes(table.region.read(0))
    for spoilt in bytes(len(header)), header.replace(b"(11,)}     ", b"(1100000,)}"):
        table.region.write(0, spoilt)
        job.restore({table: saved})
        assert len(table) == row + 1 and table[:].sum() == 10
        table.region.write(0, spoilt)
        job.restore({"a": saved})
        assert np.array_equal(job.table("a")[:], saved[:])
