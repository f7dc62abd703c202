"""Trials that damage data or cut the power."""

import os
import signal
import subprocess
import time

from parts import trials
from parts.trials import COMMAND, content, fairfetch, np, send, state, until


def is_running(pid):
    try:
        with open(f"/proc/{pid}/stat") as file:
            return (
                file.read().rpartition(") ")[2][0] != "Z"
                or len(os.listdir(f"/proc/{pid}/task")) > 1
            )
    except OSError:
        return False


def kill_all(pids):
    for number in signal.SIGSTOP, signal.SIGKILL:
        for pid in pids:
            send(pid, number)
    until(lambda: not any(map(is_running, pids)), 10, 0.01)


def pids_of(*roles, ids=None):
    return [
        each["pid"]
        for each in state()["processes"]
        if each["role"] in roles and (ids is None or each["id"] in ids)
    ]


def kill(*servers):
    kill_all(pids_of("server", ids=servers))


def start(role, *numbers):
    """As a unit would: it doesn't wait."""
    for number in numbers:
        with open(f"c/logs/{role}-{number}.log", "a") as log:
            trials.spawn(
                [COMMAND, role, "--config", os.path.abspath("c/cluster.toml"), f"--id={number}"],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )


def probe(name, step=32, timeout_ms=2000, limit=15, **options):
    """Reads one block in each `step` of a region from `load`, for `limit` seconds at most. Counts
    the outcomes.
    """
    counts = {}
    deadline = time.monotonic() + limit
    with fairfetch.Job(timeout_ms=timeout_ms, **options) as job:
        region = job.open(name)
        for block in np.random.default_rng(1).permutation(np.arange(0, region.blocks, step)):
            blocks = np.array([block])
            try:
                result = (
                    "OK" if np.array_equal(region.read(blocks), content(blocks)) else "wrong bytes"
                )
            except fairfetch.Error as error:
                result = error.status.name
            counts[result] = counts.get(result, 0) + 1
            if time.monotonic() > deadline:
                break
    return counts
