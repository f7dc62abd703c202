"""Tables are made empty or from chunks, grow, take NumPy's indexes, and travel between nodes."""

import ast
import copy
import gc
import operator
import os
import pickle
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from harness import FAIRFETCH, output
from numpy.testing import assert_array_equal

import fairfetch
from fairfetch import Status
from fairfetch._tables import numpy_index as _numpy_index
from fairfetch._tables import storing as _storing

ROWS = np.arange(1, 6001, dtype=np.int64).reshape(-1, 3)
CUBE = np.arange(600).reshape(50, 4, 3)


@pytest.fixture
def job():
    with fairfetch.Job() as attached:
        yield attached
        attached.delete_many([entry.name for entry in attached.regions()])


@pytest.fixture
def other():
    with fairfetch.Job(node=1) as attached:
        yield attached


def test_any_node_fills_an_empty_table(job, other):
    table = job.empty("blank", ROWS.shape, np.int64)
    assert_array_equal(table[:], ROWS * 0, strict=True)
    table[:700], other.table("blank")[700:] = ROWS[:700], ROWS[700:]
    assert_array_equal(table[:], ROWS)
    assert job.empty("pairs", 5, "(2,)f4").shape == (5, 2)
    assert_array_equal(job.empty("pairs", 3, str, replace=True)[:], np.zeros(3, str), strict=True)
    for shape, dtype, error in (-1, "f4", ValueError), ((), "f4", ValueError), (3, "O", TypeError):
        with pytest.raises(error):
            job.empty("bad", shape, dtype)
    assert len(job.regions()) == 2


@pytest.mark.parametrize("writable", [False, True])
@pytest.mark.parametrize("step_bytes", [1, 5000, 1 << 20])
def test_chunks_make_the_same_file_as_their_array(job, monkeypatch, writable, step_bytes):
    def chunks():
        reused = np.empty_like(ROWS)
        for part in np.split(ROWS, [0, 1, 8, 8, 900, 910]):
            assert not job.regions()
            reused[:len(part)] = part
            yield reused[:len(part)]

    monkeypatch.setattr(_storing, "STEP_BYTES", step_bytes)
    seen = []
    made = job.store("a", chunks(), writable=writable, progress=lambda *rows: seen.append(rows))
    whole = job.store("b", ROWS, writable=writable, progress=lambda *rows: seen.append(rows))
    assert fairfetch.File(made.region).read() == fairfetch.File(whole.region).read()
    assert made.region.block_bytes == whole.region.block_bytes
    assert_array_equal(made[:], ROWS)
    assert seen[-4:] == [(910, None), (2000, None), (2000, 2000), (2000, 2000)]


@pytest.mark.parametrize("chunks", [[], [ROWS, ROWS[:, :2]], [ROWS, ROWS * 1.0], [[1], 2], [1]])
def test_chunks_that_differ_leave_the_earlier_table(job, chunks):
    job.store("kept", CUBE)
    with pytest.raises(ValueError, match="no chunks|chunk 1 is|needs rows"):
        job.store("kept", iter(chunks), replace=True)
    assert_array_equal(job.table("kept")[:], CUBE)


LOOKS = [
    len,
    np.asarray,
    list,
    lambda rows: copy.deepcopy(rows)[:],
    lambda rows: rows[-1],
    lambda rows: rows[[-1, 3]],
    lambda rows: rows[1999],
    lambda rows: rows[np.array([5, 1500])],
    lambda rows: rows[5:],
    lambda rows: rows[-3:],
    lambda rows: rows[-50:8],
    lambda rows: rows[:50],
    lambda rows: rows[::-7],
    lambda rows: rows[:, 1],
    lambda rows: rows[ROWS[:, 0] % 2 == 0],
    lambda rows: np.take(rows, [-1, 7000], mode="wrap"),
]


def test_every_way_to_look_finds_another_nodes_rows(job, other):
    table = job.store("log", ROWS[:10], writable=True)
    holders = [other.table("log") for _ in range(len(LOOKS) + 3)]
    sent = pickle.dumps(table)
    assert table.append(ROWS[10:11].tolist()) == range(10, 11)
    assert table.append(ROWS[11:]) == range(11, 2000) and not table.append([])
    assert (table.shape, table.size, table.nbytes) == (ROWS.shape, ROWS.size, ROWS.nbytes)
    for look in LOOKS:
        assert_array_equal(look(holders.pop()), look(ROWS))
    assert_array_equal(holders.pop().ranges([5], [2000])[0], ROWS[5:])
    assert_array_equal(other.gather([(holders.pop(), [1999])])[0], ROWS[-1:])
    holders.pop().add([1999], 1)
    assert_array_equal(pickle.loads(sent)[-1], ROWS[-1] + 1)


