#!/usr/bin/python3 -B
"""One server of three is stopped cleanly, with a sound copy of its blocks in its save. Bits flip in
another's blocks. Reads of those wait at first, as they should. Once the stopped server is no longer
awaited they give FF_CORRUPT, and `status` names no problem and no server to bring back. When it is
started again the same blocks are sound, so they were never lost. Needs root.

Cause: `Repairer::objection_to`, in src/server/repairer.cpp, waits for a server that is down only
for ten suspicions (`departed_`), though `may_yet_repair` goes on counting on it. repairer.h says
so, and the manual doesn't.

Right: reads give the right bytes, or time out. In the control the server is started again before
the reads.
"""

import time

from parts.disks import flip_a_bit_in_each
from parts.networks import settled, trial
from parts.trials import CONTROL, MIB, fairfetch, give_up, must, np, pid_of, state, verdict

MARK = b"a block."
ROW = np.frombuffer(MARK * 512, "u1")


def outcomes():
    counts = {}
    with fairfetch.Job(timeout_ms=500, prefetch="off") as job:
        region = job.open("table")
        for block in range(0, region.blocks, 32):
            try:
                result = "OK" if np.array_equal(region.read([block])[0], ROW) else "wrong bytes"
            except fairfetch.Error as error:
                result = error.status.name
            counts[result] = counts.get(result, 0) + 1
    return counts


with trial(servers=3):
    with fairfetch.Job() as job:
        job.create("table", 4 * MIB, "shared").write(np.arange(1024), np.tile(ROW, (1024, 1)))
    settled()
    must("ok-to-stop", 0, "--wait", 20)
    must("cluster", "stop", "server", 0)
    if not flip_a_bit_in_each(pid_of("server", 1), MARK):
        give_up("no block was found")
    time.sleep(10)
    if CONTROL:
        must("cluster", "start", "server", 0)
        time.sleep(3)
    away, problems = outcomes(), state()["problems"]
    if not CONTROL:
        must("cluster", "start", "server", 0)
    time.sleep(3)
    verdict(
        set(away) <= {"OK", "TIMEOUT", "UNAVAILABLE"},
        f"reads give {away}, and the problems are {problems}. With the server back they give "
        f"{outcomes()}",
    )
