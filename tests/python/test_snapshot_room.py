"""Snapshots lie in their source's group, which must borrow room for them."""

import numpy as np
import pytest
from harness import local_cluster

import fairfetch

pytestmark = pytest.mark.timed


def test_snapshots_that_were_admitted_wait_for_shards_to_move():
    cluster = local_cluster("--capacity", "48M", servers=14, slowdown=8)
    with cluster, fairfetch.Job(timeout_ms=60_000) as job:
        table = job.store("table", np.ones((16 * 1024, 256), "f4"), writable=True)
        for number in range(12):
            job.snapshot({f"epoch-{number}": table}, writable=True)
        assert job.table("epoch-11")[[0, 16 * 1024 - 1]].all()
