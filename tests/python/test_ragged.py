"""Strings and lists come back as they were stored. test_columns.py has those of Arrow."""

import pickle
import struct

import numpy as np
import pytest
from harness import FAIRFETCH, output
from numpy.testing import assert_array_equal

import fairfetch
from fairfetch._tables import storing as _storing
from fairfetch import ragged

WORDS = [f"word {number} " * (number % 7) for number in range(5000)]


@pytest.fixture
def job():
    with fairfetch.Job() as attached:
        yield attached
        attached.delete_many([entry.name for entry in attached.regions()])


@pytest.mark.parametrize(
    "rows",
    [WORDS, [*WORDS, None, "naïve ☃", "end\0", "long" * 5000], [b"", None, b"\xff\0"], [None], []],
    ids=len,
)
def test_another_node_reads_any_rows(job, rows):
    job.store_ragged("rows", rows)
    with fairfetch.Job(node=1) as other:
        table = pickle.loads(pickle.dumps(other.ragged("rows")))
        assert len(table) == len(rows) and list(table) == rows and table[::-3] == rows[::-3]
        ids = np.random.default_rng(1).integers(-len(rows), len(rows), 3 * len(rows))
        assert table[ids] == [rows[at] for at in ids]
        assert [table[at] for at in ids[:9]] == [rows[at] for at in ids[:9]]
        for bad in len(rows), [[0]], (0, 0):
            with pytest.raises(IndexError):
                table[bad]


def test_lists_are_stored_from_chunks(job, monkeypatch):
    for module in _storing, ragged:
        monkeypatch.setattr(module, "STEP_BYTES", 4096)
    rows, seen = [np.arange(number, number + number % 9, dtype="i4") for number in range(900)], []
    chunks = iter([[None, []], rows[:500], [], rows[500:]])
    table = job.store_ragged("lists", chunks, progress=lambda *done: seen.append(done))
    assert seen[-2:] == [(902, None), (902, 902)] and table[0] is None
    for found, wanted in zip(table[1:], [rows[0], *rows]):
        assert_array_equal(found, wanted, strict=True)
    values, offsets = table.flat([5, 0, 4])
    assert (values.tolist(), offsets.tolist()) == ([3, 4, 5, 2, 3], [0, 3, 3, 5])


@pytest.mark.parametrize(
    "rows",
    [
        "one string",
        iter(WORDS),
        ["a", b"b"],
        [1, 2],
        [[[1]]],
        [["a"]],
        [[1, None]],
        [[(1 << 60) + 1], [0.5]],
        iter([["a"], [b"b"]]),
        iter([[[1]], [[0.5]]]),
    ],
)
def test_rows_of_no_one_type_leave_the_earlier_table(job, rows):
    job.store_ragged("kept", ["a"])
    with pytest.raises((TypeError, ValueError)):
        job.store_ragged("kept", rows, replace=True)
    assert job.ragged("kept")[:] == ["a"]


def test_format_1_stays_readable(job, tmp_path):
    def opened(content):
        (tmp_path / "file").write_bytes(content)
        output(FAIRFETCH, "put", "file", tmp_path / "file", "--seal")
        return job.ragged("file")

    header = b"\x93FFRAGGD" + struct.pack("<IHHQQ", 1, 0, 0, 3, 5) + b"|u1"
    places = struct.pack("<6I", 1, 3, 0, 0, 3, 6)
    content = header.ljust(4096, b"\0") + b"abcde".ljust(4096, b"\0") + places
    assert opened(content)[:] == ["ab", None, "cde"]
    assert fairfetch.File(job.store_ragged("new", ["ab", None, "cde"]).region).read() == content
    for bad, cause in [
        (content[:-1], "cut short"),
        (content.replace(b"|u1", b"|O8"), "damaged"),
        (content[:8] + b"\2" + content[9:], "later release"),
        (content[1:], "not a table that"),
    ]:
        with pytest.raises(ValueError, match=cause):
            opened(bad)
