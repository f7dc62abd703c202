#!/usr/bin/python3
"""Runs a command, and keeps stopping one of its processes at random, as a busy machine would.

usage: tests/stall.py SECONDS COMMAND...

Each stop lasts that long, and the next comes within as long again. Every test that is not timed
must pass under `tests/stall.py 1`.
"""

import contextlib
import ctypes
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36


def descendants(pid: int) -> list[int]:
    children = []
    with contextlib.suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            children += map(int, (task / "children").read_text().split())
    return children + [each for child in children for each in descendants(child)]


def stall(pid: int, seconds: float) -> None:
    with contextlib.suppress(ProcessLookupError), open(os.pidfd_open(pid), "rb") as process:
        signal.pidfd_send_signal(process.fileno(), signal.SIGSTOP)
        try:
            time.sleep(seconds)
        finally:
            signal.pidfd_send_signal(process.fileno(), signal.SIGCONT)


def main() -> int:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    seconds = float(sys.argv[1])
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)  # A cluster's daemons leave their parent.
    command = subprocess.Popen(sys.argv[2:])
    while True:
        time.sleep(random.uniform(0, seconds))
        while (ended := os.waitpid(-1, os.WNOHANG))[0] != 0:
            if ended[0] == command.pid:
                return os.waitstatus_to_exitcode(ended[1])
        stall(random.choice(descendants(os.getpid())), seconds)


if __name__ == "__main__":
    sys.exit(main())
