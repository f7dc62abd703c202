"""A query reads one version of a region."""

import contextlib
import io
import threading
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow.parquet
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


def start_other_query(files):
    """From another place in the program."""
    file = files.open(files.unstrip_protocol(*files.glob(URL)), "rb")
    assert files.size(URL) == file.size
    return file


def refused(error):
    reason = "a second query from one call can't be told from the first one's second scan"
    return pytest.mark.xfail(strict=True, raises=error, reason=reason)


SECOND_QUERIES = [start_other_query, pytest.param(start_query, marks=refused(OSError))]


@pytest.mark.parametrize("start_second", SECOND_QUERIES)
def test_no_other_thread_is_left_to_guess_between_versions(job, start_second):
    files = FileSystem(job=job)
    publish(job, "old one")
    with start_query(files), ThreadPoolExecutor(1) as other:
        publish(job, "new")
        with pytest.raises(OSError, match="replaced while a query"):
            other.submit(start_query, files).result()
        with start_second(files), pytest.raises(OSError, match="replaced while a query"):
            other.submit(files.size, URL).result()


@pytest.mark.parametrize("other", [*SECOND_QUERIES, lambda fs: fs.unstrip_protocol("rows.json")])
def test_a_query_cannot_open_anothers_version(job, other):
    files = FileSystem(job=job)
    publish(job, "old")
    with start_query(files):
        publish(job, "new")
        started = other(files)
        with pytest.raises(OSError, match="replaced while a query"):
            files.open(URL, "rb")
        assert started


@pytest.mark.parametrize("start_second", SECOND_QUERIES)
def test_a_query_that_may_have_got_anothers_size_reads_no_more(job, start_second):
    files = FileSystem(job=job)
    publish(job, "old one")
    with start_query(files) as first:
        publish(job, "new")
        with start_second(files) as second:
            assert first.read(1) == b"o" and files.size(URL) == 3 and second.read() == b"new"
            with pytest.raises(OSError, match="replaced while a query"):
                first.read(1)


def test_a_program_opens_the_url_beside_a_query(job):
    files = FileSystem(job=job)
    publish(job, "old one")
    with start_query(files):
        publish(job, "new")
        with files.open(URL) as file:
            assert file.read() == files.cat(URL) == b"new" and files.size(URL) == 7


def test_a_result_that_was_read_in_part_holds_up_no_later_query(job):
    with duckdb.connect(config={"threads": 1}) as database:
        database.register_filesystem(FileSystem(job=job))
        query = f"select n from '{URL}'"
        for n in range(4):
            publish(job, f'{{"n": {n}}}\n' * 500_000)
            row = database.execute(query).fetchone() if n < 2 else database.sql(query).fetchone()
            assert row == (n,)


@refused(duckdb.Error)
def test_nor_one_from_the_same_line(job):
    with duckdb.connect(config={"threads": 1}) as database:
        database.register_filesystem(FileSystem(job=job))
        for n, ask in enumerate(2 * [database.execute] + 2 * [database.sql]):
            publish(job, f'{{"n": {n}}}\n' * 500_000)
            assert ask(f"select n from '{URL}'").fetchone() == (n,)


@pytest.mark.parametrize("scans", [1, 2])
def test_two_unfinished_queries_are_each_right_or_fail(job, scans):
    query = " union all ".join(scans * ["select n from 'fairfetch://rows.parquet'"])
    with duckdb.connect(config={"threads": 1}) as database:
        database.register_filesystem(FileSystem(job=job))
        results = {}
        for n in 1, 2:
            file, rows = io.BytesIO(), pyarrow.table({"n": [n] * 300_000})
            pyarrow.parquet.write_table(rows, file, row_group_size=100_000)
            put(job, file.getvalue(), "rows.parquet")
            with contextlib.suppress(duckdb.Error):
                results[n] = database.cursor().execute(query)
        assert 1 in results
        for n, result in results.items():
            with contextlib.suppress(duckdb.Error):
                assert set(result.fetchall()) == {(n,)}


@pytest.mark.parametrize("query", ["from {0} a join {0} b using (i)", "from {0} union from {0}"])
def test_a_query_that_names_a_file_twice_reads_one_version(job, query):
    class Replacing(FileSystem):
        def glob(self, path):
            if versions:
                put(job, f"i,n\n0,{versions.pop()}\n".encode(), "rows.csv")
            return super().glob(path)

    versions = [2, 1]
    with duckdb.connect() as database:
        database.register_filesystem(Replacing(job=job))
        text = query.format("'fairfetch://rows.csv'")
        with pytest.raises(duckdb.Error, match="replaced while a query"):
            database.execute(text).fetchall()
        assert {n for row in database.execute(text).fetchall() for n in row} == {0, 2}
