"""A file that is written through fsspec appears only if its program has finished it."""

import contextlib
import errno
import gc
import io

import duckdb
import fsspec
import pytest
from fsspec.core import OpenFile
from harness import FAIRFETCH, output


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


@pytest.mark.xfail(strict=True, reason="a finalizer publishes it, and can't raise")
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_duckdbs_compressed_copy_raises_if_its_publication_fails(files, monkeypatch):
    def fail(region):
        raise TimeoutError

    monkeypatch.setattr("fairfetch.Region.seal", fail)
    with duckdb.connect(config={"threads": 1}) as database:
        database.register_filesystem(files)
        with pytest.raises((OSError, duckdb.Error)):
            database.execute("copy (select 1) to 'fairfetch://a/out.csv.gz'")
