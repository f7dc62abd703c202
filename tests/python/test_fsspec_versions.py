"""A query or a dataset reads one version of a region."""

import _thread
import concurrent.futures
import contextlib
import errno
import functools
import io
import pickle
import queue
import threading

import duckdb
import fsspec
import numpy as np
import pyarrow.dataset
import pyarrow.fs
import pyarrow.parquet
import pytest
from regions import put

import fairfetch
from fairfetch.fsspec import FileSystem

URL = "fairfetch://rows.json"


@pytest.fixture
def job():
    with fairfetch.Job() as attached:
        # Some tests read all of "/", where those of other files may have left theirs.
        attached.delete_many(f"/{entry.name}" for entry in attached.entries())
        yield attached


def publish(job, text):
    put(job, text.encode(), "rows.json")


def publish_parquet(job, values):
    file = io.BytesIO()
    plain = {"compression": "none", "use_dictionary": False, "write_statistics": False}
    pyarrow.parquet.write_table(pyarrow.table({"n": values}), file, 100_000, **plain)
    put(job, file.getvalue(), "rows.parquet")


@pytest.mark.parametrize("first_use", ["cat", "info", "size"])
@pytest.mark.parametrize("path", [None, "/", URL, "rows.json"])
def test_a_name_has_one_version_until_it_is_invalidated(job, first_use, path):
    files = FileSystem(job=job)
    publish(job, "old one")
    getattr(files, first_use)(URL)
    publish(job, "new")
    files.invalidate_cache("another")
    for use in files.cat, files.info, files.size, pickle.loads(pickle.dumps(files)).cat:
        with pytest.raises(OSError, match="invalidate_cache") as refusal:
            use(URL)
        assert refusal.value.errno == errno.ESTALE
    assert files.isfile(URL) and files.glob("*.json") == ["rows.json"]
    files.invalidate_cache(path)
    assert files.cat(URL) == b"new" and files.size(URL) == 3


def test_a_url_alone_gives_the_latest_version(job):
    for text in "old one", "new":
        publish(job, text)
        with fsspec.open(URL, "r") as file:
            assert file.read() == text


def test_an_open_file_keeps_its_version(job):
    files = FileSystem(job=job)
    publish(job, "old one")
    with files.open("rows.json") as by_name, files.open(URL) as by_url:
        files.head("rows.json")
        files.invalidate_cache()
        assert files.size(URL) == 7
        publish(job, "new")
        assert files.size(URL) == 7 and by_url.read(3) == b"old"
        files.invalidate_cache()
        assert files.size(URL) == 3 and by_name.read() == b"old one"
        with pytest.raises(OSError, match="replaced"):  # DuckDB would take that size for its own.
            by_url.read()


def test_a_dataset_gives_no_rows_by_an_old_footer(job):
    files = FileSystem(job=job)
    publish_parquet(job, [0] * 100_000)
    dataset = pyarrow.dataset.dataset("rows.parquet", filesystem=files)
    assert len(dataset.to_table()) == 100_000
    publish_parquet(job, [1] * 200_000)
    assert len(pyarrow.parquet.read_table("rows.parquet", filesystem=FileSystem(job))) == 200_000
    with pytest.raises(OSError, match="replaced"):
        dataset.to_table()
    files.invalidate_cache()
    assert len(pyarrow.parquet.read_table("rows.parquet", filesystem=files)) == 200_000
    with pytest.raises(OSError, match="replaced"):
        dataset.to_table()


@pytest.mark.parametrize("source", ["rows.parquet", ["rows.parquet"], "/"])
def test_a_handler_of_the_programs_own_keeps_its_versions(job, source):
    def dataset_of(filesystem):
        options = {"filesystem": filesystem, "exclude_invalid_files": source == "/"}
        return pyarrow.dataset.dataset(source, **options)

    files = FileSystem(job=job)
    wrapped = pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(files))
    publish_parquet(job, [0] * 100_000)
    old = dataset_of(wrapped)
    assert len(old.to_table()) == 100_000
    publish_parquet(job, [1] * 200_000)
    files.invalidate_cache()
    for use in lambda: dataset_of(wrapped).to_table(), old.to_table:
        with pytest.raises(OSError, match="FSSpecHandler"):
            use()
    assert len(dataset_of(files).to_table()) == 200_000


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
        database.register_filesystem(files := Replacing(job=job))
        query = f"select count(*), sum(n) from '{URL}'"
        with pytest.raises(duckdb.Error, match="it was replaced"):
            database.execute(query).fetchall()
        files.invalidate_cache()
        assert database.execute(query).fetchall() == [(4_000_000, 8_000_000)]


