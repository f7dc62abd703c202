"""A cluster of two groups, across racks."""

import json
import os
import signal

import fairfetch
import numpy as np
import pytest
from harness import FAIRFETCH, local_cluster, output

pytestmark = pytest.mark.timed


@pytest.fixture(scope="module", autouse=True)
def cluster():
    with local_cluster("--racks", 4, servers=16):
        yield


def test_regions_keep_to_a_group_and_outlast_a_rack():
    rows = np.arange(2_000_000).reshape(-1, 16)
    with fairfetch.Job(local_bytes=1 << 20, timeout_ms=60_000) as job:
        tables = [job.store(name, rows, writable=True) for name in ("a", "b")]
        tables.append(job.store("wide", rows, writable=True, min_servers=16))
        listed = json.loads(output(FAIRFETCH, "region", "list", "--json"))
        servers = {each["name"]: set(each["servers"]) for each in listed}
        assert len(servers["a"] | servers["b"]) == 8 and len(servers["wide"]) == 16

        for process in json.loads(output(FAIRFETCH, "status", "--json"))["processes"]:
            if process["role"] == "server" and process["id"] % 4 == 1:
                os.kill(process["pid"], signal.SIGKILL)
        ids = np.arange(0, len(rows), 100)
        job.add([(table, ids, 1) for table in tables])
        rows[ids] += 1
        for table in tables:
            assert np.array_equal(table[:], rows)
