"""The guide to files, and engines' queries through a mount while its processes are killed."""

import concurrent.futures
import os
import signal
import select
import subprocess
import sys
import threading

import duckdb
import numpy as np
import pyarrow.compute
import pyarrow.parquet
import pytest
from harness import FAIRFETCH, attempt, first, local_cluster, output, python_blocks, wait_for
from mounts import mounted

NUMBERS = np.random.default_rng(1).integers(1 << 40, size=800_000)
RIGHT = len(NUMBERS), NUMBERS.sum()


@pytest.fixture(scope="module", autouse=True)
def cluster():
    """In place of the one that other files may share, since this one loses a server."""
    with local_cluster():
        yield


def test_the_guide(tmp_path):
    with mounted() as (folder, _):
        (tmp_path / "far").symlink_to(folder)
        printed = output(sys.executable, "-c", "".join(python_blocks("files.md")), cwd=tmp_path)
    assert printed.splitlines() == ["[(2025, 30), (2026, 70)]", "[30, 40]", "[(100,)]", "b'done'"]


def ask_duckdb(folder):
    with duckdb.connect(config={"threads": 2}) as database:
        return database.execute(f"select count(*), sum(n) from '{folder}/*/*.parquet'").fetchone()


def ask_pyarrow(folder):
    column = pyarrow.parquet.read_table(folder)["n"]
    return len(column), pyarrow.compute.sum(column).as_py()


@pytest.mark.timed
@pytest.mark.parametrize("victim", ["mount", "agent", "server"])
def test_a_query_is_right_or_fails_when_a_process_is_killed(victim):
    def keep_asking(ask):
        while not is_over.is_set():
            try:
                answers[ask].append(ask(folder / victim))
            except (OSError, duckdb.Error, pyarrow.ArrowException):
                answers[ask].append(None)

    def await_two_more(answer):
        """The second has begun after this call."""
        least = {ask: each.count(answer) + 2 for ask, each in answers.items()}
        wait_for(lambda: all(answers[ask].count(answer) >= least[ask] for ask in answers))

    answers, is_over = {ask_duckdb: [], ask_pyarrow: []}, threading.Event()
    table = pyarrow.table({"n": NUMBERS, "part": NUMBERS % 4})
    with mounted(local="2M") as (folder, mount), concurrent.futures.ThreadPoolExecutor() as threads:
        pyarrow.parquet.write_to_dataset(table, folder / victim, ["part"], row_group_size=50_000)
        askers = threads.map(keep_asking, answers)
        try:
            await_two_more(RIGHT)
            os.kill(mount.pid if victim == "mount" else first(victim), signal.SIGKILL)
            if victim == "agent":
                wait_for(lambda: not attempt(FAIRFETCH, "cluster", "start", victim, 0).returncode)
            await_two_more(None if victim == "mount" else RIGHT)
        finally:
            is_over.set()
            list(askers)
    assert {answer for each in answers.values() for answer in each} <= {RIGHT, None}


UNION = """
import duckdb, fsspec, sys, threading, time
files, is_helped = fsspec.filesystem("fairfetch"), threading.Event()
urls = [f"fairfetch://union{number}.parquet" for number in range(20)]
database = duckdb.connect(config={"threads": 2})
database.register_filesystem(files)
for url in urls:
    database.execute(f"copy (select 1 a) to '{url}' (use_tmp_file false)")

def is_main_thread_in_duckdb():
    time.sleep(0.01)
    return sys._current_frames()[threading.main_thread().ident].f_back is None

def open_slowly(url, mode, plain=files.open):
    if threading.get_ident() != threading.main_thread().ident and not is_helped.is_set():
        print("helped", flush=True)
        is_helped.set()
        while not all(is_main_thread_in_duckdb() for _ in range(100)):
            pass
    elif url != urls[0]:
        is_helped.wait()
    return plain(url, mode)

rows = database.read_parquet(urls, union_by_name=True)
files.open = open_slowly
rows.sum("a")
"""


@pytest.mark.timed
@pytest.mark.xfail(strict=True, raises=subprocess.TimeoutExpired, reason="it waits with the GIL")
def test_duckdbs_method_unites_files_by_name():
    """DuckDB's other thread opens its file only once the main one waits for it."""
    command = sys.executable, "-c", UNION
    with local_cluster(), subprocess.Popen(command, stdout=subprocess.PIPE) as program:
        try:
            assert select.select([program.stdout], [], [], 300)[0]
            assert program.stdout.readline() == b"helped\n"
            assert program.wait(15) == 0
        finally:
            program.kill()
