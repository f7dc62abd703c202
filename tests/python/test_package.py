"""The Python package."""

import copy
import gc
import os
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Any, Iterator

import numpy as np
import pytest
from harness import FAIRFETCH, attempt, misses_in, output, wait_for
from numpy.testing import assert_array_equal

import fairfetch

VECTORS = np.random.default_rng(1).random((30_000, 50), np.float32)
LOCAL_BYTES = 2 << 20


@pytest.fixture
def job() -> Iterator[fairfetch.Job]:
    with fairfetch.Job(local_bytes=LOCAL_BYTES) as attached:
        yield attached


@pytest.fixture(scope="module")
def table() -> Iterator[fairfetch.Table]:
    with fairfetch.Job() as loader:
        loader.store("vectors", VECTORS)
    with fairfetch.Job(local_bytes=LOCAL_BYTES, node=1) as reader:
        yield reader.table("vectors")


@pytest.mark.parametrize(
    "ids",
    [
        0,
        -1,
        [],
        [5, 5, -7, 29_999],
        np.int64(-3),
        np.uint8(200),
        memoryview(np.array([8, -2], np.int16).data),
        np.array([7, -1], np.int32),
        np.zeros((0, 2), np.int64),
        np.frombuffer(bytes(17), np.int64, offset=1),
        np.array([29_999, 3], np.uint32),
        np.array([[9], [1]], np.uint64),
        [np.int8(1), 2],
        [[1], [-2]],
        VECTORS[:, 0] > 0.5,
        slice(None, None, -1),
        slice(None, None, -997),
        slice(-500, 40_000),
        slice(9, 3),
        np.array([[1, 2], [3, 4]], np.uint8).T,
        np.arange(0, 9000, dtype=">i8")[::7],
        np.random.default_rng(2).integers(0, 30_000, (50, 40)).T,
    ],
)
def test_a_table_gives_what_numpy_gives(table: fairfetch.Table, ids: Any) -> None:
    table.hint(ids)
    assert_array_equal(table[ids], VECTORS[ids], strict=True)


@pytest.mark.parametrize(
    "ids",
    [
        30_000,
        np.array([0, -30_001]),
        [1 << 62],
        np.array([2**64 - 1], np.uint64),
        [True, False],
        np.uint64(2**64 - 1),
        [np.int16(30_000)],
        np.array([[30_000]], ">i8"),
        np.arange(40_000)[::2],
    ],
)
def test_a_row_outside_the_table_is_refused(table: fairfetch.Table, ids: Any) -> None:
    with pytest.raises(IndexError):
        table[ids]


@pytest.mark.parametrize("ids", [1.5, [1, 2.0], "1", b"1", True, (1.5, 0), None, np.timedelta64(1)])
def test_only_integers_are_ids(table: fairfetch.Table, ids: Any) -> None:
    with pytest.raises(TypeError):
        table[ids]


@pytest.mark.parametrize(
    "array",
    [
        np.zeros((0, 3)),
        np.arange(6_000_000).astype("S3")[::-1],
        np.arange(5).astype("datetime64[D]"),
        np.asfortranarray(np.arange(30_000.0).reshape(3, -1)),
        np.array([(1, "é"), (2, "b")], [("count", ">u2"), ("名", "U3")]),
    ],
)
def test_a_stored_array_is_a_npy_file(job: fairfetch.Job, array: Any, tmp_path: Path) -> None:
    assert_array_equal(job.store("stored", array, replace=True)[:], array, strict=True)
    assert_array_equal(fairfetch.map_sealed("stored").array, array, strict=True)
    output(FAIRFETCH, "get", "stored", tmp_path / "got.npy")
    assert_array_equal(np.load(tmp_path / "got.npy"), array, strict=True)


def test_one_value_is_a_scalar(job: fairfetch.Job) -> None:
    table = job.store("values", np.arange(5, dtype=np.int16), replace=True)
    assert np.isscalar(table[3]) and np.isscalar(table[np.int64(3)]) and table[3] == 3


def test_a_header_is_never_read_as_rows(job: fairfetch.Job, table: fairfetch.Table) -> None:
    assert_array_equal(job.table("vectors", np.float32, 50)[:9], VECTORS[:9])
    assert_array_equal(job.table("vectors", row_shape=(2, 5))[0].ravel(), VECTORS[0, :10])
    assert_array_equal(np.asarray(fairfetch.map_sealed("vectors", np.float32)), VECTORS.ravel())
    with pytest.raises(ValueError, match="holds float32, not float64"):
        job.table("vectors", np.float64)


def test_an_array_is_stored_without_a_whole_copy(job: fairfetch.Job) -> None:
    with pytest.raises(fairfetch.Error) as failure:
        job.store("vast", np.broadcast_to(0.0, 1 << 40))
    assert failure.value.status == fairfetch.Status.FULL


