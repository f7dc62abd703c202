"""pyarrow and DuckDB find in regions what they find in files."""

import io
import multiprocessing
import os
import pickle
import sys
from pathlib import Path
from typing import Any, Iterable, Iterator

import duckdb
import fsspec
import numpy as np
import pyarrow.dataset
import pyarrow.parquet
import pytest
from harness import FAIRFETCH, SOURCE, attempt, local_cluster, output
from regions import put

import fairfetch

RANDOM = np.random.default_rng(1)
ROWS = 200_000
SALES = pyarrow.table({
    "city": RANDOM.choice(["Oslo", "Łódź", "Lima"], ROWS),
    "price": pyarrow.array(RANDOM.integers(1 << 40, size=ROWS), mask=RANDOM.random(ROWS) < 0.1),
    "day": np.arange(ROWS) // 1000,
})
QUERY = "select city, sum(price), count(*) from {} where day > 20 group by city order by city"


@pytest.fixture
def job() -> Iterator[fairfetch.Job]:
    with fairfetch.Job() as attached:
        yield attached
        for entry in attached.regions():
            attached.delete(entry.name)


@pytest.fixture
def files() -> Any:
    return fsspec.filesystem("fairfetch", local_bytes=256 << 10)


def parquet(table: Any) -> bytes:
    content = io.BytesIO()
    pyarrow.parquet.write_table(table, content, row_group_size=30_000)
    return content.getvalue()


def expected(table: Any) -> Any:
    return duckdb.from_arrow(table).query("sales", QUERY.format("sales")).fetchall()


def test_names_and_listing(job: fairfetch.Job, files: Any) -> None:
    contents = {"a.csv": b"1,2\n", "b é#?%20.csv": b"", "empty": b"", "z.bin": RANDOM.bytes(9000)}
    for name, content in contents.items():
        put(job, content, name)
    assert files.ls("fairfetch://", detail=False) == files.find("/") == list(contents)
    assert files.glob("fairfetch://*.csv") == list(contents)[:2]
    assert files.du("") == 9004 and files.isdir("") and not files.isfile("")
    for name, content in contents.items():
        assert files.isfile(name) and files.size(name) == len(content)
        assert files.cat_file(f"fairfetch://{name}") == content
    assert files.cat_file("z.bin", 4000, -10) == contents["z.bin"][4000:-10]
    with pickle.loads(pickle.dumps(fsspec.open("fairfetch://a.csv", "rt"))) as text:
        assert text.read() == "1,2\n"


def test_a_range_is_a_slice(job, files):
    content, ends = b"0123456789", [None, 0, 1, 7, 10, 11, 1 << 70, -1, -7, -10, -11]
    put(job, content)
    for start in ends:
        wanted = [content[start:end] for end in ends]
        assert files.cat_ranges(len(ends) * ["file"], len(ends) * [start], ends) == wanted


def test_a_name_may_begin_as_the_protocol_does(job, files):
    put(job, b"other", "a")
    assert files.cat_file(put(job, b"own", "fairfetch::a")) == b"own"


@pytest.mark.parametrize("folder", ["", "/"])
def test_pyarrow_reads_the_whole_folder(job, files, folder):
    names = ["0.parquet", "a_b.parquet", "north.parquet"]
    for name in [*names, "_ignored"]:
        put(job, parquet(pyarrow.table({"name": [name]})), name)
    assert pyarrow.parquet.read_table(folder, filesystem=files)["name"].to_pylist() == names


def who():
    with fsspec.open("fairfetch://who", "r") as file:
        return file.read()


def become(name):
    with fairfetch.Job() as job:
        put(job, name.encode(), "who")


def test_a_url_follows_the_credential(monkeypatch):
    made = {}
    for tenant in "first", "second":
        credential = output(FAIRFETCH, "tenant", "add", tenant).split()[-1]
        monkeypatch.setenv("FAIRFETCH_CREDENTIAL", credential)
        become(tenant)
        assert who() == tenant
        made[tenant] = fsspec.filesystem("fairfetch")
    assert made["first"] != made["second"] and made["second"] == fsspec.filesystem("fairfetch")
    assert pickle.loads(pickle.dumps(made["first"])).cat("who") == b"first"
    load = "import pickle; print(pickle.loads({}).cat('who'))".format
    assert output(sys.executable, "-c", load(pickle.dumps(made["second"]))) == "b'second'\n"
    refusal = attempt(sys.executable, "-c", load(pickle.dumps(made["first"])))
    assert "credential" in refusal.stderr and not refusal.stdout


def test_a_url_follows_the_folder_and_its_credential(job, monkeypatch):
    become("first")
    assert who() == "first"
    first = os.environ["FAIRFETCH_DIR"]
    with local_cluster():
        become("second")
        assert who() == "second"
        second = Path(os.environ["FAIRFETCH_DIR"])
        with monkeypatch.context() as patch:
            patch.setenv("FAIRFETCH_DIR", ".")
            for folder, name in (first, "first"), (second, "second"):
                patch.chdir(folder)
                assert who() == name
        (second / "credential").write_text(output(FAIRFETCH, "tenant", "add", "third").split()[-1])
        become("third")
        assert who() == "third"


