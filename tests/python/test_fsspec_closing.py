"""A file that is written through fsspec appears only if its program has finished it."""

import concurrent.futures
import contextlib
import copy
import errno
import gc
import io
import multiprocessing
import pickle

import duckdb
import fsspec
import numpy as np
import pandas
import pyarrow.parquet
import pytest
from fsspec.core import OpenFile
from harness import FAIRFETCH, output

from fairfetch._core import calls as _calls


@pytest.fixture
def files(tmp_path):
    """A new tenant's, with room for 1 MiB."""
    credential = output(FAIRFETCH, "tenant", "add", tmp_path.name, "--quota=1M").split()[-1]
    filesystem = fsspec.filesystem("fairfetch", credential=credential, local_bytes=1 << 20)
    filesystem.pipe("file", b"whole")
    with filesystem.job:
        yield filesystem


OPENERS = [
    lambda files: files.open("file", "wb"),
    lambda files: files.open("fairfetch://file", "wb", compression="gzip"),
    lambda files: files.open("file", "w"),
    lambda files: files.open("file", "w", compression="xz"),
    lambda files: io.BufferedWriter(files.open("file", "wb")),
    lambda files: io.TextIOWrapper(io.BufferedWriter(files.open("file", "wb"))),
    lambda files: io.TextIOWrapper(files.open("file", "wb", compression="bz2")),
    lambda files: OpenFile(files, "file", "w").open(),
    lambda files: OpenFile(files, "file", "w", "gzip").open(),
]


def write_half(file):
    file.write("half" if isinstance(file, io.TextIOBase) else b"half")


@pytest.mark.parametrize("opener", OPENERS)
def test_a_file_that_is_never_closed_replaces_nothing(files, opener):
    with pytest.warns(RuntimeWarning, match="never closed"):
        write_half(opener(files))
        gc.collect()
    assert files.cat("file") == b"whole"


@pytest.mark.parametrize("opener", OPENERS)
def test_a_wrappers_block_that_raises_replaces_nothing(files, opener):
    with pytest.raises(KeyError), opener(files) as file:
        write_half(file)
        raise KeyError
    assert files.cat("file") == b"whole"


@pytest.mark.parametrize("wrap", [io.TextIOWrapper, contextlib.closing])
@pytest.mark.parametrize("codec", [None, "gzip"])
def test_a_block_that_raises_within_a_wrappers_replaces_nothing(files, wrap, codec):
    with pytest.raises(KeyError), files.open("file", "wb", compression=codec) as file:
        with wrap(file) as wrapper:
            write_half(wrapper)
            raise KeyError
    assert files.cat("file") == b"whole"


@pytest.mark.parametrize("opener", OPENERS)
@pytest.mark.parametrize("ending", [SystemExit, GeneratorExit])
def test_one_that_ends_by_an_unreported_exception_says_so(files, opener, ending):
    """A signal's handler may have asked for the exit, and a generator may have been abandoned."""
    with pytest.warns(RuntimeWarning, match="not stored"), pytest.raises(ending):
        with opener(files) as file:
            write_half(file)
            raise ending
    assert files.cat("file") == b"whole"


def test_a_close_that_the_program_asks_for_publishes(files):
    with files.open("early", "wb") as file:
        file.close()
        assert files.exists("early")
    file = files.open("file", "wb")
    write_half(io.TextIOWrapper(file))
    with contextlib.suppress(KeyError):
        try:
            raise KeyError
        finally:
            file.close()
    assert files.cat("file") == b"half"


def test_a_transaction_leaves_out_a_file_whose_block_has_raised(files):
    with files.transaction:
        for name in "123":
            with contextlib.suppress(KeyError), files.open(name, "wb"):
                if name == "2":
                    raise KeyError
    assert files.find("") == ["1", "3", "file"]


