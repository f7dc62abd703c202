"""A table that is being stored can't be seen, and no value changes on its way there."""

import collections
import multiprocessing
import os

import numpy as np
import pytest

import fairfetch
from fairfetch import Status

ROWS = np.arange(6000).reshape(-1, 3)
BIG = (1 << 60) + 1


@pytest.fixture
def job():
    with fairfetch.Job() as attached:
        yield attached
        for entry in attached.regions():
            attached.delete(entry.name)


def before_each_write(monkeypatch, action):
    write = fairfetch.Region.write
    monkeypatch.setattr(fairfetch.Region, "write", lambda *given: (action(), write(*given)))


def test_the_name_comes_last(job, monkeypatch):
    seen = []
    before_each_write(monkeypatch, lambda: seen.append(job.regions()))
    job.store("late", ROWS, writable=True)
    assert seen and not any(seen)
    assert np.array_equal(job.table("late")[:], ROWS)


def test_a_name_that_is_taken_meanwhile_stays_with_its_region(job, monkeypatch):
    before_each_write(monkeypatch, lambda: job.regions() or job.create("taken", 5))
    with pytest.raises(fairfetch.Error) as refusal:
        job.store("taken", ROWS, writable=True)
    assert refusal.value.status == Status.EXISTS and job.open("taken").size_bytes == 5


def test_an_interrupted_store_leaves_nothing(job, monkeypatch):
    def interrupt(region):
        raise KeyboardInterrupt

    monkeypatch.setattr(job, "_adopt", interrupt)
    with pytest.raises(KeyboardInterrupt):
        job.store("interrupted", ROWS, writable=True)
    assert job.regions() == []


@pytest.mark.parametrize(
    "source",
    [
        [BIG, 0.5],
        [[BIG, 1], [0.5, 1]],
        [-1, (1 << 63) + 1],
        (np.array([BIG]), np.array([0.5], np.float32)),
        collections.deque([np.array([BIG]), np.array([1], np.uint64)]),
        [1, "one"],
    ],
    ids=repr,
)
def test_parts_with_no_common_dtype_are_refused(job, source):
    with pytest.raises(TypeError, match="would lose values"):
        job.store("mixed", source)


def test_parts_that_a_common_dtype_holds_are_stored(job):
    for source in [1, 2.5, True], [np.arange(2), np.ones(2)], ["a", "bc"], [1j, 2], range(3):
        assert np.array_equal(job.store("mixed", source, replace=True)[:], source)
    pairs = job.store("pairs", np.zeros(1, "i8,f8"), writable=True)
    pairs[[0]] = [(BIG, 0.5)]
    assert pairs[0].item() == (BIG, 0.5)


def test_records_whose_fields_would_lose_values_are_refused(job):
    with pytest.raises(TypeError, match="would lose values"):
        job.store("records", [np.array([(BIG,)], [("id", "i8")]), np.ones(1, [("id", "f8")])])


@pytest.mark.parametrize(
    "dtype, kept, changed",
    [
        ("U3", ["ann"], ["annabel"]),
        ("S3", ["ann"], [1234]),
        ("i4", np.array([-5]), np.array([(1 << 40) + 5])),
        ("u8", np.array([BIG]), np.array([-1])),
        ("i8", [BIG, 2.0], [1.75]),
        ("i8", np.array([2.0]), np.array([np.nan])),
        ("?", [0, 1], [2]),
        ("f4", [0.1, BIG, np.nan], np.array([1j])),
        ("M8[D]", np.array(["2027-01-01", "NaT"], "M8[s]"), np.array(["2027-01-01T12"], "M8[s]")),
        ("?", [True], ["False"]),
        ("i8,?", [("7", True)], [("7", "0")]),
        ("M8[D]", ["2027-01-01", "NaT"], ["2027-01-01T23:30"]),
        ("M8[s]", [5], np.array([5], "m8[s]")),
        ("i4", np.array([7], "m8[ns]"), np.array([5 * 10**9], "m8[ns]")),
        ("f2", ["0.1", "inf"], [1e9]),
        ("V2", [b"ab"], [b"abc"]),
        ("i8,U3", [(BIG, "ann")], [(1, "annabel")]),
        ("2i1,2i1", [([0, 1], [2, 3])], [([0, 1], [2, 3.5])]),
        ("i4,f4", np.array([(1, 0.1)], "i8,f8"), np.array([(BIG, 0.1)], "i8,f8")),
    ],
    ids=repr,
)
@pytest.mark.filterwarnings("ignore")
def test_an_append_only_rounds_to_the_tables_floats(job, dtype, kept, changed):
    table = job.empty("log", (0,), dtype)
    with pytest.raises(TypeError, match="would change"):
        table.append(changed)
    table.append(kept)
    assert table[:].tobytes() == np.array(kept, dtype).tobytes()


@pytest.mark.xfail(strict=True, raises=TypeError, reason="the check takes the 1 for 1.0")
def test_mixed_numbers_can_be_appended_as_strings(job):
    job.empty("log", (0,), "U3").append([1, 2.5])


def test_a_worker_reads_no_row_early_while_its_parent_loads(job):
    region = job.create("loading", 8192, "sealed")
    parent, worker = multiprocessing.Pipe()
    if (child := os.fork()) == 0:
        try:
            file = fairfetch.File(region)
            worker.send(file.read(8))
            worker.recv()
            worker.send(file.read())
        finally:
            os._exit(0)
    worker.close()
    assert parent.recv() == bytes(8)
    region.write(range(2), b"x" * 8192)
    region.seal()
    parent.send("sealed")
    assert parent.recv() == b"x" * 8184
    os.waitpid(child, 0)


def test_a_name_that_is_taken_is_refused_before_a_chunk_is_spent(job):
    job.store("taken", [1])
    chunks = iter([[2], [3]])
    with pytest.raises(fairfetch.Error, match="exists"):
        job.store("taken", chunks)
    assert job.store("taken", chunks, replace=True)[:].tolist() == [2, 3]
