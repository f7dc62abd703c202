"""A table needs nothing of its spare room back after a loss."""

import numpy as np
import pytest
from harness import FAIRFETCH, local_cluster, output
from numpy.testing import assert_array_equal
from test_disks_after_losses import crash_servers

import fairfetch

pytestmark = pytest.mark.timed
ROWS = np.arange(1, 30_001, dtype="f4").reshape(-1, 10)


@pytest.fixture
def job():
    with local_cluster(), fairfetch.Job(timeout_ms=60_000) as attached:
        yield attached


def grown(job, name):
    table = job.store(name, ROWS[:-1], writable=True)
    table.append(ROWS[-1:])
    return table


def lose_all_but(*kept):
    """Takes regions, each with how many of its first bytes are to outlive the loss."""
    counts = [1 - (4096 - size) // region.block_bytes for region, size in kept]
    saved = [region.read(range(count)) for (region, _), count in zip(kept, counts)]
    crash_servers()
    output(FAIRFETCH, "cluster", "up")
    for (region, _), blocks in zip(kept, saved):
        region.write(range(len(blocks)), blocks)


def rows_of(table):
    return table.region, table._offset + table.nbytes


def test_it_takes_appends_snapshots_and_new_rows(job):
    log, saved, blank, short = (grown(job, name) for name in "abcd")
    lose_all_but(rows_of(log), rows_of(saved), (blank.region, 4096), (short.region, 8192))
    assert log.append(ROWS) == range(3000, 6000)
    assert_array_equal(log[:], np.tile(ROWS, (2, 1)))
    blank[:] = ROWS
    for copy in job.snapshot({"e": saved, "f": blank}):
        assert_array_equal(copy[:], ROWS)
    for call in lambda: job.snapshot({"g": short}), lambda: short.append(ROWS), lambda: short[-1]:
        with pytest.raises(fairfetch.Error) as raised:
            call()
        assert raised.value.status == fairfetch.Status.DATA_LOST


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it copies all of the region")
def test_get_needs_no_lost_spare_room(job, tmp_path):
    lose_all_but(rows_of(grown(job, "log")))
    output(FAIRFETCH, "get", "log", tmp_path / "log.npy")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it copies all of the region")
def test_a_checkpoint_needs_no_lost_spare_room(job):
    lose_all_but(rows_of(grown(job, "log")))
    output(FAIRFETCH, "checkpoint", "run", "log")