def test_a_transaction_that_has_no_room_publishes_nothing(files):
    with pytest.raises(OSError) as refusal, files.transaction:
        files.pipe({"file": b"new", "large": bytes(2 << 20)})
    assert refusal.value.errno == errno.ENOSPC and files.cat("*") == {"file": b"whole"}


def test_a_removed_files_room_can_be_used_at_once(files):
    for _ in range(3):
        files.pipe("large", bytes(700_000))
        files.rm("large")
    assert files.find("") == ["file"]


@pytest.mark.parametrize("name", ["a/out.csv.gz", "a/out.csv.zst", "a/out.json.gz"])
def test_duckdbs_compressed_copy_is_stored_or_raises(files, name):
    copy = f"copy (select random() from range({{}})) to 'fairfetch://{name}'".format
    with duckdb.connect(config={"threads": 2}) as database:
        database.register_filesystem(files)
        for rows in 10, 20_000:
            database.execute(copy(rows))
        with pytest.raises(duckdb.Error, match="quota"):
            database.execute(copy(400_000))
        assert database.execute(f"select count(*) from 'fairfetch://{name}'").fetchone() == (rows,)


def test_duckdbs_overwrite_of_a_folder_never_keeps_old_rows(files):
    copy = "copy (select 1) to 'fairfetch://a/sales' (format parquet, per_thread_output, overwrite)"
    with duckdb.connect(config={"threads": 1}) as database:
        database.register_filesystem(files)
        files.pipe("a/sales/data_7.parquet", b"old")
        with pytest.raises((OSError, duckdb.Error), match="remove its folder"):
            database.execute(copy)
        files.rm("a/sales", recursive=True)
        database.execute(copy)
    assert files.find("a") == ["a/sales/data_0.parquet"]


@pytest.mark.parametrize("slash", ["", "/"])
def test_duckdbs_partitioned_overwrite_of_a_folder_is_refused(files, slash):
    copy = f"copy (select 1 a, 2 b) to 'fairfetch://a/sales{slash}' (partition_by a, overwrite)"
    files.pipe("a/sales/data_7.csv", b"old")
    with duckdb.connect(config={"threads": 1}) as database:
        database.register_filesystem(files)
        with pytest.raises((OSError, duckdb.Error), match="remove its folder"):
            database.execute(copy)


def test_duckdb_takes_a_folder_that_ends_with_a_slash(files):
    files.mkdir("a")
    with duckdb.connect(config={"threads": 1}) as database:
        database.register_filesystem(files)
        database.execute("create table sales as select 7; export database 'fairfetch://a/all/'")
        database.execute("drop table sales; import database 'fairfetch://a/all/'")
        database.execute("copy sales to 'fairfetch://a/parts/' (format parquet, per_thread_output)")
        assert database.execute("from 'fairfetch://a/parts/*.parquet'").fetchall() == [(7,)]


def test_a_close_publishes_while_an_earlier_exception_is_handled(files):
    try:
        raise KeyError
    except KeyError:
        with files.open("saved", "wb") as file:
            file.close()
            assert files.exists("saved")


def test_a_transaction_whose_names_clash_publishes_nothing(files):
    with pytest.raises(OSError, match="folder"), files.transaction:
        files.pipe({"z": b"", "a": b"", "a/b/c": b""})
    assert files.find("") == ["file"]


def test_duckdbs_export_has_its_scripts(files):
    with duckdb.connect(config={"threads": 1}) as database:
        database.register_filesystem(files)
        database.execute("create table sales as select 1; export database 'fairfetch://out'")
    assert b"sales" in files.cat("out/schema.sql") and b"sales" in files.cat("out/load.sql")


@pytest.mark.timed
@pytest.mark.parametrize("statement", [
    "copy (select 1) to 'fairfetch://a/out.csv.gz'",
    "copy (select 1) to 'fairfetch://a/out.csv.zst'",
    "export database 'fairfetch://a'",
])
def test_duckdbs_compressed_copy_raises_if_its_publication_fails(files, monkeypatch, statement):
    def fail(region):
        raise TimeoutError

    files.mkdir("a")
    monkeypatch.setattr("fairfetch.Region.seal", fail)
    with duckdb.connect(config={"threads": 1}) as database:
        database.register_filesystem(files)
        with pytest.raises((OSError, duckdb.Error)):
            database.execute(statement)


