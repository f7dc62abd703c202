"""What `store` keeps or refuses, and which files open as arrays."""

import bz2
import enum
import gzip
import io
import lzma
import pickle
import re
import sys
from pathlib import Path
from typing import Any, Callable, Iterator

import numpy as np
import pytest
from harness import FAIRFETCH, SOURCE, output
from numpy.testing import assert_array_equal
from regions import put

import fairfetch
from fairfetch._core.values import pieces

MATRIX = np.arange(6000.0).reshape(200, 30)
OLD = np.arange(5)
npy: Any = np.lib.format


@pytest.fixture(scope="module")
def job() -> Iterator[fairfetch.Job]:
    with fairfetch.Job() as attached:
        yield attached


def written(write: Callable[..., object], *arguments: object) -> bytes:
    file = io.BytesIO()
    write(file, *arguments)
    return file.getvalue()


def by_hand(text: str, values: bytes = bytes(64)) -> bytes:
    return b"\x93NUMPY\1\0" + len(text).to_bytes(2, "little") + text.encode() + values


def wide(fields: int) -> Any:
    dtype = np.dtype([(f"column_{number}", "u1") for number in range(fields)])
    return (np.arange(3 * fields) % 251).astype("u1").view(dtype)


@pytest.mark.parametrize(
    "array, version",
    [
        (np.ones(4, [("é", "f4"), ("1L, 'x'", "i2")]), (1, 0)),
        (np.ones(4, [("é", "f4"), (("Ω", "\\λ"), [("😀", ">i4", 2)])]), (3, 0)),
        (wide(900), (1, 0)),
        (wide(5000), (2, 0)),
        (np.asfortranarray(MATRIX[:, :1]), (2, 0)),
    ],
)
def test_every_version_of_npy_opens(job: fairfetch.Job, array: Any, version: Any) -> None:
    name = put(job, written(npy.write_array, array, version))
    assert_array_equal(job.table(name)[:], array, strict=True)
    assert_array_equal(job.table(name, array.dtype, array.shape[1:])[:], array, strict=True)
    assert_array_equal(fairfetch.map_sealed(name).array, array, strict=True)


def test_a_file_from_python_2_opens(job: fairfetch.Job) -> None:
    text = "{'descr': [('a1L', '<i8')], 'fortran_order': False, 'shape': (4L, 2L), }"
    table = job.table(put(job, by_hand(text)))
    assert (table.shape, table.dtype.names) == ((4, 2), ("a1L",))


def test_a_file_by_column_is_mapped_and_never_read_by_row(job: fairfetch.Job) -> None:
    name = put(job, written(np.save, np.asfortranarray(MATRIX)))
    mapping = fairfetch.map_sealed(name)
    assert_array_equal(mapping.array, MATRIX, strict=True)
    assert not mapping.array.flags.writeable
    assert_array_equal(job.store("by_row", mapping, replace=True)[[7, 3]], MATRIX[[7, 3]])
    row_shape: Any
    for dtype, row_shape in ((None, ()), ("f8", (30,))):
        with pytest.raises(ValueError, match="by column"):
            job.table(name, dtype, row_shape)


SOUND = written(np.save, np.zeros(64, "u1"))


@pytest.mark.parametrize(
    "content",
    [
        *(SOUND[:length] for length in (4, 6, 8, 10, 64, 128, 160)),
        SOUND.replace(b"\1\0", b"\4\0", 1),
        SOUND.replace(b"descr", b"de\0cr"),
        SOUND.replace(b"|u1", b"|?9"),
        SOUND.replace(b"(64,)", b"(-4,)"),
        b"\x93NUMPY\2\0\xff\xff\xff\xff",
        by_hand("[" * 500 + "]" * 500),
        by_hand("{'descr': '|u1', 'fortran_order': 'no', 'shape': (8, 8)}"),
        written(np.save, np.zeros(64, "i1")),
    ],
    ids=lambda content: str(len(content)),
)
def test_an_unsound_npy_file_is_never_bare_rows(job: fairfetch.Job, content: bytes) -> None:
    name = put(job, content)
    open_array: Any
    for open_array in (job.table, fairfetch.map_sealed):
        with pytest.raises(ValueError, match="npy header|holds int8"):
            open_array(name, np.uint8)


@pytest.mark.parametrize(
    "content",
    [
        written(np.savez, MATRIX),
        written(np.savez_compressed, MATRIX)[:100],
        *(pickle.dumps(MATRIX, protocol) for protocol in range(6)),
        *(pickle.dumps({"weights": MATRIX}, protocol) for protocol in (2, 4)),
        *(module.compress(SOUND) for module in (gzip, bz2, lzma)),
        b"PAR1\x15\x04",
        b"\x89HDF\r\n\x1a\n",
        b'\x40\0\0\0\0\0\0\0{"weights":{"dtype":"F32"',
    ],
    ids=lambda content: str(len(content)),
)
def test_a_file_of_another_format_opens_only_as_bytes(job: fairfetch.Job, content: bytes) -> None:
    name = put(job, content)
    row_shape: Any
    for dtype, row_shape in ((None, ()), ("i1", ()), ("u1", (1,))):
        with pytest.raises(ValueError, match="holds an? .*the library that wrote it"):
            job.table(name, dtype, row_shape)
    assert fairfetch.map_sealed(name, np.uint8).array.tobytes() == content


