"""Snapshots on a cluster in which nothing fails. test_snapshot_faults.py has the rest."""

import multiprocessing
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import FAIRFETCH, local_cluster, output, python_blocks

import fairfetch
from fairfetch._core.abi import lib


@pytest.fixture(scope="module", autouse=True)
def cluster():
    with local_cluster(servers=3):
        yield


@pytest.fixture
def job():
    with fairfetch.Job(timeout_ms=60_000) as job:
        yield job
        job.delete_many([each.name for each in job.regions()])


def names(job):
    return [each.name for each in job.regions()]


def status_of(call, *arguments, **keywords):
    with pytest.raises(fairfetch.Error) as raised:
        call(*arguments, **keywords)
    return raised.value.status.name, str(raised.value)


def test_it_is_sealed_and_keeps_what_the_tables_had(job):
    arrays = [np.arange(300_000.0).reshape(-1, 6), np.arange(5, dtype="i2"), np.zeros((0, 3))]
    tables = [job.store(f"t{at}", each, writable=True) for at, each in enumerate(arrays)]
    copies = job.snapshot({f"c{at}": each for at, each in enumerate(tables)})
    tables[0][:] = -1
    with fairfetch.Job(node=1) as other:
        for at, (array, copy) in enumerate(zip(arrays, copies)):
            assert copy.region.kind == "sealed" and copy.dtype == array.dtype
            np.testing.assert_array_equal(copy[:], array)
            np.testing.assert_array_equal(other.table(f"c{at}")[:], array)
    assert status_of(copies[0].add, [0], np.ones((1, 6)))[0] == "READ_ONLY"


def test_it_becomes_a_writable_table_again(job):
    table = job.store("table", np.arange(100_000).reshape(-1, 5), writable=True)
    (saved,) = job.snapshot({"saved": table})
    table[:] = 0
    (table,) = job.snapshot({"table": saved}, writable=True, replace=True)
    table.add([1], np.ones((1, 5), int))
    expected = np.arange(100_000).reshape(-1, 5)
    np.testing.assert_array_equal(saved[:], expected)
    expected[1] += 1
    np.testing.assert_array_equal(job.table("table")[:], expected)


def test_it_has_the_rows_that_others_appended_and_can_grow_again(job):
    table = job.store("table", np.zeros((2, 3)), writable=True)
    with fairfetch.Job(node=1) as other:
        other.table("table").append(np.ones((50_000, 3)))
    (saved,) = job.snapshot({"saved": table})
    assert saved.shape == (50_002, 3) and saved[2:].all()
    (again,) = job.snapshot({"again": saved}, writable=True)
    assert again.append(np.ones((1, 3))) == range(50_002, 50_003)


def test_bare_rows_keep_their_type_and_unwritten_ones_are_zeros(job):
    job.create("bare", 24 * 50_000, row_bytes=24)
    table = job.table("bare", np.int64, 3)
    table[[40_000]] = 7
    (copy,) = job.snapshot({"copy": table})
    assert copy.shape == (50_000, 3)
    np.testing.assert_array_equal(copy[:], table[:])


def test_a_refusal_leaves_nothing_behind(job):
    one, two = (job.store(name, np.ones((9, 2)), writable=True) for name in ("one", "two"))
    assert status_of(job.snapshot, {"new": one, "two": two})[0] == "EXISTS"
    assert "twice" in status_of(job.snapshot, {"a": one, "b": one})[1]
    assert status_of(job.snapshot, {"new": one, "": two})[0] == "INVALID"
    loading = fairfetch.Table(job.create("loading", 64, "sealed"), np.uint8)
    assert "seal it first" in status_of(job.snapshot, {"new": loading})[1]
    for wrong in [one], {"new": np.ones(3)}, {1: one}:
        with pytest.raises(TypeError):
            job.snapshot(wrong)
    with fairfetch.Job() as other, pytest.raises(ValueError, match="another job"):
        other.snapshot({"new": one})
    with pytest.raises(ValueError, match="span blocks"):
        job.snapshot({"new": job.store("packed", np.ones((900, 3)))}, writable=True)
    assert job.snapshot({}) == []
    assert names(job) == ["one", "packed", "two"]


def test_it_counts_towards_the_quota():
    credential = output(FAIRFETCH, "tenant", "add", "small", "--quota", "5M").split()[-1]
    with fairfetch.Job(credential=credential, timeout_ms=60_000) as job:
        one, two = (job.store(name, np.ones((1 << 17, 1)), writable=True) for name in "ab")
        job.snapshot({"c": one})
        assert "quota" in status_of(job.snapshot, {"d": one, "e": two})[1]
        job.snapshot({"d": two})


@pytest.mark.timed
def test_a_step_under_way_holds_up_snapshots_and_no_writer(job):
    job.store("table", np.zeros((9000, 8)), writable=True)
    with fairfetch.Job(node=1, timeout_ms=1500) as other:
        own, theirs = job.table("table"), other.table("table")
        with job.step():
            own[[0]] = 1
            status, message = status_of(other.snapshot, {"copy": theirs})
            assert status == "TIMEOUT" and "can't take the snapshot 'copy'" in message
            assert names(job) == ["table"]
            assert "own step" in status_of(job.snapshot, {"copy": own})[1]
            theirs[[1]] = 1
            own[[8999]] = 1
    assert job.snapshot({"copy": own})[0][[0, 1, 8999]].all()


