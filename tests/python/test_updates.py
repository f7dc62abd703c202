"""Writable tables, each checked against NumPy."""

import subprocess
import sys
from typing import Any, Iterator

import numpy as np
import pytest
from numpy.testing import assert_array_equal

import fairfetch
from fairfetch._core.elements import BFLOAT16

RANDOM = np.random.default_rng(1)
NUMBERS = ["i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f2", "f4", "f8", "c8", "c16"]


@pytest.fixture
def job() -> Iterator[fairfetch.Job]:
    with fairfetch.Job(local_bytes=1 << 20) as attached:
        yield attached


def writable(job: fairfetch.Job, array: Any) -> fairfetch.Table:
    return job.store("updated", array, replace=True, writable=True)


@pytest.mark.parametrize("dtype", NUMBERS)
def test_adds_are_those_of_numpy(job: fairfetch.Job, dtype: str) -> None:
    def draw(*shape: int) -> Any:
        if np.dtype(dtype).kind in "iu":  # They overflow.
            return RANDOM.integers(0, 256, (*shape, np.dtype(dtype).itemsize), "u1").view(dtype)
        return (RANDOM.normal(size=(*shape, 1)) * (1 + 2j if "c" in dtype else 1)).astype(dtype)

    expected = draw(500, 37)  # Rows span blocks.
    table = writable(job, expected)
    ids = RANDOM.zipf(1.3, 3000) % 1000 - 500
    rows = draw(3000, 37)
    table.add(ids, rows)
    np.add.at(expected, ids, rows)
    assert_array_equal(job.table("updated")[:], expected)


def test_16_bit_floats_round_to_even_over_their_whole_range(job: fairfetch.Job) -> None:
    left = np.tile(np.arange(1 << 16, dtype="u2"), (8, 1))
    right = RANDOM.integers(0, 1 << 16, left.shape, "u2")
    right[:4] = left[:4] + RANDOM.integers(-3000, 3000, left[:4].shape).astype("u2")
    halves = fairfetch.Table(writable(job, left.view("f2")).region, torn_rows=True)
    halves.add(slice(None), right.view("f2"))
    with np.errstate(all="ignore"):
        assert_array_equal(halves[:], left.view("f2") + right.view("f2"))

        def widen(bits: Any) -> Any:
            return (bits.astype("u4") << 16).view("f4").astype("f8")

        exact = (widen(left) + widen(right)).astype("f4").astype("f8")
        unit = np.ldexp(1.0, np.maximum(np.frexp(exact)[1], -125) - 8)
        nearest = (np.rint(exact / unit) * unit).astype("f4")
        brains = fairfetch.Table(writable(job, left.view(BFLOAT16)).region, torn_rows=True)
        brains.add(slice(None), right.view(BFLOAT16))
        assert_array_equal(widen(brains[:].view("u2")), nearest)


@pytest.mark.parametrize(
    "ids, rows",
    [
        (3, 7),
        (-1, [1, 2, 3]),
        ([5, 6, 5], np.arange(9, dtype="f4").reshape(3, 3)),
        (np.array([[1, 2], [2, 900]], "i2"), np.arange(12).reshape(2, 2, 3)),
        (slice(10, 800, 7), np.array([4.5, 5, 6])),
        (np.arange(1000) % 3 == 0, np.ones((3, 334), "f4").T),
        ([], []),
    ],
)
def test_ids_and_rows_take_numpys_forms(job: fairfetch.Job, ids: Any, rows: Any) -> None:
    expected = RANDOM.integers(0, 100, (1000, 3)).astype("f4")
    table = writable(job, expected)
    rows = np.empty((0, 3)) if isinstance(ids, list) and not ids else rows
    table[ids] = expected[ids] = rows
    assert_array_equal(table[:], expected)
    table.add(ids, rows)
    np.add.at(expected, ids, rows)
    assert_array_equal(table[:], expected)