@pytest.mark.parametrize(
    "dtype",
    [
        "i8",
        [("a", "<u2"), ("b", "<U3")],
        [("id", "i8"), ("vector", "f4", (16,))],
        [(("<a 7>", "a"), [("b", "m8[ns]"), ("c", "u2", (2, 3))], (5,))],
    ],
)
def test_a_grown_table_survives_get_and_put(job, tmp_path, dtype):
    rows = ROWS[:900].astype(dtype)
    job.empty("log", (0, 3), dtype).append(rows[:500])
    output(FAIRFETCH, "get", "log", tmp_path / "log.npy")
    assert_array_equal(np.load(tmp_path / "log.npy"), rows[:500])
    output(FAIRFETCH, "put", "back", tmp_path / "log.npy")
    back = job.table("back")
    back[back.append(rows[:400])] = rows[500:]
    assert_array_equal(back[:], rows)


def test_appends_from_two_nodes_lose_nothing_and_show_no_gap(job, other):
    def append(writer):
        table = (job, other)[writer % 2].table("log")
        for turn in range(25):
            rows = np.full((1 + (turn * 37 + writer) % 300, 3), 1000 * writer + turn)
            placed.append((table.append(rows), rows))

    placed, table = [], job.empty("log", (0, 3), np.int64)
    with ThreadPoolExecutor(6) as threads:
        writers = [threads.submit(append, writer) for writer in range(1, 7)]
        while not all(writer.done() for writer in writers):
            returned = max((ids.stop for ids, _ in placed[:]), default=0)
            seen = table[:]
            assert len(seen) >= returned and seen.all()
    assert [writer.result() for writer in writers] == [None] * 6
    assert len(table) == sum(len(rows) for _, rows in placed)
    for ids, rows in placed:
        assert_array_equal(table[ids], rows)


def test_a_refused_append_changes_nothing(job):
    table = job.store("log", ROWS[:5], writable=True)
    for rows in ROWS[0], ROWS[:, :1], CUBE, 7:
        with pytest.raises(ValueError, match="doesn't hold rows of shape"):
            table.append(rows)
    with pytest.raises(fairfetch.Error) as refusal:
        table.append(np.broadcast_to(ROWS[0], (1 << 37, 3)))
    assert refusal.value.status == Status.FULL
    table.region._scatter_before = None
    with pytest.raises(TypeError):
        table.append(ROWS)
    del table.region._scatter_before
    for fixed in job.store("sealed", ROWS), job.table("log", np.int64):
        with pytest.raises(ValueError, match="can't grow"):
            fixed.append(ROWS)
    assert table.append(ROWS[5:]) == range(5, 2000)
    assert_array_equal(table[:], ROWS)


def test_rows_over_a_block_are_appended_but_not_replaced(job, other):
    table, rows = job.empty("wide", (0, 600), np.int64), ROWS.reshape(10, 600)
    holder = other.table("wide")
    table.append(rows)
    for each in table, holder:
        with pytest.raises(ValueError, match="span blocks"):
            each[[3]] = rows[:1]
    assert_array_equal(holder[:], rows)


def test_indexes_of_several_axes_are_numpys(job, monkeypatch):
    monkeypatch.setattr(_numpy_index, "STEP_BYTES", 1000)
    table, random = job.store("cube", CUBE), np.random.default_rng(1)
    parts = [2, -1, slice(None), slice(1, None, 2), slice(None, None, -1), slice(0), None, ...]
    parts += [[2, 0], (1, 1), np.array([[1], [0]]), CUBE[:, 0, 0] % 24 == 0, np.arange(4) < 2, 70]
    for _ in range(3000):
        index = tuple(parts[at] for at in random.integers(len(parts), size=random.integers(5)))
        try:
            wanted = CUBE[index]
        except IndexError:
            with pytest.raises(IndexError):
                table[index]
            continue
        if wanted.size > 0 or not any(part is parts[-1] for part in index):
            found = table[index]
            assert_array_equal(found, wanted, repr(index), strict=True)
            assert not (np.shares_memory(wanted, CUBE) and found.flags.writeable), index


def test_columns_cost_only_their_rows_and_are_written_only_whole(job):
    table = job.store("rows", ROWS, writable=True)
    before = job.stats().reads
    assert_array_equal(table[[5, 1900], 1:], ROWS[[5, 1900], 1:])
    assert job.stats().reads == before + 2
    table[[0, 1], :] = 0
    with pytest.raises(TypeError, match="by row alone"):
        table[[2], 1:] = 0
    assert table[:3, ...].tolist() == [[0] * 3, [0] * 3, [7, 8, 9]]