@pytest.mark.parametrize("first", [0, 0x93, 0x0480, 0x950480, 0x088B1F, 0x04034B50, 0x31524150])
def test_bare_rows_may_begin_like_a_file(job: fairfetch.Job, first: int) -> None:
    ids = np.array([[first, 1], [2, 3]])
    assert_array_equal(job.table(put(job, ids.tobytes()), "2i8")[:], ids, strict=True)


@pytest.mark.parametrize(
    "array",
    [
        np.asfortranarray(MATRIX.astype(">f4").reshape(20, 10, 30)),
        np.zeros((3, 0)),
        wide(3).view(np.recarray),
        np.ones(9, np.dtype([("a", "u1"), ("b", "f8")], align=True)),
        OLD.astype(">m8[25ms]"),
        wide(5000),
        [OLD, OLD],
    ],
)
def test_store_keeps_what_an_array_means(job: fairfetch.Job, array: Any, tmp_path: Path) -> None:
    wanted = np.asarray(array)
    job.store("kept", array, replace=True)
    assert_array_equal(job.table("kept")[[1, 0]], wanted[[1, 0]], strict=True)
    output(FAIRFETCH, "get", "kept", tmp_path / "got.npy")
    got = np.load(tmp_path / "got.npy", allow_pickle=True)  # That lifts the limit on headers.
    assert_array_equal(got, wanted, strict=True)


@pytest.mark.parametrize("step_bytes", [1, 100, 4096, 10_000, 1 << 20])
def test_any_order_is_cut_into_pieces_in_c_order(step_bytes: int) -> None:
    for array in (MATRIX, MATRIX.T, MATRIX.astype("S7").reshape(2, 100, 30).T[::-1], OLD):
        parts = [part.tobytes() for part in pieces(array, step_bytes)]
        assert all(0 < len(part) <= max(step_bytes, array.itemsize) for part in parts)
        assert b"".join(parts) == array.tobytes()


class Name(str, enum.Enum):
    COST = "cost"


class Metres(np.ndarray):  # type: ignore[type-arg]
    pass


class Column:
    """As a nullable column of pandas presents itself."""

    dtypes = "Int64"

    def __array__(self, *arguments: object, **keywords: object) -> Any:
        return np.array([1, np.nan])


MASKED: Any = np.ma.masked_equal(OLD, 2)  # type: ignore[no-untyped-call]
LABELLED = np.dtype("i4", metadata={"unit": "s"})  # type: ignore[call-overload]


@pytest.mark.parametrize(
    "array",
    [
        MASKED,
        [[MASKED], [MASKED]],
        list(MASKED),
        OLD.view(Metres),
        MATRIX.view(np.matrix),
        Column(),
        np.zeros(3, LABELLED),
        np.zeros(3, [("outer", [("inner", LABELLED, 2)])]),
        np.zeros(3, [(Name.COST, "f4")]),
        np.zeros(3, [("a", "i4"), ("b", "i4")])[["b", "a"]],
        np.zeros(3, {"names": ["a", "b"], "formats": ["i4", "i2"], "offsets": [0, 0]}),
        np.zeros(3, [("a", "O")]),
        [1 << 70],
        wide(60_000),
    ],
    ids=lambda array: type(array).__name__,
)
def test_store_refuses_the_rest_before_it_replaces(job: fairfetch.Job, array: Any) -> None:
    job.store("old", OLD, replace=True)
    with pytest.raises(TypeError):
        job.store("old", array, replace=True)
    assert_array_equal(job.table("old")[:], OLD, strict=True)


@pytest.mark.parametrize("ids", ["list(range(0, 9000, 99))", "slice(0, None, 99)"])
def test_python_may_end_while_daemon_threads_read(job: fairfetch.Job, ids: str) -> None:
    job.store("read_at_exit", np.zeros((9000, 64)), replace=True)
    script = f"""
import fairfetch, threading
table, reads = fairfetch.Job(local_bytes=1 << 20).table("read_at_exit"), threading.Semaphore(0)
def read():
    while len(table[{ids}]):
        reads.release()
for _ in range(3):
    threading.Thread(target=read, daemon=True).start()
for _ in range(9):
    reads.acquire()
"""
    for _ in range(3):
        output(sys.executable, "-X", "dev", "-c", script)


def test_the_module_counts_references_alike_on_every_python(job: fairfetch.Job) -> None:
    table = job.store("counted", OLD, replace=True)
    before = sys.getrefcount(None), sys.getrefcount(table.dtype)
    for _ in range(1000):
        table.hint(table[[1]])
    after = sys.getrefcount(None), sys.getrefcount(table.dtype)
    assert np.allclose(before, after, rtol=0, atol=100)
    # These macros would only miscount in a build on the headers of Python 3.12 or later.
    for path in [*SOURCE.glob("python/*.cpp"), *SOURCE.glob("python/*.h")]:
        assert not re.findall(r"Py_RETURN_\w+ *[;(]", path.read_text())
