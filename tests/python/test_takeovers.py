"""An agent that can't tell whether its predecessor has ended."""

import json
import os
import select
import signal
from pathlib import Path

from harness import FAIRFETCH, output, pause

import fairfetch


def test_up_brings_it_back_with_servers_that_were_killed_too():
    processes = json.loads(output(FAIRFETCH, "status", "--json"))["processes"]
    ends = [os.pidfd_open(each["pid"]) for each in processes]
    for each in processes:
        pause(each["pid"])
    for end in ends:
        signal.pidfd_send_signal(end, signal.SIGKILL)
        select.select([end], [], [])
        os.close(end)
    Path(os.environ["FAIRFETCH_DIR"], "run", "agent-0.life").unlink()
    output(FAIRFETCH, "cluster", "up")
    with fairfetch.Job(timeout_ms=60_000) as job:
        assert not job.create("new", 8).gather([0], 8).any()
