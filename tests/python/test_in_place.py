"""What looks like a write to far memory is one, or is refused."""

import operator

import numpy as np
import pytest

import fairfetch

ROWS = np.arange(1, 10).reshape(3, 3)
NAMES = "add sub mul matmul truediv floordiv mod pow lshift rshift and xor or".split()


@pytest.fixture(scope="module")
def job():
    with fairfetch.Job() as attached:
        attached.store("sealed", ROWS)
        attached.store("writable", ROWS, writable=True)
        yield attached


@pytest.mark.parametrize("kind", ["table", "mapping"])
def test_an_operator_does_not_put_a_local_array_in_its_place(job, kind):
    target = job.table("writable") if kind == "table" else fairfetch.map_sealed("sealed")
    for name in NAMES:
        for other in ROWS, np.int64(2), 2:
            with pytest.raises(TypeError, match="in place"):
                getattr(operator, f"i{name}")(target, other)
    assert np.array_equal(target + ROWS, 2 * ROWS)


@pytest.mark.parametrize("index", [np.s_[:2], np.s_[:2, ...], np.s_[:2, :]], ids=str)
def test_what_numpy_would_give_as_a_view_is_read_only(job, index):
    table = job.table("writable")
    for rows in table[index], job.gather([(table, index)])[0], table.take_async(index).result():
        assert np.array_equal(rows, ROWS[index]) and not rows.flags.writeable
