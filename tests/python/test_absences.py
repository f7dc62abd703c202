"""Servers that go away for a while, as their operator sees it."""

import json
import os
import re
import tomllib
import urllib.request
from pathlib import Path

import fairfetch
import numpy as np
import pytest
from harness import FAIRFETCH, local_cluster, output, wait_for

pytestmark = pytest.mark.timed
SERVERS = 4
BLOCKS = 4096


def status():
    return json.loads(output(FAIRFETCH, "status", "--json"))


def config():
    return Path(os.environ["FAIRFETCH_DIR"], "cluster.toml")


def blocks_filled_on(server):
    admin = tomllib.loads(config().read_text())["server"][server]["admin"]
    with urllib.request.urlopen(f"http://{admin}/metrics") as reply:
        return int(re.search(r"(?m)^\w*fills_received_total\S* (\d+)", reply.read().decode())[1])


def test_restarting_each_server_in_turn_copies_only_what_was_written_meanwhile():
    with local_cluster(servers=SERVERS):
        output(FAIRFETCH, "cluster", "down")
        patient = re.sub(r"absence_ms = \d+", "absence_ms = 600000", config().read_text())
        config().write_text(patient)
        output(FAIRFETCH, "cluster", "up")
        with fairfetch.Job(timeout_ms=60_000) as job:
            expected = np.ones((BLOCKS, 1024), np.float32)
            table = job.store("rows", expected, writable=True)
            for server in range(SERVERS):
                wait_for(lambda: status()["balanced"])
                others = set(range(SERVERS)) - {server}
                before = sum(map(blocks_filled_on, others))
                output(FAIRFETCH, "cluster", "stop", "server", server)
                wait_for(lambda: status()["servers"][server]["rebuilds_put_off"] > 0)
                assert f"shards await server {server}" in output(FAIRFETCH, "status")
                rows = np.arange(server, BLOCKS, 128)
                table[rows] = expected[rows] = expected[rows] + 1
                output(FAIRFETCH, "cluster", "start", "server", server)
                wait_for(lambda: status()["balanced"])
                filled = sum(map(blocks_filled_on, range(SERVERS))) - before
                assert 0 < filled < BLOCKS / 20
            assert np.array_equal(table[:], expected)
