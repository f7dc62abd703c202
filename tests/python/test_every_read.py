"""Every way to read a table gives the same rows, however the table was made."""

import copy
import io
import pickle
import random

import numpy as np
import pytest
from harness import FAIRFETCH, output
from numpy.testing import assert_array_equal

import fairfetch

# Rows that fill a block, that leave little or half of it as padding, and that exceed it.
ROW_TYPES = ["u1", "(64,)f4", "(100,)f4", "(3,)u1", "(2049,)u1", "(4095,)u1", "(5,300)i4", "u2,S5"]


@pytest.fixture
def job():
    with fairfetch.Job(timeout_ms=60_000) as attached:
        yield attached
        attached.delete_many([entry.name for entry in attached.regions()])


def writable(job, rows, name="table"):
    return job.store(name, rows, writable=True, torn_rows=True)


def filled(job, rows):
    table = job.empty("table", rows.shape, rows.dtype, torn_rows=True)
    table[:] = rows
    return table


def appended(job, rows, name="table"):
    """Its holder has not seen the last rows."""
    table = writable(job, rows[:1], name)
    for part in np.array_split(rows[1:], 3):
        job.table(name).append(part)
    return table


def typed(job, rows):
    writer = writable(job, rows[:1])
    table = job.table("table", rows.dtype, rows.shape[1:])
    writer.append(rows[1:])
    return table


def roomy(job, rows):
    table = writable(job, rows)
    table.region.grow(table.region.size_bytes + 100_003)
    return table


def bare(job, rows, name="table"):
    row_bytes = rows[0].nbytes
    region = job.create(name, rows.nbytes, row_bytes=row_bytes if row_bytes <= 4096 else None)
    region.scatter(0, rows)
    return job.table(name, rows.dtype, rows.shape[1:])


def private(job, rows, name="source"):
    return copy.deepcopy(appended(job, rows, name))


def snapshot_of(make):
    return lambda job, rows: job.snapshot({"table": make(job, rows, "source")})[0]


def restored(job, rows):
    (saved,) = job.snapshot({"saved": writable(job, rows[:-1])})
    (table,) = job.snapshot({"table": saved}, writable=True, replace=True)
    table.append(rows[-1:])
    return table


KINDS = {make.__name__: make for make in (writable, filled, appended, typed, roomy, bare, private)}
KINDS |= {f"{make.__name__}-copy": snapshot_of(make) for make in (appended, bare, private)}
KINDS |= {
    "restored": restored,
    "sealed": lambda job, rows: job.store("table", rows),
    "chunks": lambda job, rows: writable(job, iter(np.array_split(rows, 3))),
}

BY_HANDLE = [
    lambda job, table, ids: table[ids],
    lambda job, table, ids: table[:][ids],
    lambda job, table, ids: table[ids, ...],
    lambda job, table, ids: np.array([table[each] for each in ids]),
    lambda job, table, ids: np.asarray(table)[ids],
    lambda job, table, ids: np.take(table, ids, axis=0),
    lambda job, table, ids: table.take(ids, np.empty((len(ids), *table.shape[1:]), table.dtype)),
    lambda job, table, ids: table.take_async(ids).result(),
    lambda job, table, ids: table.ranges(ids, ids + 1)[0],
    lambda job, table, ids: table.hint(ids) or table[ids],
    lambda job, table, ids: job.gather([(table, ids)])[0],
    lambda job, table, ids: pickle.loads(pickle.dumps(table))[ids],
    lambda job, table, ids: copy.deepcopy(table)[ids],
]


@pytest.mark.parametrize("row_type", ROW_TYPES)
@pytest.mark.parametrize("kind", KINDS)
def test_all_agree(job, tmp_path, kind, row_type):
    def from_file(content):
        if is_bare:
            return np.frombuffer(content, row_type)
        return np.load(io.BytesIO(content))

    def check(found, wanted):
        assert (found.dtype, found.shape) == (wanted.dtype, wanted.shape)
        assert_array_equal(*(np.frombuffer(each.tobytes(), "u1") for each in (found, wanted)))

    dice, is_bare = random.Random(kind + row_type), kind.startswith("bare")
    row_bytes = np.dtype(row_type).itemsize
    count = dice.randrange(100_000, 400_000) // row_bytes
    rows = np.frombuffer(dice.randbytes(count * row_bytes), row_type)
    table = KINDS[kind](job, rows)
    for read in dice.sample(BY_HANDLE, len(BY_HANDLE)):
        ids = np.array([count - 1, 0, *dice.choices(range(count), k=30)])
        check(read(job, table, ids), rows[ids])
    check(from_file(fairfetch.File(table.region).read()), rows)
    if table.region.kind == "private":
        return
    cut = (rows.dtype, rows.shape[1:]) if is_bare else ()
    with fairfetch.Job(node=1) as other:
        check(other.table("table", *cut)[:], rows)
    output(FAIRFETCH, "get", "table", tmp_path / "got")
    check(from_file((tmp_path / "got").read_bytes()), rows)
    if table.region.kind == "sealed":
        check(fairfetch.map_sealed("table", *cut).array, rows)


@pytest.mark.parametrize("prefetch", ["off", "auto"])
def test_a_padded_mapping_may_exceed_its_local_memory(job, prefetch):
    rows = np.arange(3_000_000, dtype="f4").reshape(-1, 100)
    job.snapshot({"saved": writable(job, rows)})
    mapped = fairfetch.map_sealed("saved", local_bytes=4 << 20, prefetch=prefetch).array
    for ids in slice(None), slice(None, None, -1), np.random.default_rng(1).integers(0, 30_000, 99):
        assert np.array_equal(mapped[ids], rows[ids])


def test_rows_that_were_cut_otherwise_follow_appends(job):
    table = writable(job, np.zeros((2, 6)))
    pairs = job.table("table", float, 2)
    table.append(np.ones((1, 6)))
    assert pairs[:].shape == job.snapshot({"saved": pairs})[0].shape == (9, 2)


def test_no_append_makes_a_table_refuse_writes(job):
    rows = np.ones((20, 100), "f4")
    (table,) = job.snapshot({"table": job.store("packed", rows[:5])}, writable=True)
    with pytest.raises(ValueError, match="span blocks"):
        table.append(rows)
    table[0] = 2
    assert len(table) == 5


def test_a_graphs_header_is_not_given_as_rows(job):
    fairfetch.Graph.from_edges(job, "edges", [([0, 1, 2, 3], [1, 2, 3, 0])], progress=False)
    with pytest.raises(ValueError, match="holds a graph"):
        job.table("edges", np.int32, 2)
