"""Columns of objects, of categories and of nested types keep their values, or are refused."""

import datetime

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pytest

import fairfetch

NOON = datetime.datetime(2024, 5, 1, 12)
TIMES = np.datetime64(NOON, "ns") + np.array([100, 900, 1500])


@pytest.fixture
def job():
    with fairfetch.Job() as attached:
        yield attached


@pytest.mark.parametrize(
    "nest",
    [
        lambda column: column.reshape((2, 2)),
        lambda column: column.reshape((1, 2, 2)),
        lambda column: pl.DataFrame({"a": column, "b": column}).to_struct(),
    ],
)
@pytest.mark.parametrize(
    "column",
    [pl.Series([1.0, None, 2.0, 3.0]), pl.Series([NOON] * 4).dt.replace_time_zone("Asia/Tokyo")],
)
def test_a_loss_inside_a_nested_column_is_refused(job, nest, column):
    with pytest.raises(TypeError, match="would lose"):
        job.store("nested", nest(column), replace=True)
    whole = nest(pl.Series([0.5, 1.0, 2.0, 3.0]))
    assert np.array_equal(job.store("nested", whole, replace=True)[:], whole.to_numpy())


@pytest.mark.parametrize(
    "column", [pl.DataFrame({"time": [NOON], "price": [1.5]}).to_struct(), pl.Series(["a\0"])]
)
def test_columns_with_mixed_fields_or_trailing_zeros_are_refused(job, column):
    with pytest.raises(TypeError, match="would lose"):
        job.store("mixed", column, replace=True)


def test_polars_objects_are_stored_by_value(job):
    column = pl.Series([np.array([7, 8]), None, np.array([9])], dtype=pl.Object)
    rows = job.store_ragged("tokens", column)[:]
    assert [row if row is None else list(row) for row in rows] == [[7, 8], None, [9]]


@pytest.mark.parametrize("times", [TIMES, TIMES - TIMES[0]])
def test_lists_of_times_keep_their_nanoseconds(job, times):
    column = pd.DataFrame({"user": [0, 0, 1], "time": times}).groupby("user")["time"].agg(list)
    assert np.array_equal(job.store_ragged("times", column, replace=True).flat([0, 1])[0], times)


@pytest.mark.parametrize(
    "column",
    [
        pd.Series(["text", b"bytes"]),
        pd.Series(pd.Categorical.from_codes([0, 1], ["text", b"bytes"])),
        pd.Series([[NOON], [pd.Timestamp(NOON, tz="Asia/Tokyo")]]),
    ],
)
def test_no_common_type_is_guessed_for_objects(job, column):
    with pytest.raises(TypeError):
        job.store_ragged("objects", column, replace=True)


GENRES = ["drama", None, "comedy", "drama"]


@pytest.mark.parametrize(
    "column",
    [
        pl.Series(GENRES, dtype=pl.Categorical),
        pl.Series(GENRES, dtype=pl.Enum(["comedy", "drama"])),
        pd.Series(GENRES, dtype="category"),
        pd.Series(["drama", np.nan, "comedy", "drama"], dtype=object),
    ],
)
def test_categories_come_back_as_strings(job, column):
    assert job.store_ragged("genres", column, replace=True)[:] == GENRES


def test_a_time_too_long_for_numpy_is_refused(job):
    with pytest.raises(TypeError, match="would lose"):
        job.store_ragged("times", [[datetime.timedelta.max]], replace=True)


@pytest.mark.parametrize(
    "frame", [pd.DataFrame, pa.table, pa.record_batch, lambda x: pl.DataFrame(x).to_struct()]
)
def test_chunks_keep_each_column_in_its_place(job, frame):
    def stored(*names):
        chunks = (frame({name: [place] for place, name in enumerate(each)}) for each in names)
        return job.store("chunks", chunks, replace=True)[:].tolist()

    assert stored("xy", "ab", "ab") == [[0, 1]] * 3
    with pytest.raises(ValueError, match="'b' was at place 1, and is now at 0"):
        stored("xy", "ab", "ba")


def test_writes_keep_each_field_in_its_place(job):
    frame = pd.DataFrame({"age": [30], "price": [1000]})
    table = job.store("records", frame.to_records(index=False), writable=True, replace=True)
    swapped = frame[["price", "age"]].to_records(index=False)
    with pytest.raises(ValueError, match="'price' was at place 1"):
        table.append(swapped)
    with pytest.raises(ValueError, match="'price' was at place 1"):
        table[[0]] = swapped
    assert table[:].tolist() == [(30, 1000)]


def test_arrow_gets_times_whose_unit_has_a_multiple(job):
    rows = job.store_ragged("tens", [np.array([NOON], "M8[10s]")])
    assert rows.to_arrow().to_pylist() == [[NOON]]


def test_a_mapping_is_not_taken_for_its_keys(job, tmp_path):
    np.savez(tmp_path / "lists.npz", first=[1, 2])
    for store in job.store, job.store_ragged:
        with np.load(tmp_path / "lists.npz") as lists, pytest.raises(TypeError, match="NpzFile"):
            store("keys", lists)


def test_a_list_of_frames_or_of_their_rows_keeps_one_order_of_columns(job):
    frame = pd.DataFrame({"a": [1, 2, 3], "b": [4, 5, 6]})
    turned = frame[["b", "a"]]
    for parts in [frame, turned], [[frame.iloc[0]], [turned.iloc[0]]]:
        with pytest.raises(ValueError, match="one order"):
            job.store("mixed", parts)
    assert job.store("windows", [frame.a[:2], frame.a[1:]])[:].tolist() == [[1, 2], [2, 3]]


def test_text_and_bytes_are_not_mixed(job):
    for rows in ["a", b"b"], pd.Series(["a", b"b"]), iter([["a"], [b"b"]]):
        with pytest.raises((TypeError, ValueError)):
            job.store_ragged("mixed", rows)