@pytest.mark.timed
@pytest.mark.parametrize("is_in_the_job", [False, True])
def test_a_killed_program_holds_up_no_snapshot(job, is_in_the_job):
    table = job.store("table", np.zeros((10, 8)), writable=True)
    context = multiprocessing.get_context("fork")
    has_written = context.Event()

    def stop_within_a_step():
        own = job if is_in_the_job else fairfetch.Job(node=1)
        with own.step():
            own.table("table")[[0]] = 1
            has_written.set()
            threading.Event().wait()

    child = context.Process(target=stop_within_a_step)
    child.start()
    assert has_written.wait(60)
    child.kill()
    child.join()
    assert job.snapshot({"copy": table})[0][0].all()


def test_the_example_in_the_docs(job):
    scope = {}
    for block in python_blocks("snapshots.md"):
        exec(block, scope)
    assert scope["viewers"][:].sum() == scope["films"][:].sum() == 32


def test_a_checkpoint_of_several_tables_replaces_no_other(job):
    tables = {f"saved {name}": job.store(name, np.ones(4), writable=True) for name in "ab"}
    saved = job.snapshot(tables)
    job.table("a")[:] = 2
    status, message = status_of(job.snapshot, tables, replace=True)
    assert status == "INVALID" and "new names" in message
    restored = job.snapshot(dict(zip("ab", saved)), writable=True, replace=True)
    assert [each[:].tolist() for each in restored] == [[1] * 4] * 2


@pytest.mark.parametrize("writable", [False, True])
def test_one_whose_copy_cannot_be_opened_changes_no_name(job, writable):
    table = job.store("table", np.ones(4), writable=True)
    job.snapshot({"latest": table})
    before = list(job.entries())
    table.region.scatter(0, b"\x93NUMPY\x09")
    for name, replace in ("latest", True), ("new", False):
        with pytest.raises(ValueError, match="header"):
            job.snapshot({name: table}, writable=writable, replace=replace)
    assert list(job.entries()) == before


@pytest.mark.timed
def test_a_restore_that_is_killed_changes_all_its_names_or_none(job):
    def restore():
        job.snapshot(dict(zip(live, saved)), writable=True, replace=True)

    live = [f"model/{number:03}" for number in range(300)]
    job.publish_many(regions := job.create_many(dict.fromkeys(live, 8), "shared"))
    saved = job.snapshot({f"saved/{each.name}": fairfetch.Table(each, "i8") for each in regions})
    before = list(job.entries("model/"))
    child = multiprocessing.get_context("fork").Process(target=restore)
    child.start()
    while child.is_alive() and next(job.entries(live[0])) == before[0]:
        pass
    child.kill()
    child.join()
    assert not set(before) & set(job.entries("model/"))


@pytest.mark.timed
def test_a_signal_ends_one_that_waits(job):
    def stay_in_a_step():
        with job.step():
            table[0] = 1
            has_written.set()
            may_end.wait()

    def interrupt(_, frame):
        if frame.f_code.co_filename.endswith("/snapshots.py"):
            if next(turns, None) == 0:  # A call that takes no signals gives only a few turns.
                raise KeyboardInterrupt

    table = job.store("table", np.zeros(4), writable=True)
    has_written, may_end, turns = threading.Event(), threading.Event(), reversed(range(100))
    writer = threading.Thread(target=stay_in_a_step)
    writer.start()
    handler = signal.signal(signal.SIGALRM, interrupt)
    try:
        assert has_written.wait(60)
        signal.setitimer(signal.ITIMER_REAL, 0.005, 0.005)
        with pytest.raises(KeyboardInterrupt):
            job.snapshot({"copy": table})
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        may_end.set()
        writer.join()
        signal.signal(signal.SIGALRM, handler)
    assert names(job) == ["table"]


def test_it_has_the_size_of_its_moment(job, monkeypatch):
    """The region grows while the snapshot waits for a step, and again once it has its marks."""
    def grow_between_calls(*arguments):
        status = advance(*arguments)
        if not calls:
            thread.submit(step.__exit__, None, None, None).result()
            calls.append(None)
            job.snapshot({"later": other})  # By its end the first has had its turns too.
            for rows in 2, 3, 4:
                region.grow(8 * rows)
                region.scatter(8 * rows - 8, np.ones(1))
        return status

    region, calls, advance = job.create("log", 8), [], lib.ff_snapshot_advance
    table, other, step = job.table("log", "f8"), job.table("log", "f8"), job.step()
    monkeypatch.setattr(lib, "ff_snapshot_advance", grow_between_calls)
    with ThreadPoolExecutor(1) as thread:
        thread.submit(step.__enter__)
        thread.submit(table.__setitem__, 0, 1).result()
        job.snapshot({"copy": table})
    assert job.table("copy", "f8")[:].all()


def test_no_signal_leaves_a_step_open(job):
    table, is_armed = job.store("table", np.zeros(4), writable=True), []

    def interrupt(*_):
        if is_armed:
            is_armed.clear()
            raise KeyboardInterrupt

    handler = signal.signal(signal.SIGALRM, interrupt)
    try:
        signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
        for _ in range(500):
            try:
                is_armed.append(True)
                while True:
                    with job.step():
                        pass
            except KeyboardInterrupt:
                pass
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, handler)
    job.snapshot({"copy": table})  # It is refused within a step.
