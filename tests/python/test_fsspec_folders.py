"""Folders and writing through fsspec, with its own suite for filesystems."""

import os

import duckdb
import fsspec
import pyarrow
import pyarrow.dataset
import pyarrow.parquet
import pytest
from fsspec.tests import abstract
from mounts import mounted


@pytest.fixture
def files():
    filesystem = fsspec.filesystem("fairfetch")
    yield filesystem
    filesystem.job.delete_many(f"/{entry.name}" for entry in filesystem.job.entries())


class Fixtures(abstract.AbstractFixtures):
    @pytest.fixture
    def fs(self, files):
        return files

    @pytest.fixture
    def fs_path(self):
        return "suite"


class TestSuite(
    abstract.AbstractCopyTests,
    abstract.AbstractGetTests,
    abstract.AbstractPutTests,
    abstract.AbstractPipeTests,
    abstract.AbstractOpenTests,
    Fixtures,
):
    pass


def test_a_file_appears_only_once_it_is_closed(files):
    files.pipe("a/file", b"old")
    with files.open("a/file", "wb") as file:
        file.write(b"?ew")
        file.seek(0)
        file.write(b"n")
        file.flush()
        if os.fork() == 0:
            file.close()
            os._exit(0)
        os.wait()
        assert files.cat("a/file") == b"old"
    with pytest.raises(KeyError), files.open("a/file", "wb") as file:
        file.write(b"half")
        raise KeyError
    with pytest.raises(KeyError), files.transaction:
        files.pipe("a/file", b"undone")
        raise KeyError
    assert files.cat("a/file") == b"new"
    with files.transaction:
        files.write_text("a/text", "é", "utf-8")
        assert not files.exists("a/text")
    assert files.cat("a/text") == "é".encode()


@pytest.mark.parametrize(
    "arguments, names",
    [
        (("d", "n/", True, 1), ["n/a", "d/s/b"]),
        ((["d/s"], ["n"], True), ["d/a", "n/b"]),
        ((["d/a"], ["/d/a"]), ["d/a", "d/s/b"]),
        (("d/*", "n/", True), ["n/a", "n/s/b"]),
    ],
)
def test_a_move_loses_no_file(files, arguments, names):
    files.pipe({"d/a": b"1", "d/s/b": b"2"})
    files.mv(*arguments)
    assert files.cat(files.find("")) == dict(zip(names, [b"1", b"2"]))


def test_moves_and_copies_that_cannot_be_done_say_so(files):
    before = {"d/a": b"1", "d/s/a": b"2"}
    files.pipe(before)
    for targets in ["d/s/a", "d/a"], "n/":
        with pytest.raises(OSError, match="would replace another"):
            files.mv(list(before), targets)
    for call in files.cp, files.mv:
        with pytest.raises(OSError, match="can't name a region"):
            call("d", "./n", recursive=True)
    assert files.cat(files.find("")) == before


@pytest.mark.parametrize("mode, content", [("wb", b"new"), ("w", "new")])
@pytest.mark.parametrize("opener", [
    fsspec.core.OpenFile,
    lambda files, *rest: fsspec.core.OpenFile(files, *rest, compression="gzip"),
    lambda files, *rest: files.open(*rest),
    lambda files, *rest: files.open(*rest, compression="gzip"),
    lambda files, *rest: files.open(*rest, compression="bz2"),
    lambda files, *rest: files.open(*rest, compression="zip"),
])
def test_a_block_of_fsspec_open_that_raises_leaves_no_file(files, opener, mode, content):
    with pytest.raises(KeyError), opener(files, "part", mode) as file:
        file.write(content)
        raise KeyError
    assert not files.exists("part")
    try:
        raise KeyError
    except KeyError:  # One that is only being handled is not the block's.
        with opener(files, "part", mode) as file:
            file.write(content)
    with opener(files, "part", mode.replace("w", "r")) as file:
        assert file.read() == content


@pytest.mark.parametrize("name", ["part.gz", "part.xz", "part.zip"])
def test_closing_a_compressed_file_raises_if_it_cannot_be_published(files, name):
    with pytest.raises(FileExistsError), files.open(name, "xb", compression="infer") as file:
        file.write(b"second")
        files.pipe(name, b"first")
    assert files.cat(name) == b"first"