def test_filesystems_that_are_alike_share_a_job():
    first, second = fsspec.filesystem("fairfetch"), fsspec.filesystem("fairfetch")
    assert first.job is second.job
    assert fsspec.filesystem("fairfetch", skip_instance_cache=True).job is not first.job
    first.job.close()
    assert not fsspec.filesystem("fairfetch").exists("absent")


def test_workers(job: fairfetch.Job, files: Any) -> None:
    put(job, b"0123456789")
    with files.open("file") as file, multiprocessing.get_context("fork").Pool(1) as pool:
        file.seek(4)
        assert pool.apply(files.cat_file, ["file"]) == b"0123456789"
        assert pool.apply(fairfetch.File.read, [file]) == b"456789"


def test_errors_name_their_cause(job: fairfetch.Job, files: Any) -> None:
    assert not files.exists("absent") and not files.exists("x" * 300)
    with pytest.raises(FileNotFoundError, match="absent"):
        fsspec.open("fairfetch://absent").open()
    with pytest.raises(io.UnsupportedOperation, match="written whole"):
        files.open(put(job, b"kept"), "ab")
    assert files.cat("file") == b"kept"
    with fairfetch.Job() as ended:
        through_it = fsspec.filesystem("fairfetch", job=ended)
        assert through_it.exists("file")
    with pytest.raises(ValueError, match="closed"):
        through_it.exists("file")


def test_the_url_needs_no_import(job: fairfetch.Job) -> None:
    program = f"import fsspec; print(fsspec.open('fairfetch://{put(job, b'far')}').open().read())"
    assert output(sys.executable, "-c", program) == "b'far'\n"


def test_pyarrow(job: fairfetch.Job, files: Any) -> None:
    put(job, parquet(SALES), "sales.parquet")
    assert pyarrow.parquet.read_table("sales.parquet", filesystem=files).equals(SALES)
    late = pyarrow.dataset.dataset("sales.parquet", filesystem=files).to_table(
        ["price"], pyarrow.dataset.field("day") >= 150
    )
    assert late.equals(SALES.select(["price"])[150_000:])

    content = io.BytesIO()
    with pyarrow.ipc.new_file(content, SALES.schema) as writer:
        writer.write_table(SALES, 10_000)
    with files.open(put(job, content.getvalue())) as file:
        assert pyarrow.ipc.open_file(file).read_all().equals(SALES)


WIDE = pyarrow.table({name: RANDOM.integers(1 << 60, size=8 * 40_000) for name in "abc"})


def wide_parquet(table: Any = WIDE) -> bytes:
    """Eight row groups, whose chunks have 320 KB each."""
    content = io.BytesIO()
    pyarrow.parquet.write_table(table, content, 40_000, use_dictionary=False, compression="none")
    return content.getvalue()


def has_groups(file: Any, groups: Iterable[int]) -> bool:
    wanted = WIDE.select(["a", "c"])
    return all(
        file.read_row_group(at, ["a", "c"]).equals(wanted.slice(at * 40_000, 40_000))
        for at in groups
    )


def test_row_groups_in_any_order(job: fairfetch.Job) -> None:
    files = fsspec.filesystem("fairfetch", job=job)
    file = pyarrow.parquet.ParquetFile(put(job, wide_parquet()), filesystem=files)
    assert has_groups(file, [5, 2, 7, 0]) and has_groups(file, 2 * [*range(8)])
    database = duckdb.connect(config={"threads": 1})
    database.register_filesystem(files)
    most = database.sql("select max(b % 1000000007) from read_parquet('fairfetch://file')")
    assert most.fetchone() == ((WIDE["b"].to_numpy() % 1000000007).max(),)


def test_column_chunks_are_read_into_a_buffer(job: fairfetch.Job) -> None:
    content = wide_parquet()
    layout = pyarrow.parquet.read_metadata(io.BytesIO(content))
    with fairfetch.File(job.open(put(job, content))) as file:
        for chunk in (layout.row_group(group).column(1) for group in range(8)):
            start = file.seek(chunk.data_page_offset)
            buffer = bytearray(chunk.total_compressed_size)
            assert file.readinto(buffer) == len(buffer) and buffer == content[start:file.tell()]


def test_reading_ahead_keeps_to_the_jobs_wishes(job: fairfetch.Job) -> None:
    files = fsspec.filesystem("fairfetch", prefetch="off")
    file = pyarrow.parquet.ParquetFile(put(job, wide_parquet()), filesystem=files)
    assert has_groups(file, range(8)) and files.job.stats().prefetched_blocks == 0


@pytest.mark.parametrize("kind", ["shared", "sealed"])
def test_nothing_that_may_yet_be_written_is_read_ahead(job: fairfetch.Job, kind: Any) -> None:
    def write(content: bytes) -> None:
        region.write(range(region.blocks), content + bytes(-len(content) % fairfetch.BLOCK_SIZE))

    region = job.create("changing", len(wide_parquet()), kind, replace=True)
    write(wide_parquet())
    file = pyarrow.parquet.ParquetFile(fairfetch.File(region))
    assert has_groups(file, range(4))
    write(wide_parquet(WIDE[::-1]))
    assert file.read_row_group(4, ["a"]).equals(WIDE[::-1].select(["a"]).slice(160_000, 40_000))


