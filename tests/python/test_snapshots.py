"""Snapshots on a cluster in which nothing fails. test_snapshot_faults.py has the rest."""

import multiprocessing
import signal
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import FAIRFETCH, local_cluster, output, python_blocks, wait_for

import fairfetch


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


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="it waits in one call of the library")
def test_ctrl_c_interrupts_a_snapshot_that_waits(job):
    table = job.store("table", np.zeros((10, 8)), writable=True)

    def interrupt(thread):
        wait_for(lambda: "ff_snapshot" in sys._current_frames()[thread].f_code.co_names)
        signal.pthread_kill(thread, signal.SIGINT)
        has_signalled.release()

    def take_a_snapshot():
        signal.signal(signal.SIGINT, signal.default_int_handler)  # A shell may have ignored it.
        sys.setswitchinterval(1000)  # So the other thread looks only while this one is in a call.
        own = fairfetch.Job(node=1, timeout_ms=600_000)
        threading.Thread(target=interrupt, args=[threading.get_ident()]).start()
        with pytest.raises(KeyboardInterrupt):
            own.snapshot({"copy": own.table("table")})

    context = multiprocessing.get_context("fork")
    has_signalled, child = context.Semaphore(0), context.Process(target=take_a_snapshot)
    with job.step():
        table[[0]] = 1
        child.start()
        try:
            assert has_signalled.acquire(timeout=60)
            child.join(1)
            if child.is_alive():
                raise TimeoutError("the snapshot goes on waiting")
            assert child.exitcode == 0
        finally:
            child.kill()
            child.join()


def test_the_example_in_the_docs(job):
    scope = {"job": job, "np": np}
    for block in python_blocks("snapshots.md"):
        exec(block, scope)
    assert scope["users"][:].sum() == scope["items"][:].sum() == 32


def test_a_checkpoint_replaces_all_of_the_last_at_once(job):
    regions = job.create_many({f"table {at}": 8 for at in range(140)}, "shared")
    job.publish_many(regions)
    tables = {f"saved/{each.name}": fairfetch.Table(each, np.int64) for each in regions}

    def checkpoint(number):
        job.scatter([(table, 0, number) for table in tables.values()])
        return job.snapshot(tables, replace=True)

    with fairfetch.Job(node=1, timeout_ms=60_000) as other, ThreadPoolExecutor(1) as pool:
        taken, listings = [pool.submit(checkpoint, number) for number in range(3)], set()
        while not listings or not taken[-1].done():
            listings.add(frozenset(each.version for each in other.entries("saved/")))
        wholes = {frozenset(table.region._id for table in each.result()) for each in taken}
        assert listings <= wholes | {frozenset()}
        assert [other.table(name, np.int64)[0] for name in tables] == [2] * len(tables)
    assert [each.result()[-1][0] for each in taken] == [0, 1, 2]


def test_a_checkpoint_that_fits_in_no_commit_replaces_no_other(job):
    long_names = [f"{at:700}" for at in range(130)]  # Each takes one of a commit's 128 keys.
    regions = job.create_many(dict.fromkeys(long_names, 8), "shared")
    job.publish_many(regions)
    tables = {f"saved {each.name}": fairfetch.Table(each, np.int64) for each in regions}
    saved = job.snapshot(tables)
    job.scatter([(table, 0, 2) for table in tables.values()])
    status, message = status_of(job.snapshot, tables, replace=True)
    assert status == "LIMIT" and "new names" in message
    restored = job.snapshot(dict(zip(long_names, saved)), writable=True, replace=True)
    kept = [job.table(name, np.int64) for name in tables]
    assert not any(each[0] for each in restored + kept)