def test_any_plain_rows_can_be_replaced(job: fairfetch.Job) -> None:
    expected = np.zeros(3000, [("name", "U5"), ("at", "M8[s]"), ("count", ">i2")])
    table = writable(job, expected)
    table[[7, 2999]] = expected[[7, 2999]] = np.array(("hello", "2020-01-01", 3), table.dtype)
    assert_array_equal(table[:], expected)
    table.region.scatter([4096, 4100], b"a\0\0\0b\0\0\0")
    assert table[0]["name"] == "ab"


def test_bad_updates_change_nothing(job: fairfetch.Job) -> None:
    table = writable(job, np.zeros((10, 2), "i4"))
    with pytest.raises(IndexError):
        table[[0, 10]] = 1
    with pytest.raises(ValueError, match="broadcast"):
        table.add([0, 1], np.ones((3, 2), "i4"))
    with pytest.raises(TypeError, match="float64"):
        table.add([0], 0.5)
    with pytest.raises(TypeError, match="mask"):
        table[0] = np.array([1, 2]).view(np.ma.MaskedArray)
    assert not table[:].any()
    table.region.close()
    with pytest.raises(ValueError, match="closed"):
        table[0] = np.ones(2, "i4")

    for dtype in ["?", ">f4", "U3"]:
        with pytest.raises(TypeError, match="add needs"):
            writable(job, np.zeros(4, dtype)).add(0, 1)
    with pytest.raises(TypeError, match="convert"):
        writable(job, np.zeros(4, BFLOAT16))[0] = 1.5
    with pytest.raises(fairfetch.Error, match="sealed"):
        job.store("updated", np.zeros(4), replace=True)[0] = 1


def test_processes_that_share_a_block_lose_no_update(job: fairfetch.Job) -> None:
    table = job.store("counts", np.zeros((3, 4), "i8"), writable=True)
    with pytest.raises(fairfetch.Error, match="exists"):
        job.store("counts", np.zeros(1), writable=True)
    program = """import fairfetch, sys
own = int(sys.argv[1])
table = fairfetch.Job(node=own).table("counts")
for _ in range(300):
    table[own] = table[own] + 1
    table.add(2, 1)
"""
    workers = [subprocess.Popen([sys.executable, "-c", program, own]) for own in "01"]
    assert [worker.wait() for worker in workers] == [0, 0]
    assert_array_equal(table[:], [[300] * 4, [300] * 4, [600] * 4])


def test_the_advice_for_a_column_stores_it(job: fairfetch.Job) -> None:
    with pytest.raises(TypeError, match=r"copy\(\).*table\[ids\] = rows"):
        writable(job, np.zeros((4, 2)))[3, 0] = 5


@pytest.mark.parametrize("is_writable", [True, False])
@pytest.mark.parametrize(
    "statement",
    [
        "table[3][0] = 5",
        "table[np.int8(3)][:] = 5",
        "table[3] += 5",
        "table[1:3][:, 0] = 5",
        "table[::-2][0] = 5",
        "table[3].flat[0] = 5",
        "table[3].fill(5)",
        "table[:].sort(axis=0)",
        "row = table[3]; row[0] = 5",
        "np.copyto(table[3], 5)",
        "np.add(table[2], 5, out=table[3])",
        "table[3].reshape(2, 1)[0] = 5",
        "for row in table: row[0] = 5",
        "for row in reversed(table): row[0] = 5",
        "np.asarray(table)[1] = 5",
        "np.asarray(table, table.dtype)[1] = 5",
        "np.fill_diagonal(np.transpose(table), 5)",
    ],
)
def test_a_write_that_numpy_would_make_through_a_view_is_refused(
    job: fairfetch.Job, statement: str, is_writable: bool
) -> None:
    table = job.store("updated", np.zeros((4, 2)), replace=True, writable=is_writable)
    with pytest.raises(ValueError, match="read-only"):
        exec(statement, {"table": table, "np": np})