@pytest.mark.parametrize("name", ["a/out.csv.gz", "a/out.csv.zst", "a/out.json.gz", "a/out.csv"])
@pytest.mark.parametrize("good_rows", [0, 50_000])
def test_duckdbs_copy_leaves_nothing_if_its_query_fails(files, name, good_rows):
    rows = f"select if(range < {good_rows}, range, error('bad row')) from range(60000)"
    with duckdb.connect(config={"threads": 1}) as database:
        database.register_filesystem(files)
        with pytest.raises(duckdb.Error, match="bad row"):
            database.execute(f"copy ({rows}) to 'fairfetch://{name}'")
    assert files.find("") == ["file"]


@pytest.mark.parametrize("kind", ["csv.gz", "csv.zst", "json.gz", "csv", "parquet"])
@pytest.mark.parametrize("options", ["", "(use_tmp_file false)"])
def test_duckdbs_failed_copy_on_several_threads_replaces_nothing(files, kind, options):
    """DuckDB removes none of these files, and ends their compressed streams as it drops them."""
    rows = "select if(range < 290_000, range % 2, error('bad row')) from numbers"
    files.pipe(name := f"a/out.{kind}", b"whole")
    # It plans for two threads, and starts none, so nothing can wait for the GIL.
    with duckdb.connect(config={"threads": 2, "external_threads": 2}) as database:
        database.register_filesystem(files)
        database.execute("create table numbers as from range(300_000)")
        with pytest.raises(duckdb.Error, match="bad row"):
            database.execute(f"copy ({rows}) to 'fairfetch://{name}' {options}")
    files.invalidate_cache()
    assert files.cat(files.find("a")) == {name: b"whole"}


@pytest.mark.parametrize("kind", ["csv.gz", "csv.zst", "json.gz"])
@pytest.mark.parametrize("good_rows", [290_000, 300_000])
def test_a_duckdb_without_symbols_is_refused_a_compressed_copy(files, monkeypatch, kind, good_rows):
    names_at = _calls._names_at
    monkeypatch.setattr(_calls, "_names_at", lambda address: (names_at(address)[0], b""))
    rows = f"select if(range < {good_rows}, range % 2, error('bad row')) from numbers"
    files.pipe(name := f"a/out.{kind}", b"whole")
    with duckdb.connect(config={"threads": 2, "external_threads": 2}) as database:
        database.register_filesystem(files)
        database.execute("create table numbers as from range(300_000)")
        with pytest.raises((OSError, duckdb.Error), match="exports no symbols|bad row"):
            database.execute(f"copy ({rows}) to 'fairfetch://{name}'")
        files.invalidate_cache()
        assert files.cat(files.find("a")) == {name: b"whole"}
        database.execute("copy (select 7 n) to 'fairfetch://a/plain.csv'")
    assert files.cat("a/plain.csv") == b"n\n7\n"


@pytest.mark.parametrize("options", [
    "compression gzip",
    "compression zstd, per_thread_output",
    "compression gzip, partition_by part",
    "compression gzip, file_size_bytes 1000",
    "compression zstd, format json",
])
def test_every_compressed_copy_that_succeeds_has_all_its_rows(files, options):
    read = f"select count(*) from read_{'json' if 'json' in options else 'csv'}(?, compression=?)"
    files.mkdir("a")
    with duckdb.connect(config={"threads": 2}) as database:
        database.register_filesystem(files)
        database.execute("create table numbers as select 1 n, range % 2 part from range(300_000)")
        database.execute(f"copy numbers to 'fairfetch://a/out' ({options})")
        urls = [f"fairfetch://{name}" for name in files.find("a")]
        assert database.execute(read, [urls, options[12:16]]).fetchone() == (300_000,)


