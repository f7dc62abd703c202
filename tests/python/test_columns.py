"""Arrow's and pandas' columns keep their values in a table, or are refused."""

import numpy as np
import pandas
import pyarrow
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
        pyarrow.table({"id": [BIG], "score": [0.5]}),
        pyarrow.record_batch({"id": [BIG, None]}),
        pyarrow.DictionaryArray.from_arrays([0, 1], [BIG, None]),
        pyarrow.DictionaryArray.from_arrays([0, 1], [0.5, None]),
        pyarrow.chunked_array([pyarrow.DictionaryArray.from_arrays([0, 1], [0.5, None])]),
        pyarrow.array([0], pyarrow.timestamp("s", "Asia/Tokyo")),
        pyarrow.table({"at": pyarrow.array([0], pyarrow.timestamp("s", "Asia/Tokyo"))}),
        pandas.array([BIG, None]),
        pandas.array([0.5, None]),
        pandas.Index([BIG, None], "Int64"),
        pandas.Categorical([BIG, None]),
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
def test_so_are_lists(job, lossy, sound):
    with pytest.raises(TypeError, match="would lose"):
        job.store("lists", lossy, replace=True)
    assert list(job.store("lists", sound, replace=True)[:]) == sound


def test_columns_that_keep_their_values_are_stored(job):
    for source in pyarrow.table({"a": [BIG], "b": [2]}), pyarrow.array([0.5]), pandas.Index([BIG]):
        assert np.array_equal(job.store("columns", source, replace=True)[:], np.asarray(source))


def test_a_loader_may_reuse_memory_that_arrow_wraps(job):
    table, ids = job.store("ten", np.arange(10), replace=True), np.zeros(1, int)
    batches = (pyarrow.array(np.add(ids, 1, out=ids)) for _ in range(5))
    copies = fairfetch.Lookahead(batches, table, copy=True)
    assert [each[0].as_py() for each in copies] == [1, 2, 3, 4, 5]
