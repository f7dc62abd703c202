"""A query reads one version of a region."""

import threading
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest
from regions import put

import fairfetch
from fairfetch.fsspec import FileSystem

URL = "fairfetch://rows.json"


@pytest.fixture
def job():
    with fairfetch.Job() as attached:
        yield attached


def publish(job, text):
    put(job, text.encode(), "rows.json")


def test_size_is_that_of_the_open_version(job):
    files = FileSystem(job=job)
    publish(job, "old one")
    with files.open("rows.json"):
        files.head("rows.json")
        publish(job, "new")
        assert files.size("rows.json") == 7
        with files.open(URL) as newer:
            assert newer.read() == b"new" and files.size(URL) == 3
        assert files.size(URL) == 7
    assert files.size(URL) == 3


def test_a_query_is_right_or_fails_when_its_file_is_replaced(job):
    class Replacing(FileSystem):
        def size(self, path):
            if not is_replaced.is_set():
                is_replaced.set()
                publish(job, '{"n": 2}\n' * 4_000_000)
            return super().size(path)

    is_replaced = threading.Event()
    publish(job, '{"n": 1}\n' * 5_000_000)
    with duckdb.connect(config={"threads": 2}) as database:
        database.register_filesystem(Replacing(job=job))
        query = f"select count(*), sum(n) from '{URL}'"
        with pytest.raises(duckdb.Error, match="replaced while a query"):
            database.execute(query).fetchall()
        assert database.execute(query).fetchall() == [(4_000_000, 8_000_000)]


def start_query(files):
    """As DuckDB does."""
    file = files.open(files.unstrip_protocol(*files.glob(URL)), "rb")
    files.size(URL)
    return file


def test_no_other_thread_is_left_to_guess_between_versions(job):
    files = FileSystem(job=job)
    publish(job, "old one")
    with start_query(files), ThreadPoolExecutor(1) as other:
        publish(job, "new")
        with pytest.raises(OSError, match="replaced while a query"):
            other.submit(start_query, files).result()
        with start_query(files), pytest.raises(OSError, match="replaced while a query"):
            other.submit(files.size, URL).result()


@pytest.mark.xfail(strict=True, reason="nothing says which query opens a file again")
def test_two_queries_each_keep_their_version(job):
    files = FileSystem(job=job)
    publish(job, "old")
    with start_query(files):
        publish(job, "new")
        with start_query(files), files.open(URL, "rb") as again:  # For the first.
            assert again.read() == b"old"
