"""A row is written whole or refused, and a padded table is still a plain .npy file."""

import copy
import io
import pickle
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import FAIRFETCH, attempt, output
from numpy.testing import assert_array_equal

import fairfetch
from fairfetch._core.layout import Layout

RANDOM = np.random.default_rng(1)


@pytest.fixture
def job():
    with fairfetch.Job(local_bytes=1 << 20) as attached:
        yield attached


@pytest.fixture(params=["store", "put"])
def store(request, tmp_path):
    def make(job, rows):
        if request.param == "store":
            return job.store("rows", rows, replace=True, writable=True)
        np.save(tmp_path / "given.npy", rows)
        output(FAIRFETCH, "put", "rows", tmp_path / "given.npy")
        assert fairfetch.File(job.open("rows")).read() == (tmp_path / "given.npy").read_bytes()
        return job.table("rows")

    return make


@pytest.mark.parametrize("row_bytes", [3, 96, 256, 400, 1200, 2049, 4095, 4096])
def test_each_row_lies_in_one_block(job, store, row_bytes):
    table = store(job, np.zeros((3000, row_bytes), np.uint8))
    before = table.region.read(range(table.region.blocks))
    for row in range(0, 3000, 7)[:200]:
        table[row] = 1
    changed = (table.region.read(range(table.region.blocks)) != before).sum(1)
    assert changed.sum() == 200 * row_bytes and not (changed % row_bytes).any()


def test_two_writers_never_mix_a_row(job, store):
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
def test_the_padding_is_never_seen(job, store, tmp_path, width):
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

    across = job.table("rows", np.int32, 2 * width if len(rows) % 2 == 0 else 1, torn_rows=True)
    across.hint([40, 41])
    across.add(slice(None), 1)
    assert_array_equal(across[np.arange(100)], (rows + 1).reshape(len(across), -1)[:100])

    file = tmp_path / "rows.npy"
    output(FAIRFETCH, "get", "rows", file)
    assert_array_equal(np.load(file), rows + 1)
    table[:] = 0
    output(FAIRFETCH, "put", "rows", file)
    assert_array_equal(job.table("rows")[:], rows + 1)


def test_ranges_of_any_length_cross_the_padding(job, store):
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


def test_a_header_of_several_blocks(job, store, request):
    rows = np.ones(50, [(f"field number {number}", "u1") for number in range(700)])
    table = store(job, rows)
    region = table.region
    assert region.block_bytes == 3500 and (table._offset - region.first_block_bytes) % 700 == 0
    if request.node.callspec.params["store"] == "store":  # Only `put` must keep NumPy's header.
        assert (table._offset - 4096) % 3500 == 0
    assert_array_equal(job.table("rows")[[0, 49]], rows[:2])


def test_put_pads_anew_for_other_rows_of_the_same_total(job, tmp_path):
    for shape in (30, 512), (10, 1536):
        np.save(tmp_path / "rows.npy", np.zeros(shape, np.uint8))
        output(FAIRFETCH, "put", "reshaped", tmp_path / "rows.npy")
    region = job.open("reshaped")
    assert (region.first_block_bytes, region.block_bytes) == (128 + 2 * 1536, 2 * 1536)


@pytest.mark.parametrize("change", [lambda file: file[:-1], lambda file: file[:11], bytes.upper])
def test_put_pads_no_file_that_only_begins_like_a_table(job, tmp_path, change):
    file = tmp_path / "rows.npy"
    np.save(file, np.zeros((10, 3000), np.uint8))
    file.write_bytes(change(file.read_bytes()))
    output(FAIRFETCH, "put", "other", file)
    region = job.open("other")
    assert region.read(range(region.blocks)).tobytes().startswith(file.read_bytes())
    assert region.block_bytes == region.first_block_bytes == 4096


@pytest.mark.parametrize("row_bytes", [3000, 5000, 8192])
@pytest.mark.parametrize("kind", ["shared", "private"])
def test_rows_that_span_blocks_are_written_only_on_request(job, row_bytes, kind):
    region = job.create("bare", 10 * row_bytes, kind, replace=True)
    table = fairfetch.Table(region, np.uint8, row_bytes)
    row = np.ones((1, row_bytes), np.uint8)
    for each in table, copy.deepcopy(table), pickle.loads(pickle.dumps(table)):
        for write in each.__setitem__, each.add:
            for ids, rows in (1, 1), (np.array([1]), row), (slice(None), 1):
                with pytest.raises(ValueError, match="span blocks.*torn_rows=True"):
                    write(ids, rows)
        assert not each[:].any()

    torn = fairfetch.Table(region, np.uint8, row_bytes, torn_rows=True)
    for each in torn, copy.deepcopy(torn), pickle.loads(pickle.dumps(torn)):
        each[1] = 1
        each.add([1], row)
        assert (each[1] == 2).all()


def test_a_stored_table_of_long_rows_opens_and_reads(job):
    rows = RANDOM.random((20, 1000))
    with pytest.raises(ValueError, match="at most 4096 bytes"):
        job.store("long", rows, replace=True, writable=True)[0] = 0
    assert_array_equal(job.table("long")[:], rows)
    job.table("long", torn_rows=True)[0] = 0
    job.store("long", rows, replace=True, writable=True, torn_rows=True)[1] = 0


def test_a_table_that_is_to_be_sealed_takes_any_rows(job):
    region = job.create("loaded", 15000, "sealed", replace=True, row_bytes=3000)
    fairfetch.Table(region, np.uint8, 3000)[:] = 3
    region.seal()
    assert (job.table("loaded", np.uint8, 3000)[:] == 3).all()


@pytest.mark.parametrize("maker", ["create", "put"])
def test_bare_rows_of_a_stated_size_are_written_whole(job, tmp_path, maker):
    if maker == "create":
        job.create(maker, 30000, row_bytes=3000)
    else:
        (tmp_path / "bare").write_bytes(bytes(30000))
        output(FAIRFETCH, "put", maker, tmp_path / "bare", "--row-bytes", 3000)
    table = job.table(maker, np.uint8, 3000)
    table[1] = 1
    assert table.region.read(range(table.region.blocks)).any(1).sum() == 1


@pytest.mark.parametrize("row_bytes", [-1, 0, 7, 5000])
def test_a_wrong_row_size_is_refused(job, tmp_path, row_bytes):
    with pytest.raises(ValueError, match=str(row_bytes)):
        job.create("refused", 30000, row_bytes=row_bytes)
    (tmp_path / "bare").write_bytes(bytes(30000))
    np.save(tmp_path / "table.npy", np.zeros((4, 3), np.uint8))  # 140 bytes.
    for file in "bare", "table.npy":
        result = attempt(FAIRFETCH, "put", "refused", tmp_path / file, f"--row-bytes={row_bytes}")
        assert result.returncode != 0 and str(row_bytes) in result.stderr
    assert "refused" not in [region.name for region in job.regions()]


def test_spanning_is_judged_as_a_look_at_every_row_would():
    for first, block, offset, rows, width in RANDOM.integers(1, 12, (20000, 5)).tolist():
        starts = offset - 1 + np.arange(rows) * width
        blocks = [np.maximum((at - first) // block, -1) for at in (starts, starts + width - 1)]
        layout = Layout(np.dtype(np.uint8), (rows, width), offset - 1)
        assert layout.spans_blocks(first, block) == (blocks[0] != blocks[1]).any()
