"""An agent that can't tell whether its predecessor has ended."""

import json
import os
import select
import shutil
import signal
from pathlib import Path

from harness import FAIRFETCH, local_cluster, output, pause

import fairfetch
import pytest

pytestmark = pytest.mark.timed


def kill_everything():
    processes = json.loads(output(FAIRFETCH, "status", "--json"))["processes"]
    ends = [os.pidfd_open(each["pid"]) for each in processes]
    for each in processes:
        pause(each["pid"])
    for end in ends:
        signal.pidfd_send_signal(end, signal.SIGKILL)
        select.select([end], [], [])
        os.close(end)


def test_up_brings_it_back_with_servers_that_were_killed_too():
    kill_everything()
    Path(os.environ["FAIRFETCH_DIR"], "run", "agent-0.life").unlink()
    output(FAIRFETCH, "cluster", "up")
    with fairfetch.Job(timeout_ms=60_000) as job:
        assert not job.create("new", 8).gather([0], 8).any()


def test_up_waits_for_no_crashed_node_that_it_leaves_out(tmp_path):
    with local_cluster():
        output(FAIRFETCH, "put", "kept", "-", "--seal", input="data")
        output(FAIRFETCH, "sync")
        kill_everything()
        folder = os.environ["FAIRFETCH_DIR"]
        output("cp", "-a", folder, tmp_path / "copy")
        shutil.rmtree(folder)
        output("cp", "-a", tmp_path / "copy", folder)
        output(FAIRFETCH, "cluster", "up", "--nodes", 1)
        assert output(FAIRFETCH, "get", "kept", "-") == "data"
        assert Path(folder, "cluster.toml").read_text().count("[[node]]") == 1
        assert not Path(folder, "agent-1.sock").exists()
