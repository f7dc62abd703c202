#!/usr/bin/python3 -B
"""An operator runs the agent under SCHED_BATCH, as with `chrt -b` or CPUSchedulingPolicy=batch.
Programs take its cores for a few seconds, and its threads go to nice -20. They stay there once the
programs have ended. It needs root, and 8 cores.

Cause: `Precedence::take`, in src/base/precedence.cpp, calls setpriority under any policy, but
`give_back` acts only under SCHED_OTHER.

Right: 6 s later no thread is below the nice value that it began with. The control leaves the policy
alone.
"""

import contextlib
import os
import sys
import time

from parts.trials import (
    CONTROL,
    MIB,
    call,
    end,
    fairfetch,
    give_up,
    load,
    np,
    pid_of,
    spawn,
    trial,
    until,
    verdict,
)

cores = sorted(os.sched_getaffinity(0))
if len(cores) < 8 or os.getuid() != 0:
    give_up("needs root, and 8 cores")
os.sched_setscheduler(0, os.SCHED_OTHER if CONTROL else os.SCHED_BATCH, os.sched_param(0))

with trial():
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    agent = pid_of("agent", 0)

    def least_nice():
        found = []
        for thread in os.listdir(f"/proc/{agent}/task"):
            with contextlib.suppress(ProcessLookupError):
                found.append(os.getpriority(os.PRIO_PROCESS, int(thread)))
        return min(found)

    usual, generator = os.getpriority(os.PRIO_PROCESS, 0), np.random.default_rng()
    load("data", 64 * MIB)
    call(["taskset", "-apc", f"{cores[0]},{cores[1]}", str(agent)])
    os.sched_setaffinity(0, cores[:2])
    programs = [spawn([sys.executable, "-c", "while True: pass"]) for _ in range(2)]
    with fairfetch.Job(local_bytes=MIB) as job:
        region, deadline = job.open("data"), time.monotonic() + 12
        while time.monotonic() < deadline:
            region.read(int(generator.integers(region.blocks)))
    for each in programs:
        end(each)
    until(lambda: least_nice() >= usual, 6, 0.5)
    verdict(
        least_nice() >= usual,
        f"the agent began at nice {usual}, and at rest has a thread at {least_nice()}",
    )