def test_a_compressed_file_of_fsspecs_own_making_appears_when_it_is_closed(files):
    file = OpenFile(files, "file", "w", "gzip").open()
    file.write("new")
    file.close()
    assert files.open("file", compression="gzip").read() == b"new"


class Unprintable:
    def __str__(self):
        raise KeyError


def fail_in_a_stack(files):
    with contextlib.ExitStack() as stack:
        print("half", Unprintable(), file=stack.enter_context(io.TextIOWrapper(OPENERS[0](files))))


def fail_in_pandas(files):
    rows = pandas.DataFrame({"n": [1, Unprintable()]})
    rows.to_csv("fairfetch://file", storage_options={"job": files.job})


def fail_in_pyarrow(files):
    with pyarrow.parquet.ParquetWriter("file", pyarrow.schema({"n": "int8"}), files):
        raise KeyError


@pytest.mark.parametrize("fail", [fail_in_a_stack, fail_in_pandas, fail_in_pyarrow])
def test_a_writer_whose_block_raises_replaces_nothing(files, fail):
    with pytest.raises(KeyError):
        fail(files)
    assert files.cat("file") == b"whole"


def test_a_file_that_is_written_at_the_end_of_a_failed_block_appears(files):
    with pytest.raises(KeyError), contextlib.ExitStack() as stack:
        stack.callback(lambda: files.open("report", "w", compression="gzip").close())
        raise KeyError
    assert files.exists("report")


def test_a_transaction_publishes_nothing_while_one_of_its_files_is_open(files):
    with pytest.raises(OSError, match="must be closed"), files.transaction:
        files.copy("file", "copy")
        write_half(file := files.open("file", "w"))
    assert file.closed and files.cat("*") == {"file": b"whole"}


def test_duckdb_learns_the_size_of_a_file_that_it_is_writing(files):
    with duckdb.connect(config={"threads": 2}) as database:
        database.register_filesystem(files)
        database.execute("copy (from range(50000)) to 'fairfetch://a' (file_size_bytes 100000)")
        assert database.execute("select count(*) from 'fairfetch://a/*.csv'").fetchone() == (50000,)


def test_a_function_in_a_query_is_not_taken_for_duckdb(files):
    def appears_early(name: str) -> bool:
        with contextlib.closing(files.open(f"fairfetch://{name}", "wb")) as file:
            write_half(file)
            return name in files.find("")

    with duckdb.connect(config={"threads": 1}) as database:
        database.create_function("appears_early", appears_early, side_effects=True)
        assert database.execute("select appears_early('schema.sql')").fetchone() == (False,)


@contextlib.contextmanager
def swallow_in_a_generator(files):
    file = files.open("file", "w")
    with contextlib.suppress(KeyError):
        yield file
    file.close()


@contextlib.contextmanager
def swallow_in_a_stack(files):
    with contextlib.ExitStack() as stack:
        file = stack.enter_context(OpenFile(files, "file", "w"))
        stack.enter_context(contextlib.suppress(KeyError))
        yield file


@contextlib.contextmanager
def pass_on_in_a_generator(files):
    file = files.open("file", "w")
    try:
        yield file
    finally:
        file.close()


@pytest.mark.parametrize("manager, content", [
    (swallow_in_a_generator, b"half"),
    (swallow_in_a_stack, b"half"),
    (pass_on_in_a_generator, b"whole"),
])
def test_a_close_publishes_once_the_blocks_exception_is_swallowed(files, manager, content):
    with contextlib.suppress(KeyError), manager(files) as file:
        write_half(file)
        raise KeyError
    assert files.cat("file") == content


