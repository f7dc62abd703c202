"""Pinned tables, and the memory that a job takes."""

import ctypes
import mmap
import re
import threading
from concurrent.futures import ThreadPoolExecutor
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


@pytest.mark.parametrize(
    "threads, row_bytes",
    [
        (1, 512),
        pytest.param(1, 64, marks=pytest.mark.xfail(reason="their index and the blocks' tables")),
        pytest.param(4, 512, marks=pytest.mark.xfail(reason="each thread's buffers")),
        pytest.param(16, 512, marks=pytest.mark.xfail(reason="each thread's buffers")),
    ],
)
def test_a_job_takes_at_most_a_fifth_more_than_local_bytes(threads: int, row_bytes: int) -> None:
    local_bytes = 256 << 20
    before = sum(memory_bytes().values())
    taken: dict[str, int] = {}
    done = threading.Barrier(threads, lambda: taken.update(memory_bytes()), timeout=120)
    with fairfetch.Job(local_bytes=local_bytes) as job:
        region = job.create(f"zeros {threads} {row_bytes}", 2 * local_bytes)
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
    assert sum(taken.values()) - before <= 1.2 * local_bytes, taken
