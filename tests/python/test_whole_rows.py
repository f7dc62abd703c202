"""No row of a writable table spans blocks, and the table is still a plain .npy file."""

import copy
import io
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import FAIRFETCH, output
from numpy.testing import assert_array_equal

import fairfetch

RANDOM = np.random.default_rng(1)


@pytest.fixture
def job():
    with fairfetch.Job(local_bytes=1 << 20) as attached:
        yield attached


def store(job, rows):
    return job.store("rows", rows, replace=True, writable=True)


@pytest.mark.parametrize("row_bytes", [3, 96, 400, 1200, 2049, 4095, 4096])
def test_each_row_lies_in_one_block(job, row_bytes):
    table = store(job, np.zeros((3000, row_bytes), np.uint8))
    before = table.region.read(range(table.region.blocks))
    for row in range(0, 3000, 7)[:200]:
        table[row] = 1
    changed = (table.region.read(range(table.region.blocks)) != before).sum(1)
    assert changed.sum() == 200 * row_bytes and not (changed % row_bytes).any()


def test_two_writers_never_mix_a_row(job):
    def write(node):
        with fairfetch.Job(node=node) as own:
            table = own.table("rows")
            for _ in range(200):
                table[:] = node + 1
                rows = table[np.arange(50)]
                assert (rows == rows[:, :1]).all()

    store(job, np.zeros((50, 750), np.float32))
    with ThreadPoolExecutor() as threads:
        list(threads.map(write, [0, 1]))


@pytest.mark.parametrize("width", [3, 25, 700])
def test_the_padding_is_never_seen(job, tmp_path, width):
    rows = RANDOM.integers(1 << 30, size=(900_000 // width, width), dtype=np.int32)
    table = store(job, rows)
    for count in 1, 40, 3000:
        ids = RANDOM.permutation(len(rows))[:count]
        table.hint(ids)
        table[ids[::2]] = rows[ids[::2]] = -count
        table.add(ids, 5)
        rows[ids] += 5
        assert_array_equal(table[ids], rows[ids])
    assert_array_equal(copy.deepcopy(table)[:], rows)
    assert_array_equal(np.load(io.BytesIO(fairfetch.File(job.open("rows")).read())), rows)

    across = job.table("rows", np.int32, 2 * width if len(rows) % 2 == 0 else 1)
    across.hint([40, 41])
    across.add(slice(None), 1)
    assert_array_equal(across[np.arange(100)], (rows + 1).reshape(len(across), -1)[:100])

    file = tmp_path / "rows.npy"
    output(FAIRFETCH, "get", "rows", file)
    assert_array_equal(np.load(file), rows + 1)
    table[:] = 0
    output(FAIRFETCH, "put", "rows", file)
    assert_array_equal(table[:], rows + 1)


def test_ranges_of_any_length_cross_the_padding(job):
    region = store(job, np.zeros((200, 1001), np.uint8)).region
    model = region.gather(0, region.size_bytes)
    for length in 1, 700, 4004, 9000:
        offsets = RANDOM.integers(region.size_bytes - length, size=30)
        data = RANDOM.integers(256, size=(30, length), dtype=np.uint8)
        region.scatter(offsets, data)
        for offset, part in zip(offsets, data):
            model[offset:offset + length] = part
        assert_array_equal(region.gather(offsets, length), [model[o:o + length] for o in offsets])
        assert_array_equal(region.gather(0, region.size_bytes), model)


def test_a_header_of_several_blocks(job):
    rows = np.ones(50, [(f"field number {number}", "u1") for number in range(700)])
    table = store(job, rows)
    assert table.region.block_bytes == 3500 and (table._offset - 4096) % 3500 == 0
    assert_array_equal(job.table("rows")[[0, 49]], rows[:2])


@pytest.mark.xfail(strict=True, reason="put knows nothing of rows, so it pads no block")
def test_a_table_from_put_has_whole_rows(job, tmp_path):
    np.save(tmp_path / "rows.npy", np.zeros((10, 3000), np.uint8))
    output(FAIRFETCH, "put", "saved", tmp_path / "rows.npy")
    table = job.table("saved")
    table[1] = 1
    assert set((table.region.read(range(table.region.blocks)) == 1).sum(1)) >= {3000}
