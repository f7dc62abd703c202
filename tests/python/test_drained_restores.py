"""A server that has handed over all that it had is waited for no more."""

import functools
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
from harness import FAIRFETCH, local_cluster, output

import fairfetch

pytestmark = pytest.mark.timed


def test_a_damaged_table_is_restored_beside_a_drained_server_that_is_stopped():
    with local_cluster(servers=3):
        output(FAIRFETCH, "drain", 2)
        output(FAIRFETCH, "cluster", "stop", "server", 2)
        with fairfetch.Job() as job:
            table = job.store("table", np.full((3000, 32), 2, "f4"), writable=True)
            output(FAIRFETCH, "checkpoint", "run", "table")
            table[:] = 3
        for daemon in ("controller", 0), ("server", 0), ("server", 1):
            output(FAIRFETCH, "cluster", "stop", *daemon)
        for server in 0, 1:
            save = Path(os.environ["FAIRFETCH_DIR"], f"server-{server}.data")
            assert b"'descr'" in (content := save.read_bytes())
            save.write_bytes(content.replace(b"'descr'", b"'descs'"))
        with ThreadPoolExecutor(3) as pool:  # None is ready without the others.
            start = functools.partial(output, FAIRFETCH, "cluster", "start")
            list(pool.map(start, ["server", "server", "controller"], [0, 1, 0]))
        output(FAIRFETCH, "restore", "run")
        with fairfetch.Job() as job:
            assert (job.table("table")[:] == 2).all()
