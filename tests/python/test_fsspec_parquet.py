"""Parquet files are read ahead by their footers, and no footer changes what a read gives."""

import io

import duckdb
import fairfetch
import numpy as np
import pyarrow.parquet
import pytest
from harness import wait_for

BLOCK = fairfetch.BLOCK_SIZE
RNG = np.random.default_rng(1)
TABLE = pyarrow.table({
    "wide": RNG.integers(1 << 62, size=40_960),
    "few": RNG.integers(1000, size=40_960),
    "nested": [{"x": int(x)} for x in RNG.integers(1 << 30, size=40_960)],
})


def write_with_pyarrow(path):
    pyarrow.parquet.write_table(TABLE, path, 10_240, write_page_index=True)


def write_with_duckdb(path):
    duckdb.from_arrow(TABLE).write_parquet(str(path), row_group_size=10_240)


@pytest.fixture(params=[write_with_pyarrow, write_with_duckdb])
def content(request, tmp_path):
    request.param(tmp_path / "file")
    return (tmp_path / "file").read_bytes()


@pytest.fixture
def opened(tmp_path):
    """Stores bytes, and opens them in a job that has none of them."""
    def put(content, name="file", **options):
        name = f"{tmp_path.name}/{len(jobs)}/{name}"
        with fairfetch.Job() as writer, writer.create(name, len(content), "sealed") as region:
            padded = np.frombuffer(content + bytes(-len(content) % BLOCK), np.uint8)
            region.write(np.arange(region.blocks), padded)
            region.seal()
        jobs.append(fairfetch.Job(local_bytes=64 << 20, **options))
        return jobs[-1], fairfetch.File(jobs[-1].open(name))

    jobs = []
    yield put
    for job in jobs:
        job.close()


def first_chunk_of_group(content, group):
    chunk = pyarrow.parquet.read_metadata(io.BytesIO(content)).row_group(group).column(0)
    begin = chunk.dictionary_page_offset or chunk.data_page_offset
    return begin, begin + chunk.total_compressed_size


def blocks_after_header(begin, end):
    return -(-end // BLOCK) - -(-(begin + 256) // BLOCK)


def test_a_pages_header_brings_the_rest_of_its_chunk_and_no_more(content, opened):
    job, file = opened(content)
    pyarrow.parquet.read_metadata(file)
    begin, end = first_chunk_of_group(content, 1)
    file.read_at(begin, 256)
    wait_for(lambda: job.stats().prefetched_blocks >= blocks_after_header(begin, end))
    for at in range(begin, end, 5000):
        assert file.read_at(at, min(5000, end - at)) == content[at:min(at + 5000, end)]
    assert job.stats().prefetched_blocks == blocks_after_header(begin, end)


def test_the_name_is_enough_for_an_engine_that_has_kept_the_footer(content, opened):
    job, file = opened(content, "file.parquet")
    begin, end = first_chunk_of_group(content, 1)
    least = blocks_after_header(begin, end)
    wait_for(lambda: file.read_at(begin, 256) and job.stats().prefetched_blocks >= least)


def test_nothing_is_read_ahead_with_prefetching_off(content, opened):
    job, file = opened(content, "file.parquet", prefetch="off")
    assert pyarrow.parquet.ParquetFile(file).read() == TABLE
    file.read_at(first_chunk_of_group(content, 1)[0], 256)
    assert job.stats().prefetched_blocks == 0


@pytest.mark.parametrize("seed", range(3))
def test_a_damaged_file_reads_as_any_other(content, opened, seed):
    rng = np.random.default_rng(seed)
    footer_bytes = int.from_bytes(content[-8:-4], "little")
    damaged = np.frombuffer(content, np.uint8).copy()
    damaged[-9 - rng.integers(footer_bytes, size=seed + 1)] = rng.integers(256, size=seed + 1)
    length = int(rng.choice([0, 1, len(content) - 8, len(content) - 7, (1 << 32) - 1]))
    lying = content[:-8] + length.to_bytes(4, "little") + b"PAR1"
    cut = content[len(content) // 2:]
    for each in content, damaged.tobytes(), lying, cut, content[-8 - seed:]:
        _, file = opened(each, "file.parquet")
        ranges = [(max(len(each) - 70_000, 0), 70_000)]
        ranges += zip(rng.integers(len(each), size=100), 1 << rng.integers(19, size=100))
        for start, size in ranges:
            assert file.read_at(start, size) == each[start:start + size]
