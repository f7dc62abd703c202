#!/usr/bin/python3 -B
"""A program has 4,000 sealed regions open, which limits.md allows, and forks eight workers that do
nothing. The first fork takes 0.2 s, the third 2 s, and from about the fifth on each takes 5 s,
after which its child spins for up to half a minute more before its first line runs. With 300
regions the same happens to a larger pool: the fiftieth fork takes 0.3 s, and 300 workers had not
all started after 90 s.

Cause: `AgentLink::inherit`, in src/client/agent_link.cpp, takes one OFD lock for each sealed
region, all on the one file that the tenant's heirs on the node share (`ChildLocksFile::lock`). The
kernel goes through all of a file's locks for each, so a fork costs regions x regions x workers.
`Signature::hold_more` avoids just that for processes that have joined.

Right: all eight workers run within 8 s. The control has 40 regions open.
"""

import os
import select
import time

from parts.crowds import fork, publish_files
from parts.trials import CONTROL, fairfetch, trial, verdict

WORKERS, PATIENCE_S = 8, 8


def work():
    os.write(to_parent, b"!")
    time.sleep(100)


with trial():
    names = [f"shards/{number}" for number in range(40 if CONTROL else 4000)]
    publish_files(names, 1)
    job = fairfetch.Job()
    regions = job.open_many(names)
    from_workers, to_parent = os.pipe()
    began, times, running = time.monotonic(), [], 0
    while len(times) < WORKERS and time.monotonic() - began < 2 * PATIENCE_S:
        forked = time.monotonic()
        fork(work)
        times.append(time.monotonic() - forked)
    while (
        running < len(times)
        and select.select([from_workers], [], [], max(began + PATIENCE_S - time.monotonic(), 0))[0]
    ):
        running += len(os.read(from_workers, WORKERS))
    took = time.monotonic() - began
    verdict(
        running == WORKERS and took < PATIENCE_S,
        f"with {len(regions)} regions open, {running} of {WORKERS} workers run after {took:.1f} s. "
        f"The forks took {', '.join(f'{each:.2f}' for each in times)} s",
    )