def test_moves_and_removals(files):
    files.pipe({"a/b/one": b"1", "a/two": b"2", "a/t*": b"3", "ab": b"4"})
    files.mkdir("a/empty")
    assert sorted(files.ls("a", detail=False)) == ["a/b", "a/empty", "a/t*", "a/two"]
    files.rm("a/t*")
    files.mv("a/two", "a/b")
    files.mv("a", "c", recursive=True)
    for call, words in [
        (lambda: files.rm("c"), "Is a directory"),
        (lambda: files.rm("none"), "No such file"),
        (lambda: files.rmdir("c"), "not empty"),
        (lambda: files.mkdir("ab"), "File exists"),
        (lambda: files.open("c", "wb"), "Is a directory"),
        (lambda: files.open("ab", "ab"), "written whole"),
        (lambda: files.mv("c", "c/b/d", recursive=True), "into itself"),
        (lambda: files.mv("c/b/*", "c/b"), "onto or into itself"),
    ]:
        with pytest.raises(OSError, match=words):
            call()
    assert files.find("") == ["ab", "c/b/one", "c/b/two"] and files.isdir("c/empty")
    files.rm("c", recursive=True)
    assert files.ls("", detail=False) == ["ab"]


def test_ranges_of_many_files(files):
    contents = {f"d/{n}": os.urandom(n * 3000) for n in range(5)}
    files.pipe(contents)
    ends = [(0, 7), (None, None), (-9, None), (4000, 99_999), (8, 2)]
    cases = [(name, start, end) for name in contents for start, end in ends]
    assert files.cat_ranges(*map(list, zip(*cases))) == [contents[n][a:b] for n, a, b in cases]
    found, missing = files.cat_ranges(["d/1", "none"], 0, 3)
    assert found == contents["d/1"][:3] and isinstance(missing, FileNotFoundError)


@pytest.mark.parametrize("writer", ["pyarrow", "duckdb"])
def test_a_partitioned_dataset_reads_back_on_another_node(files, writer):
    table = pyarrow.table({"id": range(900), "part": [n % 3 for n in range(900)]})
    layout = {"format": "parquet", "partitioning": ["part"], "partitioning_flavor": "hive"}
    if writer == "pyarrow":
        pyarrow.dataset.write_dataset(table, "set", filesystem=files, **layout)
    else:
        with duckdb.connect() as database:
            database.register_filesystem(files)
            database.execute(
                "copy (from \"table\") to 'fairfetch://set' (format parquet, partition_by part)"
            )
    there = fsspec.filesystem("fairfetch", node=1)
    read = pyarrow.dataset.dataset("set", filesystem=there, partitioning="hive").to_table()
    assert read.sort_by("id").to_pydict() == table.to_pydict()
    with duckdb.connect() as database:
        database.register_filesystem(there)
        rows = database.sql("select id, part from 'fairfetch://set/*/*.parquet' order by id")
        assert rows.fetchall() == [(n, n % 3) for n in range(900)]


def test_partitions_that_one_mount_writes_are_read_through_another():
    rows = pyarrow.table({"part": [number % 4 for number in range(999)], "number": range(999)})
    with mounted(0) as (here, _), mounted(1) as (there, _):
        duckdb.sql(f"copy rows to '{here}/duck' (format parquet, partition_by part)")
        pyarrow.parquet.write_to_dataset(rows, here / "arrow", ["part"])
        paths = list(map(str, there.glob("arrow/*/*")))
        query = duckdb.read_parquet(paths, union_by_name=True, hive_partitioning=True)
        for found in (
            query.df().to_dict("records"),
            pyarrow.parquet.read_table(there / "duck").to_pylist(),
        ):
            assert sorted(found, key=lambda row: row["number"]) == rows.to_pylist()


@pytest.mark.parametrize("new", ["best", "/best", "default/best", "runs/best"])
def test_a_folder_moves_whole_or_not_at_all(files, new):
    names = ["a", "inner/b", "z" * 790]
    files.pipe({f"e/{name}": b"1" for name in names})
    with pytest.raises(OSError, match="800 bytes"):
        files.mv("e", f"{new}-of-a-longer-name", recursive=True)
    assert files.find("e") == [f"e/{name}" for name in names]
    files.mv("e", new, recursive=True)
    listed = new.removeprefix("default").lstrip("/")
    assert files.find(listed) == [f"{listed}/{name}" for name in names] and not files.exists("e")