def test_a_child_reads_on_while_its_parent_reads_ahead(job: fairfetch.Job) -> None:
    content = wide_parquet()
    layout = pyarrow.parquet.read_metadata(io.BytesIO(content))
    file = fairfetch.File(job.open(put(job, content)))

    def is_right(group: int) -> bool:
        chunk = layout.row_group(group).column(0)
        start, length = chunk.data_page_offset, chunk.total_compressed_size
        return file.read_at(start, length) == content[start:start + length]

    assert is_right(0) and is_right(1)
    child = os.fork()
    are_right = all(map(is_right, range(2, 8)))
    if child == 0:
        os._exit(not are_right)
    assert are_right and os.waitpid(child, 0)[1] == 0


@pytest.mark.parametrize("ending", [b"\xff\xff\xff\xffPAR1", b"\x00\x10\x00\x00PAR1"])
def test_a_file_may_only_look_like_parquet(job: fairfetch.Job, ending: bytes) -> None:
    content = RANDOM.bytes(1 << 20) + ending
    with fairfetch.File(job.open(put(job, content))) as file:
        assert b"".join(iter(lambda: file.read(1 << 18), b"")) == content


def test_duckdb_sees_each_version(job: fairfetch.Job, files: Any) -> None:
    database = duckdb.connect(config={"threads": 4})
    database.sql("set parquet_metadata_cache = true")
    database.register_filesystem(files)
    put(job, parquet(SALES[:90_000]), "1.parquet")
    put(job, parquet(SALES[90_000:]), "2.parquet")
    assert database.sql(QUERY.format("'fairfetch://*.parquet'")).fetchall() == expected(SALES)

    first = files.open("1.parquet")
    for version in SALES[::-1], SALES[:50_000], SALES:
        put(job, parquet(version), "1.parquet")
        files.invalidate_cache("fairfetch://1.parquet")
        assert database.sql(QUERY.format("'fairfetch://1.parquet'")).fetchall() == expected(version)
    assert pyarrow.parquet.read_table(first).equals(SALES[:90_000])


def test_the_example(job: fairfetch.Job, tmp_path: Path) -> None:
    (tmp_path / "sales").write_bytes(parquet(SALES))
    output(FAIRFETCH, "put", "sales", tmp_path / "sales", "--seal")
    example = SOURCE / "examples" / "parquet_query.py"
    lines = output(sys.executable, example, "sales", QUERY.format("data")).splitlines()
    assert lines == ["columns: city price day", *(" ".join(map(str, r)) for r in expected(SALES))]


READING_AHEAD = """
import atexit, sys, time

def head():
    print(len(dataset.head(5)))

atexit.register(head) if sys.argv[1] == "in_a_handler" else None
import fsspec, pyarrow.dataset
from fairfetch._core.abi import lib

def read_slowly(region, start, count, length, target, gather=lib.ff_gather):
    is_of_first_row_group = int.from_bytes(start, "little") < 1000
    time.sleep(0.2 if is_of_first_row_group or length <= 64 << 10 else 1)
    return gather(region, start, count, length, target)

files = fsspec.filesystem("fairfetch", prefetch="off")
ranges = pyarrow.CacheOptions(hole_size_limit=0, range_size_limit=1, lazy=False)
by_row_group = pyarrow.dataset.ParquetFileFormat(cache_options=ranges)
dataset = pyarrow.dataset.dataset("file", filesystem=files, format=by_row_group)
lib.ff_gather = read_slowly
head() if sys.argv[1] == "last" else None
"""


@pytest.mark.timed
@pytest.mark.parametrize("when", ["last", "in_a_handler"])
def test_a_program_may_end_while_pyarrow_reads_ahead(job, when):
    content = io.BytesIO()
    pyarrow.parquet.write_table(pyarrow.table({"x": RANDOM.random(3 << 19)}), content, 1 << 19)
    put(job, content.getvalue())
    assert output("timeout", 60, sys.executable, "-c", READING_AHEAD, when) == "5\n"


BUSY_DAEMON = """
import atexit, os, threading, time, fsspec, pyarrow.dataset

class Last:
    def __del__(self):
        os._exit(0)  # pyarrow itself would wait for that thread.

def batches():
    has_begun.set()
    yield time.sleep(1000)

fsspec.open("fairfetch://file").open()
atexit.register(id, Last())
scanner = pyarrow.dataset.Scanner.from_batches(batches(), schema=pyarrow.schema([]))
has_begun = threading.Event()
threading.Thread(target=scanner.to_table, daemon=True).start()
has_begun.wait()
raise SystemExit(1)
"""


@pytest.mark.timed
def test_the_end_does_not_wait_for_ever_for_a_daemon_threads_work(job):
    put(job, b"any")
    output(sys.executable, "-c", BUSY_DAEMON)