def test_a_close_that_drops_its_file_raises_the_blocks_exception_again(files):
    @contextlib.contextmanager
    def manager():
        file = files.open("file", "w")
        try:
            yield file
        except KeyError:
            file.close()

    with pytest.raises(KeyError), manager() as file:
        write_half(file)
        raise KeyError
    assert files.cat("file") == b"whole"


def test_an_array_with_no_rows_is_written_and_read_as_no_bytes(files):
    batches = [np.ones((count, 3), np.float32) for count in (2, 0, 1)]
    with files.open("rows", "wb") as file:
        assert [file.write(batch) for batch in batches] == [24, 0, 12]
    with files.open("rows") as file:
        assert [file.readinto(batch) for batch in batches] == [24, 0, 12]


@pytest.mark.parametrize("name", ["a/out.csv", "a/out.csv.gz", "a/out.parquet"])
def test_duckdbs_refused_copy_leaves_the_version_before(files, name):
    files.pipe(name, b"whole")
    rows = "select random() from range(400000)"
    with duckdb.connect(config={"threads": 1}) as database:
        database.register_filesystem(files)
        with pytest.raises(duckdb.Error, match="quota"):
            database.execute(f"copy ({rows}) to 'fairfetch://{name}' (use_tmp_file false)")
    assert files.cat(name) == b"whole"


def test_a_transaction_covers_the_urls_that_are_opened_in_it(files):
    def write(name):
        with fsspec.open(f"fairfetch://{name}", "w", job=files.job) as file:
            write_half(file)

    with pytest.raises(KeyError), files.transaction:
        write("file")
        with concurrent.futures.ThreadPoolExecutor() as threads:
            threads.submit(write, "anothers").result()
        raise KeyError
    assert files.cat("*") == {"file": b"whole", "anothers": b"half"}
    with files.transaction:
        write("file")
        inner = fsspec.filesystem("fairfetch", job=files.job)
        inner.copy("anothers", "copy")
        assert not pickle.loads(pickle.dumps(inner)).exists("copy")
    inner.pipe("later", b"half")
    assert files.cat("*") == dict.fromkeys(["file", "anothers", "copy", "later"], b"half")


def write_in_a_worker(files):
    files.pipe("file", b"new")
    with files.transaction:
        files.pipe("own", b"new")
        assert not files.exists("own")


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_worker_is_outside_its_parents_transaction(files, method):
    with pytest.raises(KeyError), files.transaction:
        files.pipe("parents", b"new")
        worker = multiprocessing.get_context(method).Process(target=write_in_a_worker, args=[files])
        worker.start()
        worker.join()
        raise KeyError
    files.invalidate_cache()
    assert files.cat("*") == {"file": b"new", "own": b"new"} and worker.exitcode == 0


def test_a_pickled_filesystem_is_outside_its_originals_transaction(files):
    with files.transaction:
        twin = pickle.loads(pickle.dumps(files))
    twin.pipe("later", b"new")
    assert files.cat("later") == b"new"


def test_a_shallow_copy_is_within_the_transaction_while_that_lasts(files):
    files.pipe("file", b"old")
    with pytest.raises(KeyError), files.transaction:
        copy.copy(copy.copy(files)).pipe("file", b"failed")
        raise KeyError
    with files.transaction:
        (twin := copy.copy(files)).pipe("within", b"new")
        assert not files.exists("within")
    twin.pipe("later", b"new")
    assert files.cat("*") == {"file": b"old", "within": b"new", "later": b"new"}


@pytest.mark.parametrize("compression", [None, "gzip"])
def test_pandas_takes_no_buffered_file_for_a_local_one(files, tmp_path, monkeypatch, compression):
    monkeypatch.chdir(tmp_path)
    frame = pandas.DataFrame({"price": [1, 2]})
    with io.BufferedWriter(files.open("file", "wb", compression=compression)) as file:
        frame.to_parquet(file)
    assert not (tmp_path / "file").exists()
    with files.open("file", compression=compression) as file:
        assert pandas.read_parquet(io.BytesIO(file.read())).equals(frame)