def test_a_running_query_keeps_its_version(job):
    ids = np.random.default_rng(1).integers(1 << 40, size=3_000_000)
    publish_parquet(job, ids)
    with duckdb.connect(config={"threads": 1}) as database:
        database.register_filesystem(FileSystem(job=job))
        first = database.execute("from 'fairfetch://rows.parquet'").fetchmany(1)
        database.cursor().sql("select count(*) from 'fairfetch://rows.parquet'").fetchall()
        publish_parquet(job, ids[:1000])
        assert [row[0] for row in first + database.fetchall()] == ids.tolist()


def test_a_result_that_was_read_in_part_holds_up_no_later_query(job):
    with duckdb.connect(config={"threads": 1}) as database:
        database.register_filesystem(files := FileSystem(job=job))
        for n, ask in enumerate(2 * [database.execute] + 2 * [database.sql]):
            publish(job, f'{{"n": {n}}}\n' * 500_000)
            files.invalidate_cache()
            assert ask(f"select n from '{URL}'").fetchone() == (n,)


@pytest.mark.parametrize("scans", [1, 2])
@pytest.mark.parametrize("invalidates", [False, True])
def test_two_unfinished_queries_are_each_right_or_fail(job, scans, invalidates):
    query = " union all ".join(scans * ["select n from 'fairfetch://rows.parquet'"])
    with duckdb.connect(config={"threads": 1}) as database:
        database.register_filesystem(files := FileSystem(job=job))
        results = {}
        for n in 1, 2:
            publish_parquet(job, [n] * 300_000)
            if invalidates:
                files.invalidate_cache()
            with contextlib.suppress(duckdb.Error):
                results[n] = database.cursor().execute(query)
        assert list(results) == [1]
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
        database.register_filesystem(files := Replacing(job=job))
        text = query.format("'fairfetch://rows.csv'")
        with pytest.raises(duckdb.Error, match="it was replaced"):
            database.execute(text).fetchall()
        files.invalidate_cache()
        assert {n for row in database.execute(text).fetchall() for n in row} == {0, 2}


@pytest.mark.parametrize("query", [
    "from read_parquet([{}, {}], union_by_name = true)", "from {} union all from {}"
])
@pytest.mark.parametrize("later_query", ["none", "fetchall", "fetchone"])
def test_an_unfinished_query_applies_no_old_footer_to_a_new_version(job, query, later_query):
    first, second = "'fairfetch://first.parquet'", "'fairfetch://rows.parquet'"
    files = FileSystem(job=job)
    publish_parquet(job, [0] * 500_000)
    files.cp("rows.parquet", "first.parquet")
    with duckdb.connect(config={"threads": 1}) as database, database.cursor() as other:
        database.register_filesystem(files)
        database.execute(query.format(first, second)).fetchone()
        publish_parquet(job, [1] * 1_000_000)
        files.invalidate_cache()
        if later_query != "none":
            with pytest.raises(duckdb.Error, match="drop the queries"):
                getattr(other.execute(f"from {second}"), later_query)()
        with pytest.raises(duckdb.Error, match="it was replaced"):
            database.fetchall()
        database.execute("select 1")
        assert other.execute(f"select sum(n) from {second}").fetchall() == [(1_000_000,)]


@pytest.mark.parametrize("start", [
    lambda fetch: threading.Thread(target=fetch).start(),
    lambda fetch: _thread.start_new_thread(fetch, ()),  # It stands for one of DuckDB's own.
])
def test_an_unfinished_query_fails_while_another_thread_makes_a_new_one(job, start):
    class Pausing(FileSystem):
        def glob(self, path):
            if path.endswith("pause.parquet"):
                start(fetch)
                outcomes.append(ended.get())
            return super().glob(path)

    def fetch():
        try:
            ended.put(len(database.fetchall()))
        except duckdb.Error as error:
            ended.put(error)

    files, ended, outcomes = Pausing(job=job), queue.Queue(), []
    query = "from 'fairfetch://{}.parquet' union all from 'fairfetch://{}.parquet'".format
    publish_parquet(job, [0] * 500_000)
    for name in "first", "pause":
        files.cp("rows.parquet", f"{name}.parquet")
    with duckdb.connect(config={"threads": 1}) as database, database.cursor() as other:
        database.register_filesystem(files)
        database.execute(query("first", "rows")).fetchone()
        publish_parquet(job, [1] * 1_000_000)
        files.invalidate_cache()
        with contextlib.suppress(duckdb.Error):
            other.execute(query("rows", "pause"))
    assert "it was replaced" in str(outcomes[0])


