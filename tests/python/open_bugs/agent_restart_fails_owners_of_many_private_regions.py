#!/usr/bin/python3 -B
"""Five programs of one tenant make 4,000 private regions each, which limits.md allows. That takes
tens of seconds, with a spinning core of the agent's for each program. The agent is then restarted
cleanly, and is serving again at once, but their next reads fail with FF_UNAVAILABLE after the whole
timeout. With eight programs, making the regions took 56 s, and 373 s of the agent's processor time.

Cause: `Signature::own` and `Signature::hold`, in src/agent_daemon/roll.cpp, take two OFD locks for
each private region, all on the tenant's one roll. The kernel goes through all of a file's locks for
each, under a spinlock. `hold_more` avoids that only for sealed regions.

Right: every program reads its region within its timeout, which is 5 s here. In the control the
regions are shared.
"""

import time

from parts.crowds import Crowd, allow
from parts.trials import CONTROL, fairfetch, must, trial, verdict

PROGRAMS = 5


def prepare(number):
    job = fairfetch.Job(timeout_ms=5000)
    regions = []
    for first in range(0, 4000, 100):
        sizes = {f"{number}/{each}": 100 for each in range(first, first + 100)}
        regions += job.create_many(sizes, "shared" if CONTROL else "private")
        if CONTROL:
            job.publish_many(regions[first:])
    regions[0].scatter(0, b"\1")

    def read():
        assert regions[0].gather(0, 1)[0] == 1, "other bytes"

    return read


allow(118)
with trial(capacity="8G"):
    began = time.monotonic()
    crowd = Crowd(PROGRAMS, prepare)
    making_s = time.monotonic() - began
    must("cluster", "stop", "agent", 0)
    must("cluster", "start", "agent", 0)
    answers = crowd.run()
    failures = [said for said, _ in answers if said]
    verdict(
        not failures,
        f"the regions were made in {making_s:.0f} s. {len(failures)} of {PROGRAMS} reads fail "
        "after the agent is back, "
        f"and the slowest takes {max(took for _, took in answers):.1f} s. {''.join(failures[:1])}",
    )
