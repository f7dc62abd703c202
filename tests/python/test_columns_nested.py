"""Columns of objects, of categories and of nested types keep their values, or are refused."""

import datetime

import numpy as np
import pandas as pd
import polars as pl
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
def test_so_are_mixed_fields_and_trailing_zeros(job, column):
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