def test_an_unfinished_query_fails_on_the_pools_thread_that_has_made_a_new_one(job):
    files, pool = FileSystem(job=job), concurrent.futures.ThreadPoolExecutor(1)
    query = "from 'fairfetch://first.parquet' union all from 'fairfetch://rows.parquet'"
    publish_parquet(job, [0] * 500_000)
    files.cp("rows.parquet", "first.parquet")
    with pool, duckdb.connect(config={"threads": 1}) as database, database.cursor() as other:
        database.register_filesystem(files)
        database.execute(query).fetchone()
        publish_parquet(job, [1] * 1_000_000)
        files.invalidate_cache()
        calls = functools.partial(other.execute, query), database.fetchall
        steps = pool.submit(lambda: [call() for call in calls])
        assert "it was replaced" in str(steps.exception())


@pytest.mark.parametrize("was_read_before", [False, True])
def test_an_unfinished_query_of_other_files_holds_up_no_new_version(job, was_read_before):
    files, total = FileSystem(job=job), "select sum(n) from 'fairfetch://rows.parquet'"
    publish_parquet(job, [0] * 500_000)
    files.cp("rows.parquet", "first.parquet")
    with duckdb.connect(config={"threads": 2}) as database, database.cursor() as other:
        database.register_filesystem(files)
        if was_read_before:
            other.execute(total).fetchall()
        database.execute("from 'fairfetch://first.parquet'").fetchone()
        for n in [1] if was_read_before else [1, 2, 3]:
            publish_parquet(job, [n] * 300_000)
            files.invalidate_cache()
            assert other.execute(total).fetchall() == [(n * 300_000,)]
        assert len(database.fetchall()) == 499_999


def test_a_connections_next_query_ends_its_unfinished_one(job):
    with duckdb.connect(config={"threads": 4}) as database:
        database.register_filesystem(files := FileSystem(job=job))
        for n, ask in enumerate(2 * (2 * [database.execute] + 2 * [database.sql])):
            publish_parquet(job, [n] * 500_000)
            files.invalidate_cache()
            assert ask("from 'fairfetch://rows.parquet'").fetchone() == (n,)


def test_an_unfinished_query_holds_up_only_duckdb_and_only_until_it_is_dropped(job):
    files, url = FileSystem(job=job), "fairfetch://rows.parquet"
    publish_parquet(job, [0] * 500_000)
    with duckdb.connect(config={"threads": 4}) as database, database.cursor() as other:
        database.register_filesystem(files)
        database.execute(f"from '{url}'").fetchone()
        publish_parquet(job, [1] * 1_000_000)
        files.invalidate_cache()
        assert files.cat_file(url, 1, 4) == files.open(url).read_at(1, 3) == b"AR1"
        assert len(pyarrow.parquet.read_table("rows.parquet", filesystem=files)) == 1_000_000
        with pytest.raises(duckdb.Error, match="drop the queries"):
            other.execute(f"select sum(n) from '{url}'").fetchall()
        database.execute("select 1")
        for ask in other.execute, other.sql:
            assert ask(f"select sum(n) from '{url}'").fetchall() == [(1_000_000,)]


def test_invalidating_a_folder_covers_what_is_below_it(job):
    reader, writer = FileSystem(job=job), FileSystem(job=job)
    writer.pipe({"sales/a/part": b"old", "sales2": b"old"})
    reader.cat(["sales/a/part", "sales2"])
    writer.pipe({"sales/a/part": b"new", "sales2": b"new"})
    reader.invalidate_cache("sales")
    assert reader.cat("sales/a/part") == b"new"
    with pytest.raises(OSError, match="replaced"):
        reader.cat("sales2")


def test_an_open_file_outlasts_its_removal(job):
    files = FileSystem(job=job)
    files.pipe("removed", b"kept")
    with files.open("removed") as file:
        files.rm("removed")
        assert not files.exists("removed") and file.read() == b"kept"


def test_an_open_file_follows_its_regions_growth(job):
    files, region = FileSystem(job=job), job.create("growing", 10, "shared")
    with files.open("growing") as file:
        for size, measure in enumerate([
            lambda: len(file.read()), lambda: file.seek(0, io.SEEK_END), lambda: file.size,
            lambda: len(file.read_at(0, 99)), lambda: files.size("growing"),
        ], 11):
            region.grow(size)
            assert measure() == size


def test_a_cache_that_checks_its_files_gives_the_latest_bytes(job, tmp_path):
    def cached():
        options = {"check_files": True, "cache_storage": str(tmp_path)}
        with fsspec.open("filecache::fairfetch://checked", filecache=options) as file:
            return file.read(3)

    region = job.create("checked", fairfetch.BLOCK_SIZE, "shared")
    for byte in b"a", b"b":
        region.write([0], byte * fairfetch.BLOCK_SIZE)
        assert cached() == 3 * byte
    for content in b"old", b"new":
        put(job, content, "checked")
        assert cached() == content
