"""A job's report, `top --jobs` and the jobs' metrics, against counts that the test keeps itself."""

import json
import multiprocessing
import subprocess
import sys
import time

import numpy as np
import pytest

import fairfetch
from harness import FAIRFETCH, output, python_blocks, wait_for
from mounts import mounted
from test_metrics import daemons, page_of

ROWS = 40_000
ROW_BYTES = 256


@pytest.fixture(scope="module", autouse=True)
def tables(cluster):
    with fairfetch.Job() as job:
        for name in ("left", "right"):
            job.store(name, np.ones((ROWS, ROW_BYTES // 4), np.float32))
        job.store("changing", np.ones((ROWS, ROW_BYTES // 4), np.float32), writable=True)


@pytest.fixture
def job(request):
    with fairfetch.Job(local_bytes=64 << 20, name=request.node.name, prefetch="off") as job:
        yield job


def scattered(count, seed=0):
    return np.random.default_rng(seed).permutation(ROWS)[:count]


def metrics_of(name):
    page = page_of(daemons("node")[0], output(FAIRFETCH, "metrics-token").strip())
    prefix = "fairfetch_agent_tenants_job_"
    return {
        line[len(prefix):line.index("_total{")]: float(line.rsplit(" ", 1)[1])
        for line in page.splitlines()
        if line.startswith(prefix) and f'name="{name}"' in line
    }


def growth_of(name):
    """Opening a table reads its header, so tests count from after that."""
    before = metrics_of(name)
    return lambda: {key: value - before[key] for key, value in metrics_of(name).items()}


def cells_of(job, table):
    header, *rows = job.report().split("\n\n")[1].splitlines()
    (row,) = [row for row in rows if row.startswith(f"{table} ")]
    titles, cells = ([cell.strip() for cell in text.split("  ") if cell] for text in (header, row))
    return dict(zip(titles, cells, strict=True))


def causes_of(job):
    return [line.split(":")[0] for line in job.report().split("\n\n")[2].splitlines()]


@pytest.mark.parametrize("seed", range(4))
def test_its_bytes_are_those_of_a_random_program(job, request, seed):
    random = np.random.default_rng(seed)
    left, right = job.table("left"), job.table("right")
    seen = {id(left): set(), id(right): set()}
    read = missed = 0
    growth, waited = growth_of(request.node.name), job.stats().wait_seconds
    for _ in range(40):
        lookups = [(table, scattered(random.integers(100, 300), random)) for table in (left, right)]
        way = random.integers(3)
        if way == 0:
            job.gather(lookups)
        for table, ids in lookups:
            if way != 0:
                table[ids] if way == 1 else table.take_async(ids).result()
            read += len(ids)
            missed += len(set(ids) - seen[id(table)])
            seen[id(table)].update(ids)
    counts = growth()
    assert counts["read_bytes"] == read * ROW_BYTES
    # A row is not kept if the agent has yet to give the cache a page for it.
    assert missed * ROW_BYTES <= counts["missed_bytes"] <= counts["fetched_bytes"]
    assert counts["fetched_bytes"] < counts["read_bytes"]
    assert counts["used_prefetch_bytes"] == counts["prefetched_bytes"]
    assert counts["wait_seconds"] == pytest.approx(job.stats().wait_seconds - waited)


def test_each_table_has_its_own_line(job):
    job.gather([(job.table("left"), scattered(16384)), (job.table("right"), scattered(8192))])
    assert cells_of(job, "left")["read"] == cells_of(job, "left")["fetched"] == "4.0 MiB"
    assert cells_of(job, "right")["read"] == "2.0 MiB"
    assert cells_of(job, "(all)")["hits"] == "0%"
    assert cells_of(job, "left")["prefetched"] == "none: batches, no hints"


def test_waits_lie_within_the_calls_and_hits_add_none(job):
    table = job.table("left")
    waited, began = job.stats().wait_seconds, time.monotonic()
    for row in scattered(200):
        table[row]
    assert 0 < job.stats().wait_seconds - waited <= time.monotonic() - began
    table.pin()
    table[:]
    waited = job.stats().wait_seconds
    table[scattered(1000)]
    assert job.stats().wait_seconds == waited


def test_a_workers_reads_count(job, request):
    table = job.table("left")
    growth = growth_of(request.node.name)
    worker = multiprocessing.get_context("fork").Process(target=lambda: table[scattered(500)])
    worker.start()
    worker.join()
    assert worker.exitcode == 0
    assert growth()["read_bytes"] == 500 * ROW_BYTES


def test_guessed_blocks_count_for_their_table():
    with fairfetch.Job(local_bytes=64 << 20, name="scan") as job:
        table = job.table("left")
        growth = growth_of("scan")
        for start in range(0, ROWS, 16):
            table[start:start + 16]
        stats = job.stats()
        counts = growth()
        assert counts["read_bytes"] == ROWS * ROW_BYTES
        assert counts["used_prefetch_bytes"] >= stats.used_prefetches * 4096 > 0
        assert "(others)" not in job.report()


def test_hinted_rows_count_as_prefetched_and_then_as_used(job, request):
    table = job.table("left")
    growth = growth_of(request.node.name)
    table.hint(scattered(300))
    wait_for(lambda: growth()["prefetched_bytes"] > 0)
    assert growth()["used_prefetch_bytes"] == 0
    table[scattered(300)]
    counts = growth()
    assert counts["used_prefetch_bytes"] <= counts["prefetched_bytes"] <= 300 * ROW_BYTES
    assert counts["used_prefetch_bytes"] + counts["missed_bytes"] == 300 * ROW_BYTES


def test_it_names_small_calls_and_prefetching_that_is_off(job):
    table = job.table("left")
    for row in scattered(300):
        table[row]
    assert {"small calls", "prefetching off"} <= set(causes_of(job))
    assert "no hints" not in causes_of(job)


def test_it_names_writes(job):
    """One read of the header that loses its core can outweigh any fixed number of writes."""
    def write_more():
        for row in scattered(100):
            table[row] = 2
        return "writes" in causes_of(job)

    table = job.table("changing")
    wait_for(write_more)


def test_it_tells_a_small_cache_from_changing_data(job):
    with fairfetch.Job(local_bytes=1 << 20) as small:
        for seed in range(30):
            small.table("left")[scattered(4000, seed)]
        assert {"small cache", "no hints"} <= set(causes_of(small))
    with fairfetch.Job() as writer:
        for value in range(3):
            writer.table("changing")[:] = value
            job.table("changing")[scattered(ROWS)]
    assert "changing data" in causes_of(job)
    assert "small cache" not in causes_of(job)


def test_later_names_share_one_line(job):
    for number in range(260):
        job.store(f"many/{number}", np.zeros(8, np.uint8))
    lines = job.report().splitlines()
    assert sum(line.startswith("many/") for line in lines) == 255
    assert sum(line.startswith("(others)") for line in lines) == 1


def test_top_shows_a_job_by_name_and_names_stay_text():
    name = 'a "job"\x1b[2J\n'
    reader = f"""
import fairfetch, numpy as np
with fairfetch.Job(local_bytes=1 << 20, name={name!r}) as job:
    table = job.table("left")
    print(repr(job.report()), flush=True)
    while True:
        table[np.random.randint({ROWS}, size=500)]
"""

    def rows():
        jobs = json.loads(output(FAIRFETCH, "top", "--jobs", "--json", "--interval", 0.2))["jobs"]
        return [row for row in jobs if row["name"] == name and row["waiting"] > 0]

    with subprocess.Popen([sys.executable, "-c", reader], stdout=subprocess.PIPE) as process:
        try:
            assert rb"\\u001b[2J" in process.stdout.readline()
            found = []
            wait_for(lambda: found.extend(rows()) or found)
            text = output(FAIRFETCH, "top", "--jobs", "--interval", 0.2)
        finally:
            process.kill()
    assert (found[0]["tenant"], found[0]["node"], found[0]["table"]) == ("default", 0, "left")
    assert found[0]["fetched_bytes_per_s"] > 0
    assert "\\u001b[2J" in text
    assert "\x1b" not in text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it goes by the whole table's size")
def test_it_names_a_cache_that_is_too_small_for_a_part_of_a_table():
    with fairfetch.Job(local_bytes=1 << 20, prefetch="off") as job:
        table, ids = job.table("left"), scattered(ROWS // 4)  # 2.4 MiB.
        for _ in range(5):
            table[ids]
        assert "small cache" in causes_of(job)


def test_a_mount_counts_what_it_reads_for_the_kernels_cache():
    size = 1 << 20
    with mounted(1) as (there, _):
        (there / "some.parquet").write_bytes(bytes(size))
    with mounted() as (here, _):
        assert len((here / "some.parquet").read_bytes()) == size
        counts = metrics_of("mount")
    assert counts["read_bytes"] >= size and counts["read_bytes"] >= counts["missed_bytes"]


def test_the_manuals_example_names_a_small_cache(capsys):
    (example,) = python_blocks("slow-jobs.md")
    exec(example, {})
    assert "\nsmall cache: 'listings'" in capsys.readouterr().out


def test_a_table_that_has_grown_is_not_said_to_be_fetched_many_times_over(job):
    rows = np.ones((ROWS // 100, ROW_BYTES // 4), np.float32)
    with fairfetch.Job() as writer:
        growing = writer.store("growing", rows, writable=True)
        table = job.table("growing")
        table[scattered(ROWS) % len(rows)]
        growing.append(np.tile(rows, (99, 1)))
    assert len(table) == ROWS
    table[scattered(ROWS)]
    assert "times over" not in job.report()
