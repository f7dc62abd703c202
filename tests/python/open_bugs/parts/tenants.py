"""Trials with several tenants."""

import os
import subprocess
import sys
import textwrap

from parts.trials import fairfetch, give_up, must, spawn


def add_tenant(name, quota):
    """Gives its credential."""
    return must("tenant", "add", name, "--quota", quota)


def start_program(source, credential, *arguments):
    """Starts a tenant's Python program, whose output can be read."""
    return spawn(
        [sys.executable, "-B", "-c", textwrap.dedent(source), *map(str, arguments)],
        stdout=subprocess.PIPE,
        stdin=subprocess.PIPE,
        env={**os.environ, "FAIRFETCH_CREDENTIAL": credential},
    )


def failure(action):
    """The error that it raises, or None."""
    try:
        action()
    except fairfetch.Error as error:
        return error
    return None


# A buggy program. It attaches so many small jobs, and sets to 0xff the counts and flags that follow
# the buffers in the files that they share
# with the agent, but for so many first bytes of each.
SPOILER = """
    import ctypes, os, sys, fairfetch
    count, spared, spoils = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3] == "spoil"
    jobs = [fairfetch.Job(local_bytes=1 << 16) for _ in range(count)]
    found = 0
    for line in open("/proc/self/maps").readlines():
        span, rights, offset = line.split()[:3]
        start, end = (int(word, 16) for word in span.split("-"))
        is_shared = "memfd:" in line and rights == "rw-s"
        if is_shared and int(offset, 16) > 1 << 30 and end - start < 16 << 20:
            found += 1
            if spoils:
                ctypes.memset(start + spared, 0xff, end - start - spared)
    for name in os.listdir("/proc/self/fd"):
        path = "/proc/self/fd/" + name
        if os.path.exists(path) and "eventfd" in os.readlink(path):
            os.eventfd_write(int(name), 1)  # As any call would.
    print(found, flush=True)
    sys.stdin.read()
"""


def start_spoiler(credential, jobs, spoils, spared_bytes=0):
    spoiler = start_program(SPOILER, credential, jobs, spared_bytes, "spoil" if spoils else "leave")
    if spoiler.stdout.readline().strip() in ("", "0"):
        give_up("the program has not found the memory that it shares with its agent")
    return spoiler