@pytest.mark.parametrize("row", [20_480, 122])  # The second straddles two blocks.
def test_hinted_rows_are_fetched(table: fairfetch.Table, row: int) -> None:
    def is_a_hit() -> bool:
        with fairfetch.Job(prefetch="off") as job:
            own = job.table("vectors")
            wait_for(lambda: own.hint([row]) or job.stats().prefetched_blocks)
            return misses_in(job, lambda: own[[row]]) == 0

    wait_for(is_a_hit)  # A read waits only a moment for the thread that caches hinted rows.


def test_rows_that_share_a_block_are_one_request(job: fairfetch.Job) -> None:
    values = np.arange(1_500_000)
    table = job.store("column", values, replace=True)
    before = job.stats()
    assert_array_equal(table[::-3], values[::-3])
    assert job.stats().reads - before.reads == len(values[::-3])
    assert job.stats().demand_reads - before.demand_reads <= table.region.blocks - 1


def replay_of(job: fairfetch.Job, trace: Path, access: str) -> "subprocess.CompletedProcess[str]":
    job.store("traced", np.ones((256_000, 16), np.float32), writable=True, replace=True)
    script = (
        "import fairfetch, numpy as np; table = fairfetch.Job().table('traced')\n"
        f"ids = np.random.default_rng(0).integers(len(table), size=1000); {access}"
    )
    output(sys.executable, "-c", script, env={**os.environ, "FAIRFETCH_TRACE": str(trace)})
    return attempt(FAIRFETCH, "sim", trace)


@pytest.mark.parametrize("access", ["table[ids]", "table.add(ids, table[:1000])"])
def test_a_trace_of_rows_is_not_replayed_as_blocks(job: fairfetch.Job, tmp_path: Path, access):
    replay = replay_of(job, tmp_path / "rows.csv", access)
    assert replay.returncode != 0 and "accesses are of rows" in replay.stderr


@pytest.mark.parametrize(
    "access", ["table[:20_000]", "table[:20_000] = 2", "table[np.arange(20_000)] = 2"]
)
def test_a_trace_of_rows_that_fill_their_blocks_is_replayed(job, tmp_path: Path, access):
    replay = replay_of(job, tmp_path / "blocks.csv", access)
    assert replay.returncode == 0, replay.stderr


def test_a_trace_of_a_few_blocks_is_replayed(job: fairfetch.Job, tmp_path: Path):
    assert replay_of(job, tmp_path / "few.csv", "table[:640]").returncode == 0


