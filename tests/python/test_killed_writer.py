"""A program that is killed during a write undoes no write of its successor."""

import os
import signal
import subprocess
import sys
from pathlib import Path

from harness import first, wait_for

import fairfetch
import pytest

pytestmark = pytest.mark.timed
# The alarm ends it while it waits for its agent.
WRITER = """
import signal, fairfetch
region = fairfetch.Job(node=0).open("data")
region.write([1], bytes(4096))
print(flush=True)
input()
signal.setitimer(signal.ITIMER_REAL, 0.02)
region.write([0], b"\\1" * 4096)
signal.pause()
"""


def is_stopped(pid):
    tasks = Path(f"/proc/{pid}/task").glob("*/stat")
    try:
        return all(task.read_text().rpartition(") ")[2][0] == "T" for task in tasks)
    except OSError:  # A thread has just ended.
        return False


def test_an_agent_that_wakes_late_sends_no_write_of_a_dead_program():
    agent = first("agent")
    with fairfetch.Job(node=1) as successor, fairfetch.Job(node=0) as neighbour:
        region = successor.create("data", 2 * 4096)
        beside = neighbour.open("data")
        for _ in range(10):
            pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
            with subprocess.Popen([sys.executable, "-c", WRITER], **pipes) as writer:
                writer.stdout.readline()
                os.kill(agent, signal.SIGSTOP)
                try:
                    wait_for(lambda: is_stopped(agent))
                    writer.communicate(b"\n")
                    region.write([0], b"\2" * 4096)
                finally:
                    os.kill(agent, signal.SIGCONT)
            beside.write([1], bytes(4096))
            assert region.read([0])[0][0] == 2
