"""Arrow's and pandas' columns keep their values in a table, or are refused."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import fairfetch

BIG = (1 << 60) + 1


@pytest.fixture
def job():
    with fairfetch.Job() as attached:
        yield attached


@pytest.mark.parametrize(
    "source",
    [
        pa.table({"id": [BIG], "score": [0.5]}),
        pa.record_batch({"id": [BIG, None]}),
        pa.DictionaryArray.from_arrays([0, 1], [BIG, None]),
        pa.DictionaryArray.from_arrays([0, 1], [0.5, None]),
        pa.chunked_array([pa.DictionaryArray.from_arrays([0, 1], [0.5, None])]),
        pa.array([0], pa.timestamp("s", "Asia/Tokyo")),
        pa.table({"at": pa.array([0], pa.timestamp("s", "Asia/Tokyo"))}),
        pd.array([BIG, None]),
        pd.array([0.5, None]),
        pd.Index([BIG, None], "Int64"),
        pd.Categorical([BIG, None]),
    ],
    ids=lambda source: type(source).__name__,
)
def test_columns_that_would_change_are_refused(job, source):
    with pytest.raises(TypeError, match="would lose"):
        job.store("columns", source, replace=True)
    table = job.store("columns", np.zeros(np.shape(source), int), replace=True, writable=True)
    with pytest.raises(TypeError, match="would lose"):
        table[:] = source


@pytest.mark.parametrize(
    "lossy, sound",
    [
        ([b"a\0", b"bc"], [b"\0a", b"b"]),
        (["a\0"], ["\0a"]),
        ([np.datetime64(year) for year in ("3000-01-01", "2000-01-01T00:00:00.000000001")],
         [np.datetime64(year) for year in ("2001", "2000-01-01T00:00:00.000000001")]),
    ],
)
def test_lists_that_would_lose_values_are_refused(job, lossy, sound):
    with pytest.raises(TypeError, match="would lose"):
        job.store("lists", lossy, replace=True)
    assert list(job.store("lists", sound, replace=True)[:]) == sound


def test_columns_that_keep_their_values_are_stored(job):
    for source in pa.table({"a": [BIG], "b": [2]}), pa.array([0.5]), pd.Index([BIG]):
        assert np.array_equal(job.store("columns", source, replace=True)[:], np.asarray(source))


def test_a_loader_may_reuse_memory_that_arrow_wraps(job):
    table, ids = job.store("ten", np.arange(10), replace=True), np.zeros(1, int)
    batches = (pa.array(np.add(ids, 1, out=ids)) for _ in range(5))
    copies = fairfetch.Lookahead(batches, table, copy=True)
    assert [each[0].as_py() for each in copies] == [1, 2, 3, 4, 5]


@pytest.mark.parametrize(
    "kind, rows",
    [
        (pa.string(), ["a", None, "", "☃"]),
        (pa.large_string(), ["a", "bc"]),
        (pa.binary(), [b"\0", None]),
        (pa.large_binary(), [b""]),
        (pa.list_(pa.int16()), [[1, 2], None, [], [3]]),
        (pa.large_list(pa.bool_()), [[True, False], [True]]),
        (pa.list_(pa.timestamp("ms")), [[1], [2, 3]]),
        (pa.list_(pa.float32()), []),
    ],
    ids=str,
)
def test_strings_and_lists_go_from_arrow_and_back(job, kind, rows):
    array = pa.array(rows * 300, kind)[3:]
    ids = np.random.default_rng(1).integers(len(array), size=len(array))
    for source in array, pa.chunked_array([array[:9], array[9:]]), iter([array[:9], array[9:]]):
        table = job.store_ragged("ragged", source, replace=True)
        table.to_arrow().validate(full=True)
        assert table.to_arrow().equals(array) and table.to_arrow(ids).equals(array.take(ids))


def test_other_columns_of_strings_are_stored_and_nested_nulls_refused(job):
    words, is_valid = ["a", None, "c"], pa.py_buffer(bytes([0b101]))
    hiding = pa.Array.from_buffers(pa.string(), 3, [is_valid, *pa.array("abc").buffers()[1:]])
    views, codes = pa.array(words, pa.string_view()), pa.array(words).dictionary_encode()
    for column in hiding, views, codes, pd.Series(words):
        assert job.store_ragged("ragged", column, replace=True)[:] == words
    for column in pa.array([[1, None]]), pa.array([1]), pa.array([["a"]]), pa.table({"a": words}):
        with pytest.raises(TypeError):
            job.store_ragged("ragged", column, replace=True)
    with pytest.raises(ValueError, match="job.ragged"):
        job.table("ragged")


def test_arrow_refuses_a_keyed_table_as_a_column(job):
    table = job.keyed_table("keyed column", 2)
    table[[100, 200]] = 1
    with pytest.raises(TypeError, match="have no order"):
        pa.table({"id": table.keys(), "row": table})