@pytest.mark.parametrize(
    "statement",
    [
        "table[0]['name'] = 'b'",
        "table[0]['counts'].partition(0)",
        "table[:]['counts'] = 0",
        "for record in table: record[0] = 'b'",
    ],
)
def test_a_write_through_a_view_of_a_record_is_refused(job: fairfetch.Job, statement: str) -> None:
    table = writable(job, np.array([("a/b", [3, 2, 1])], [("name", "U4"), ("counts", "i8", 3)]))
    with pytest.raises((ValueError, RuntimeError), match="read-only"):
        exec(statement, {"table": table})
    assert table[0]["name"].partition("/") == ("a", "/", "b")


@pytest.mark.parametrize(
    "statement",
    [
        "row = table[3].copy(); row += 1; table[3] = row",
        "table[[3]] += 1; table[np.arange(4) < 2] *= 2; table[range(2)] -= 1",
        "rows = table[[1, 2]]; rows[0] = 9; other[:2] = rows",
        "table[3] = table[3] + 1; table[:2] = table[2:]",
        "other = np.array(table); other += 1",
        "other = np.asarray(table, 'f4'); other += 1",
    ],
)
def test_what_numpy_would_copy_can_be_changed(job: fairfetch.Job, statement: str) -> None:
    rows = np.arange(8).reshape(4, 2)
    far, near = (
        {"table": each, "other": np.zeros((4, 2)), "np": np} for each in (writable(job, rows), rows)
    )
    for names in far, near:
        exec(statement, names)
    assert_array_equal(far["table"][:], near["table"])
    assert_array_equal(far["other"], near["other"])
    assert {type(far["table"][[3]]), type(far["table"][3].copy())} == {np.ndarray}


def test_one_call_updates_many_tables(job: fairfetch.Job) -> None:
    arrays = [np.zeros((900, 1 + place), dtype) for place, dtype in enumerate(NUMBERS)]
    tables = [job.store(str(each.dtype), each, replace=True, writable=True) for each in arrays]
    ids = RANDOM.integers(-900, 900, 700)
    rows = [RANDOM.integers(0, 5, each[ids].shape).astype(each.dtype) for each in arrays]
    job.scatter((table, ids, each) for table, each in zip(tables, rows))
    job.add([(table, ids, each) for table, each in zip(tables, rows)])
    job.add([(tables[0], slice(5), 1), (tables[1], [3, 3], [1, 2]), (tables[0], 4, 1)])
    job.scatter([])
    for array, each in zip(arrays, rows):
        array[ids] = each
        np.add.at(array, ids, each)
    arrays[0][:5, 0] += np.array([1, 1, 1, 1, 2], "i1")
    arrays[1][3] += np.array([2, 4], "u1")
    for table, array in zip(tables, arrays):
        assert_array_equal(table, array)
        job.delete(str(array.dtype))


def test_a_bad_update_leaves_the_other_tables_alone(job: fairfetch.Job) -> None:
    table = writable(job, np.zeros((4, 2)))
    sealed = job.store("not updated", np.zeros((4, 2)), replace=True)
    closed = job.table("updated")
    closed.region.close()
    for bad, error, words in [
        ((table, [4], 1), IndexError, "row 4"),
        ((table, [0], np.ones(3)), ValueError, "shape"),
        ((np.zeros(4), [0], 1), TypeError, "Table"),
        ((closed, [0], 1), ValueError, "closed"),
        ((sealed, [0], 1), fairfetch.Error, "'not updated'.*sealed"),
    ]:
        with pytest.raises(error, match=words):
            job.add([(table, [0], np.ones((1, 2))), bad])
    assert not np.any(table[:])
    job.delete("not updated")


def test_a_gathered_slice_is_read_only_too(job):
    table = job.store("rows", np.ones((8, 2)))
    for rows in *job.gather([(table, slice(1, 3))]), table.take_async(slice(1, 3)).result():
        assert rows.shape == (2, 2) and rows.all() and not rows.flags.writeable
