"""Pinned tables, and the memory that a job takes."""

import ctypes
import mmap
import multiprocessing
import re
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import fairfetch

ROWS = np.arange(20_000 * 25, dtype=np.float32).reshape(-1, 25)


def test_a_pinned_table_never_misses_and_one_that_cannot_fit_raises() -> None:
    with fairfetch.Job() as loader:
        for name in ("pinned", "too much"):
            loader.store(name, ROWS, replace=True)
    with fairfetch.Job(local_bytes=3 << 20) as job:
        table, other = job.table("pinned"), job.table("too much")
        table.pin()
        with pytest.raises(fairfetch.Error, match="local_bytes of 3145728"):
            other.pin()
        ids = np.random.default_rng(1).permutation(len(ROWS))
        assert_array_equal(other[ids], ROWS[ids])
        misses = job.stats().demand_reads
        assert_array_equal(table[ids], ROWS[ids])
        assert_array_equal(table[5:15_000], ROWS[5:15_000])
        assert job.stats().demand_reads == misses
        table.unpin()
        other.pin()


@pytest.mark.parametrize("is_pinned", [False, True])
@pytest.mark.parametrize("row_bytes", [1, 4, 8, 12, 400])
def test_runs_and_ranges_of_rows(row_bytes: int, is_pinned: bool) -> None:
    random = np.random.default_rng(row_bytes)
    rows = random.integers(256, size=(1_000_001 // row_bytes, row_bytes), dtype=np.uint8)
    starts = np.append(random.integers(len(rows), size=1500), [0, len(rows) - 1, len(rows)])
    lengths = random.pareto(0.8, len(starts)).clip(0, 5000).astype(int)
    stops = np.minimum(starts + lengths, len(rows))
    ids = np.concatenate([np.arange(*ends) for ends in zip(starts, stops)])
    with fairfetch.Job(local_bytes=2 << 20) as job:
        table = job.store("runs", rows, replace=True)
        if is_pinned:
            table.pin()
        for _ in range(2):
            assert_array_equal(table[ids], rows[ids])
            assert_array_equal(table.take_async(ids).result(), rows[ids])
            assert_array_equal(table.ranges(starts, stops)[0], rows[ids])


@pytest.mark.parametrize("is_pinned", [False, True])
@pytest.mark.parametrize("width", [3, 25, 1000])
def test_runs_of_values_pass_over_the_padding_of_longer_rows(width: int, is_pinned: bool) -> None:
    values = np.arange(1, 30_001, dtype=np.int32)
    ids = np.arange(len(values))
    with fairfetch.Job() as job:
        job.store("padded", values.reshape(-1, width), replace=True, writable=True)
        flat = job.table("padded", np.int32, ())
        if is_pinned:
            flat.pin()
        assert_array_equal(flat.take_async(ids).result(), values)
        assert_array_equal(flat[ids], values)


@pytest.mark.timed
def test_tables_of_short_rows_are_kept_in_turn_beside_features() -> None:
    """Each would fill more than the cache as rows, so it can only stop missing if it is kept."""
    count, size = 1_720_000, 8 << 20
    with fairfetch.Job(local_bytes=size) as job, ThreadPoolExecutor(3) as pool:
        features = job.store("features", np.ones((size // 200, 100), np.float32))
        for number in range(2):
            table = job.store(f"topology {number}", np.arange(count, dtype=np.int32) + number)

            def read(seed: int) -> None:
                ids = np.random.default_rng(seed).integers(count, size=20_000)
                assert_array_equal(table[ids], ids + number)

            deadline, quiet_rounds, seed = time.monotonic() + 100, 0, 0
            while quiet_rounds < 3:
                assert time.monotonic() < deadline
                assert features[np.random.default_rng(seed).permutation(len(features))].all()
                misses = job.stats().demand_reads
                list(pool.map(read, range(seed, seed := seed + 3)))
                quiet_rounds = quiet_rounds + 1 if job.stats().demand_reads == misses else 0


def test_a_pinned_table_shows_another_jobs_writes() -> None:
    with fairfetch.Job() as writer, fairfetch.Job() as job:
        written = writer.store("pinned", ROWS, replace=True, writable=True)
        table = job.table("pinned")
        table.pin()
        written[[7, 19_999]] = -ROWS[:2]
        assert_array_equal(table[[7, 8, 19_999]], [-ROWS[0], ROWS[8], -ROWS[1]])


def memory_bytes() -> dict[str, int]:
    """This process's own, and all of what it shares with the agent, whoever has touched that."""
    own = re.findall(r"RssAnon:\s+(\d+)", Path("/proc/self/status").read_text())
    sizes = {"own": int(own[0]) << 10}
    maps = Path("/proc/self/maps").read_text()
    for begin, end, name in re.findall(r"(?m)^(\w+)-(\w+) .*memfd:fairfetch-(\w+)", maps):
        start, size = int(begin, 16), int(end, 16) - int(begin, 16)
        pages = ctypes.create_string_buffer(size // mmap.PAGESIZE)
        assert ctypes.CDLL(None).mincore(ctypes.c_void_p(start), ctypes.c_size_t(size), pages) == 0
        sizes[name] = sizes.get(name, 0) + pages.raw.count(1) * mmap.PAGESIZE
    return sizes


def memory_of_a_job(threads: int, row_bytes: int, local_bytes: int, awaited: float) -> int:
    """For a new process. The agent fills a cache's pages in the background, so it first waits a
    while for the job to take more than is `awaited`."""
    # Otherwise malloc keeps each thread's freed results, which are not the job's.
    m_mmap_threshold, pr_set_thp_disable = -3, 41
    ctypes.CDLL(None).mallopt(m_mmap_threshold, 128 << 10)
    ctypes.CDLL(None).prctl(pr_set_thp_disable, *map(ctypes.c_ulong, (1, 0, 0, 0)))
    before = sum(memory_bytes().values())
    taken: list[int] = []

    def measure() -> None:
        while not taken or (taken[-1] <= awaited and len(taken) < 600):
            time.sleep(0.1)
            taken.append(sum(memory_bytes().values()) - before)

    done = threading.Barrier(threads, measure, timeout=300)
    with fairfetch.Job(local_bytes=local_bytes) as job:
        region = job.create("zeros", 2 * local_bytes)
        table = job.table(region.name, np.uint8, (row_bytes,))

        def read(seed: int) -> None:
            shape = (local_bytes // 512 // threads // 4096, 4096)
            ids = np.random.default_rng(seed).integers(2 * local_bytes // row_bytes, size=shape)
            for now, later in zip(ids, np.roll(ids, -1, 0)):
                table.hint(later)
                table[now]
            del ids, now, later
            done.wait()

        with ThreadPoolExecutor(threads) as pool:
            list(pool.map(read, range(threads)))
        job.delete(region.name)
    return taken[-1]


def too_much(*case: int, reason: str) -> object:
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.param(*case, marks=mark)


@pytest.mark.timed
@pytest.mark.parametrize(
    "threads, row_bytes, local_mib",
    [
        (1, 512, 256),
        (4, 512, 256),
        too_much(1, 64, 256, reason="their index and the blocks' tables"),
        too_much(64, 512, 256, reason="each thread's buffers"),
        too_much(1, 512, 32, reason="the spare pages, and tables on whole huge pages"),
    ],
)
def test_a_job_takes_at_most_a_fifth_more_than_local_bytes(
    threads: int, row_bytes: int, local_mib: int, request: pytest.FixtureRequest
) -> None:
    most = 1.2 * (local_mib << 20)
    awaited = most if request.node.get_closest_marker("xfail") else 0
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
        taken = process.submit(memory_of_a_job, threads, row_bytes, local_mib << 20, awaited)
    assert taken.result() <= most