def test_rows_that_share_a_block_are_one_access(job: fairfetch.Job, tmp_path: Path) -> None:
    def accesses(lookup: str) -> int:
        trace = tmp_path / f"{len(lookup)}.csv"
        script = f"import fairfetch; fairfetch.Job().table('column'){lookup}"
        output(sys.executable, "-c", script, env={**os.environ, "FAIRFETCH_TRACE": str(trace)})
        return trace.read_text().count("\n")

    table = job.store("column", np.arange(1_500_000), replace=True)
    assert accesses("[::-3]") - accesses("") == -(-table.nbytes // fairfetch.BLOCK_SIZE)


def test_a_table_is_a_sequence_until_its_region_is_closed(job: fairfetch.Job) -> None:
    array = np.arange(6).reshape(3, 2)
    table: Any = copy.copy(job.store("small", array, replace=True))
    assert_array_equal(list(table), array)
    assert_array_equal(list(reversed(table)), array[::-1])
    table.region.close()
    for ids in (0, np.array([0]), slice(1)):
        with pytest.raises(ValueError, match="closed"):
            table[ids]


def test_a_table_of_bare_rows_sees_writes_from_another_node(job: fairfetch.Job) -> None:
    region = job.create("bare", 2 * fairfetch.BLOCK_SIZE)
    with fairfetch.Job(node=1) as other:
        table = other.table("bare", np.int32, [4])
        assert table.shape == (512, 4) and not table[256].any()
        region.write(1, np.arange(1024, dtype=np.int32))
        assert_array_equal(table[257], [4, 5, 6, 7])
    region.write([0], bytes(range(256)) * 16)
    assert region.read([[0, 1]]).shape == (1, 2, 4096)
    assert_array_equal(region.gather([4095], 2), [[255, 0]])
    assert job.stats().writes == 2
    with pytest.raises(ValueError, match="not a .npy file"):
        job.table("bare")
    with pytest.raises(ValueError, match="not whole rows"):
        job.table("bare", np.int32, [3])


@pytest.mark.timed
def test_a_declared_index_has_its_rows_fetched() -> None:
    with fairfetch.Job(prefetch="off") as job:
        rows = job.create("rows", 8 << 20, "private")
        ids = job.create("ids", 4 * fairfetch.BLOCK_SIZE, "private")
        ids.write(range(4), np.random.default_rng(3).permutation(2048))
        ids.declare_index(8, rows, fairfetch.BLOCK_SIZE)
        deadline = time.monotonic() + 60
        while job.stats().prefetched_blocks == 0:
            assert time.monotonic() < deadline
            ids.read(range(4))


def test_failures_carry_their_status(job: fairfetch.Job, table: fairfetch.Table) -> None:
    for status, call in [
        (fairfetch.Status.NOT_FOUND, lambda: job.open("absent")),
        (fairfetch.Status.EXISTS, lambda: job.create("vectors", 1)),
        (fairfetch.Status.READ_ONLY, lambda: table.region.write(0, bytes(4096))),
        (fairfetch.Status.OUT_OF_RANGE, lambda: table.region.read(table.region.blocks)),
        (fairfetch.Status.UNAVAILABLE, lambda: fairfetch.Job(node=9)),
    ]:
        with pytest.raises(fairfetch.Error) as failure:
            call()  # type: ignore[no-untyped-call]
        assert failure.value.status == status
    with pytest.raises(ValueError):
        job.create("wrapped", -1)
    with pytest.raises(TypeError):
        job.store("objects", np.array([None]))


def test_a_job_may_be_closed_while_threads_read(job: fairfetch.Job, table: fairfetch.Table) -> None:
    own = job.table("vectors")
    ids = np.arange(0, 30_000, 20)
    started = threading.Barrier(4)
    outcomes = []

    def read() -> None:
        started.wait()
        try:
            while np.array_equal(own[ids], VECTORS[ids]):
                pass
        except ValueError as error:
            outcomes.append(str(error))

    threads = [threading.Thread(target=read) for _ in range(3)]
    for thread in threads:
        thread.start()
    started.wait()
    own[ids]
    job.close()
    for thread in threads:
        thread.join()
    assert outcomes == ["region 'vectors' is closed"] * 3


def test_a_forked_child_attaches_for_itself(table: fairfetch.Table) -> None:
    child = os.fork()
    if child == 0:
        try:
            assert_array_equal(table[0], VECTORS[0])
            assert_array_equal(fairfetch.Job().table("vectors")[3], VECTORS[3])
            os._exit(0)
        finally:
            os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
    assert_array_equal(table[20_000], VECTORS[20_000])


def test_a_sealed_mapping_is_a_read_only_array(table: fairfetch.Table) -> None:
    mapping = fairfetch.map_sealed("vectors", local_bytes=LOCAL_BYTES)
    assert_array_equal(mapping.array, VECTORS, strict=True)
    assert 0 < mapping.stats().local_pages * fairfetch.BLOCK_SIZE <= LOCAL_BYTES
    with pytest.raises(ValueError, match="read-only"):
        mapping.array[0] = 0


def test_a_view_keeps_a_private_mapping_alive() -> None:
    view = fairfetch.map_private(VECTORS.shape, np.float32, local_bytes=LOCAL_BYTES).array[::-1]
    gc.collect()
    view += VECTORS
    assert_array_equal(view, VECTORS)


@pytest.mark.timed
def test_a_forked_child_never_reads_a_mapping_as_zeros(table: fairfetch.Table) -> None:
    script = (
        "import fairfetch, os; array = fairfetch.map_sealed('vectors').array\n"
        "print(os.wait()[1] & 127 if os.fork() else array[-1])"
    )
    assert attempt(sys.executable, "-c", script).stdout == f"{signal.SIGSEGV:d}\n"


def test_workers_record_a_trace_each(table: fairfetch.Table, tmp_path: Path) -> None:
    script = "import fairfetch; fairfetch.Job().open('vectors').read({}); print(); input()"
    recording = {**os.environ, "FAIRFETCH_TRACE": str(tmp_path / "t.csv")}
    command = [sys.executable, "-uc", script.format(11)]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, env=recording, stdin=pipe, stdout=pipe) as first:
        assert first.stdout and first.stdout.readline()
        output(sys.executable, "-c", script.format(22), env=recording, input="\n")
        first.communicate(b"\n")
    assert '"vectors",11,' in (tmp_path / "t.csv").read_text()
    assert '"vectors",22,' in (tmp_path / "t.csv.2").read_text()


@pytest.mark.parametrize("name", ["libfairfetch.so", "fairfetch/_rows.abi3.so"])
def test_no_library_has_a_thread_local_that_is_destroyed_before_the_atexit_handlers(name):
    assert "__cxa_thread_atexit" not in output("nm", "-D", FAIRFETCH.parents[1] / "lib" / name)