def test_a_pickle_works_on_a_host_with_another_agent(job, tmp_path):
    def host(node):
        folder = tmp_path / str(node)
        folder.mkdir()
        for name in f"agent-{node}.sock", "credential":
            (folder / name).symlink_to(Path(os.environ["FAIRFETCH_DIR"], name))
        return folder

    program = """if True:
        import fairfetch, pickle, pytest, sys
        both, private = map(bytes.fromhex, sys.argv[1:])
        sealed, shared = pickle.loads(both)
        shared.append(sealed[5:])
        assert pickle.loads(both)[0].region._job is shared.region._job
        with pytest.raises(fairfetch.Error):
            pickle.loads(private)
    """
    with fairfetch.Job(directory=host(0)) as sender:
        both = sender.store("sealed", ROWS), sender.store("shared", ROWS[:5], writable=True)
        private = sender.create("private", 8, "private")
        pickles = [pickle.dumps(each).hex() for each in (both, private)]
        (tmp_path / "0").rename(tmp_path / "far")
        output(sys.executable, "-c", program, *pickles, env=os.environ | {"FAIRFETCH_DIR": host(1)})
    assert_array_equal(job.table("shared")[:], ROWS)


def test_a_write_to_one_record_of_a_copy_raises(job):
    table = job.empty("records", (4, 2), [("field", "i4")])
    for index in (1, 0), (np.int8(1), 0), (np.array(1), np.array(0)), (1, 0, ...), 1:
        with pytest.raises((ValueError, RuntimeError), match="read-only|writeable"):
            table[index]["field"] = 5
    assert table[[1], 0].flags.writeable


def test_a_table_is_not_compared_with_values(job):
    table, words = job.store("rows", ROWS), job.store("words", np.array(["a"]))
    days = job.store("days", np.array(["2020-01-01"], "M8[D]"))
    dates = (days, "2020-01-01"), (days, days[0].item())
    for left, right in (table, 10), (1.5, table), (table, [1, 2, 3]), (words, "a"), *dates:
        for compare in operator.eq, operator.ne:
            with pytest.raises(TypeError, match="compare rows"):
                compare(left, right)
    assert (table == ROWS).all() and (table == np.int64(10)).sum() == 1
    assert table in [None, words, table] and table != words and {table: 1}[table]


def test_a_header_is_read_though_something_else_parses_meanwhile(job):
    def parse_too(phase, _):
        if sys._getframe(1).f_code is ast.parse.__code__ and next(turns, None):
            ast.parse("[[[1]]]")

    job.store("rows", ROWS)
    turns, thresholds = iter([True] * 50), gc.get_threshold()
    gc.callbacks.append(parse_too)
    gc.set_threshold(1)
    try:
        assert job.table("rows").shape == ROWS.shape
    finally:
        gc.set_threshold(*thresholds)
        gc.callbacks.remove(parse_too)


@pytest.mark.parametrize(
    "row",
    ["t[3]", "t[2:][1]", "t[3, :2]", "t[3:, 0]", "list(t)[3]", "job.gather([(t, 3)])[0]"],
)
def test_what_numpy_would_give_as_a_view_is_a_plain_read_only_array(job, row):
    copy = eval(row, {"t": job.empty("rows", (8, 4), "f4"), "job": job})
    assert type(copy) is np.ndarray and not copy.flags.writeable
    assert pickle.loads(pickle.dumps(type(copy.astype("f8")))) is np.ndarray  # As joblib hashes it.


def test_a_read_only_row_is_an_ndarray_in_all_else(job):
    row = job.store("rows", np.ones((8, 2), int))[3]
    results = row + row, row.copy(), pickle.loads(pickle.dumps(row)), *divmod(row, 2)
    assert {type(each) for each in results} == {np.ndarray} and type(row.sum()) is np.int64
    own = same = row.astype(float)
    own += row
    np.add.at(own, row, row)
    assert own is same and repr(own) == "array([2., 4.])"
    assert row.sum(where=row.astype(bool)) == 2


@pytest.mark.filterwarnings("ignore:the matrix subclass")
def test_another_kind_of_array_decides_what_an_operator_does_with_read_only_rows(job):
    square, words = np.array([[1, 2], [3, 4]]), np.array(["a ", "b"])
    assert (job.store("square", square)[:] * np.matrix(square) == square @ square).all()
    assert (job.store("words", words)[:] == np.char.array(["a", "b"])).all()


def test_read_only_rows_can_be_masked_and_pickled(job):
    masked = np.ma.masked_less(job.store("rows", np.arange(3))[:], 1)
    assert repr(pickle.loads(pickle.dumps(masked))) == repr(np.ma.masked_less(np.arange(3), 1))
