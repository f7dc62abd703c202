"""Runs the built programs against a cluster of the test's own."""

import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any, Iterator, Optional

SOURCE = Path(__file__).resolve().parents[2]
BIN = Path(os.environ.get("FAIRFETCH_PREFIX", SOURCE / "build" / "release")) / "bin"
FAIRFETCH = BIN / "fairfetch"

# Leases last 25 s, and a server may be silent for 15 s. tests/test_cluster.h has the same.
PATIENT_SLOWDOWN = 50
# Whether the running test, and any test of this run, has the mark `timed`. conftest.py sets them.
is_test_timed = is_run_timed = True


def expect_timed() -> None:
    """On a patient cluster, the failover that a fault test is about might never happen."""
    assert is_test_timed, "a test that makes a fault or sets timers needs @pytest.mark.timed"


def attempt(*command: object, **options: Any) -> "subprocess.CompletedProcess[str]":
    if command[1:3] in (("cluster", "stop"), ("cluster", "down")):
        expect_timed()
    return run_to_end(*command, **options)


def run_to_end(*command: object, **options: Any) -> "subprocess.CompletedProcess[str]":
    words = [str(word) for word in command]
    return subprocess.run(words, capture_output=True, text=True, timeout=200, **options)


def output(*command: object, **options: Any) -> str:
    result = attempt(*command, **options)
    assert result.returncode == 0, result.stderr
    return result.stdout


@contextlib.contextmanager
def local_cluster(
    *options: object, slowdown: Optional[int] = None, servers: int = 2
) -> Iterator[None]:
    """Points $FAIRFETCH_DIR at a new cluster. It is patient unless the run has a timed test,
    since tests share clusters."""
    if slowdown is None:
        slowdown = 4 if is_run_timed else PATIENT_SLOWDOWN
    else:
        expect_timed()
    before = os.environ.copy()
    with tempfile.TemporaryDirectory() as directory:
        os.environ["FAIRFETCH_DIR"] = directory
        try:
            sizes = ["--servers", servers, "--nodes", 2, "--slowdown", slowdown]
            output(FAIRFETCH, "cluster", "up", *sizes, *options)
            yield
        finally:
            run_to_end(FAIRFETCH, "cluster", "down")
            run_to_end(FAIRFETCH, "cluster", "down", "--erase")  # Not all is in the folder.
            os.environ.clear()
            os.environ.update(before)


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (is_true := condition()) and time.monotonic() < deadline:
        time.sleep(0.01)
    return is_true


def wait_for(condition):
    assert comes_true(condition, 60)


def misses_in(job, read):
    before = job.stats().demand_reads
    read()
    return job.stats().demand_reads - before


def first(role: str) -> int:
    """The pid of the one with id 0."""
    processes = json.loads(output(FAIRFETCH, "status", "--json"))["processes"]
    (process,) = [each for each in processes if (each["role"], each["id"]) == (role, 0)]
    return process["pid"]


def pause(pid: int) -> None:
    """Returns once all of its threads have stopped."""
    expect_timed()
    os.kill(pid, signal.SIGSTOP)

    def has_stopped(task):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            return "State:\tT" in (task / "status").read_text()

    wait_for(lambda: all(map(has_stopped, Path(f"/proc/{pid}/task").iterdir())))


def tcp_sockets(pid: int) -> list[list[str]]:
    """The process's rows of /proc/net/tcp."""
    own = set()
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            own.add(os.readlink(descriptor))
    sockets = map(str.split, Path(f"/proc/{pid}/net/tcp").read_text().splitlines()[1:])
    return [each for each in sockets if f"socket:[{each[9]}]" in own]


def has_a_block_waiting(pid: int) -> bool:
    """Whether one of a paused process's TCP sockets holds a block that it has yet to read."""
    return any(int(each[4][-8:], 16) >= 4096 for each in tcp_sockets(pid))


def is_first_agent_stopping() -> bool:
    """It closes its admin port before it waits for its jobs' writes."""
    config = Path(os.environ["FAIRFETCH_DIR"], "cluster.toml").read_text()
    port = re.search(r'\[\[node]]\s*admin = ".*:(\d+)"', config)[1]
    with socket.socket() as caller:
        return caller.connect_ex(("127.0.0.1", int(port))) != 0


def kill_all(role: str) -> None:
    """Kills this cluster's processes of one role."""
    expect_timed()
    for process in json.loads(output(FAIRFETCH, "status", "--json"))["processes"]:
        if process["role"] == role:
            os.kill(process["pid"], signal.SIGKILL)


def python_blocks(page: str) -> list[str]:
    """The code in a page of docs/guide."""
    return re.findall(r"(?s)```python\n(.*?)```", (SOURCE / "docs/guide" / page).read_text())
