#!/usr/bin/python3 -B
"""256 programs on eight nodes append single rows to one table for 15 s, with no fault. One program
alone makes 2,700 appends a second, and these make 30 to 50 together. Some appends wait for as long
as the others go on, many times the job's timeout, while other programs get theirs through. No row
is lost.

Cause: `_Append._claim` and `_swap`, in python/fairfetch/_tables/appends.py, retry a
compare-and-swap of the header with no order and no deadline. The header has room for a few dozen
claims, and everyone else polls it every 5 ms at most. Each swap invalidates all of them, so the
time for one append grows with the number that wait.

Right: every append returns, or raises, within twice its timeout of 4 s, and each program has one
that succeeds. In the control the programs `add` to one row instead.
"""

import time

from parts.crowds import Crowd
from parts.trials import CONTROL, fairfetch, np, trial, verdict

PROGRAMS, NODES, TIMEOUT_S = 256, 8, 4


def prepare(number):
    table = fairfetch.Job(
        node=number % NODES, local_bytes=1 << 20, timeout_ms=1000 * TIMEOUT_S
    ).table("events")

    def work():
        slowest, successes, end = 0, 0, time.monotonic() + 15
        while (began := time.monotonic()) < end:
            try:
                table.add([0], 1) if CONTROL else table.append(np.ones((1, 16), np.int64))
                successes += 1
            except fairfetch.Error:
                pass
            slowest = max(slowest, time.monotonic() - began)
        assert slowest < 2 * TIMEOUT_S and successes, f"{slowest} {successes}"

    return work


with trial(servers=3, nodes=NODES):
    with fairfetch.Job() as job:
        job.empty("events", (1, 16), np.int64)
    wronged = [said.split()[-2:] for said, _ in Crowd(PROGRAMS, prepare).run() if said]
    late = [float(slowest) for slowest, _ in wronged if float(slowest) >= 2 * TIMEOUT_S]
    starved = sum(int(successes) == 0 for _, successes in wronged)
    table = fairfetch.Job().table("events")
    verdict(
        not wronged,
        f"{len(table) - 1 + table[0][0]} calls succeed in 15 s. Of {PROGRAMS} programs, "
        f"{starved} have no success, and {len(late)} "
        f"have a call that takes over {2 * TIMEOUT_S} s"
        + (f", up to {max(late):.1f} s" if late else ""),
    )
