"""Jobs, regions and tables in worker processes, and across a restart of the agent."""

import copy
import ctypes
import multiprocessing
import os
import pickle
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import pytest
from harness import FAIRFETCH, attempt, local_cluster, misses_in, output, wait_for
from numpy.testing import assert_array_equal

import fairfetch
from fairfetch._core import abi as _abi

ROWS = np.arange(4096 * 16, dtype=np.float32).reshape(4096, 16)
IDS = np.arange(0, 4096, 67)


def look_up_and_add(job: fairfetch.Job, table: fairfetch.Table, sums: fairfetch.Table) -> None:
    before = job.stats().demand_reads
    assert_array_equal(table[IDS], ROWS[IDS])
    assert job.stats().demand_reads == before, "the parent has fetched those"
    sums.add([0], np.ones((1, 16), np.float32))


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_workers_share_the_cache_and_keep_the_version(method: str) -> None:
    with fairfetch.Job() as owner, fairfetch.Job(prefetch="off") as job:
        owner.store(method, ROWS)
        table = job.table(method)
        # Rows that come before the agent has given the cache its pages aren't kept.
        wait_for(lambda: misses_in(job, lambda: table[:]) == 0)
        owner.store(method, -ROWS, replace=True)
        sums = fairfetch.Table(job.create("", 4096, "private"), np.float32, 16)
        start: Any = multiprocessing.get_context(method)
        shared = (job, table, sums)
        workers = [start.Process(target=look_up_and_add, args=shared) for _ in range(3)]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join()
        assert [worker.exitcode for worker in workers] == [0, 0, 0]
        assert sums[0].tolist() == [3] * 16


def test_a_fork_amid_other_threads_calls_works() -> None:
    with fairfetch.Job(local_bytes=1 << 16) as job:
        table = job.store("busy", ROWS)
        done = threading.Event()

        def keep_busy() -> None:
            while not done.is_set():
                job.table("busy")[IDS]
                fairfetch.Job(local_bytes=1 << 16).close()

        threads = [threading.Thread(target=keep_busy) for _ in range(3)]
        for thread in threads:
            thread.start()
        try:
            for _ in range(20):
                if (child := os.fork()) == 0:
                    try:
                        os._exit(int(not np.array_equal(table[IDS], ROWS[IDS])))
                    finally:
                        os._exit(2)
                assert os.waitpid(child, 0)[1] == 0
        finally:
            done.set()
            for thread in threads:
                thread.join()


def test_a_table_that_release_0_2_pickled_sees_appended_rows() -> None:
    with fairfetch.Job() as job:
        table = job.store("grown-later", np.arange(10), writable=True)
        make, arguments, (region, layout) = table.__reduce__()
        old = make(*arguments)
        old.__setstate__((region, type(layout)(*layout[:5])))  # The fields that it had.
        table.append(np.arange(10, 15))
        assert (len(old), old[-1]) == (15, 14)
        job.delete("grown-later")


def test_a_pickle_outlives_its_job_and_holds_no_secret() -> None:
    with fairfetch.Job() as job:
        table = job.store("kept", ROWS)
        saved = pickle.dumps(table)
        twin = copy.deepcopy(job)
        twin.close()
        assert_array_equal(table[IDS], ROWS[IDS])
    with pytest.raises(ValueError, match="closed"):
        pickle.dumps(table)
    with open(os.path.join(os.environ["FAIRFETCH_DIR"], "credential"), "rb") as credential:
        assert credential.read().strip() not in saved
    assert_array_equal(pickle.loads(saved)[IDS], ROWS[IDS])
    fairfetch.Job().delete("kept")
    with pytest.raises(fairfetch.Error, match="deleted"):
        pickle.loads(saved)


@pytest.mark.timed
def test_tables_and_sealed_mappings_outlive_the_agent() -> None:
    rows = np.arange(1 << 21).reshape(-1, 16)
    with fairfetch.Job(local_bytes=1 << 20, timeout_ms=60_000) as job:
        table = job.store("lasting", rows)
        array = fairfetch.map_sealed("lasting", local_bytes=2 << 20, timeout_ms=60_000).array
        restarts = threading.Thread(
            target=lambda: [
                attempt(FAIRFETCH, "cluster", verb, "agent", "0") for verb in ["stop", "start"] * 2
            ]
        )
        restarts.start()
        random = np.random.default_rng(1)
        is_last = False
        while not is_last:
            is_last = not restarts.is_alive()
            ids = random.integers(len(rows), size=5000)
            table.hint(ids[:100])
            assert_array_equal(table[ids], rows[ids])
            assert_array_equal(array[ids[:200]], rows[ids[:200]])


def test_a_job_that_is_detaching_is_neither_inherited_nor_joined(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    detach = _abi.lib.ff_detach
    joined: list[fairfetch.Job] = []
    children: list[int] = []

    def detach_and_look(handle: Any) -> None:
        detach(handle)
        joined.append(pickle.loads(saved))
        if (child := os.fork()) == 0:
            os._exit(0)
        children.append(os.waitpid(child, 0)[1])

    callback = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(detach_and_look)
    with monkeypatch.context() as patch:
        patch.setattr(_abi.lib, "ff_detach", callback)
        job = fairfetch.Job()
    saved, identity = pickle.dumps(job), id(job._handle)
    job.close()
    assert children == [0] and id(joined[0]._handle) != identity
    assert joined[0].stats().reads == 0


@pytest.mark.timed
def test_an_unpin_does_not_fail_for_another_threads_close() -> None:
    names = [f"deleted/{number}" for number in range(300)]
    with local_cluster(), fairfetch.Job(timeout_ms=60_000) as job, fairfetch.Job() as other:
        sound, deleted = job.create("sound", 4096), [job.create(name, 4096) for name in names]
        other.delete_many(names)
        for verb in ("stop", "start"):
            output(FAIRFETCH, "cluster", verb, "agent", 0)
        sound.pin()

        def close_each():
            for region in deleted:
                region.close()
                time.sleep(0.002)

        with ThreadPoolExecutor() as pool:
            closing = pool.submit(close_each)
            while not closing.done():
                sound.unpin()
        closing.result()
