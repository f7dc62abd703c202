#!/usr/bin/python3 -B
"""An agent crashes while a program with a timeout of 16 s is in a step, and then a server crashes
too. Both are back at once. Snapshots are then held off for about 32 s, in place of 18. With the
default timeout it is 16 s, so one that began early gives TIMEOUT.

Cause, from reading: `OpenCalls::passed_on`, in src/server/open_calls.cpp, rounds a silent agent's
whole claim up to a power of two. `note` then takes that for the claim's length on a server that
knew the exact one, though the agent is never heard again.

Right: the snapshot ends within 25 s of the agent's crash. In the control no server crashes.
"""

import signal
import time

from parts.trials import (
    COMMAND,
    CONTROL,
    call,
    fairfetch,
    give_up,
    pid_of,
    send,
    trial,
    until,
    verdict,
)


def crash(role, pid):
    send(pid, signal.SIGKILL)
    if not until(lambda: call([COMMAND, "cluster", "start", role, "0"])[0] == 0, 10):
        give_up(f"the {role} doesn't start again")


with (
    trial(servers=3, nodes=2),
    fairfetch.Job(timeout_ms=16_000) as job,
    fairfetch.Job(node=1, timeout_ms=60_000) as other,
):
    tables = [job.empty(f"items-{number}", (20_000, 8), "float32") for number in range(12)]
    agent, server = pid_of("agent", 0), pid_of("server", 0)
    with job.step():
        for table in tables:
            table[:] = 1
        began = time.monotonic()
        crash("agent", agent)
        tables[0][:] = 2
    time.sleep(2)
    if not CONTROL:
        crash("server", server)
    other.snapshot(
        {f"saved-{number}": other.table(f"items-{number}") for number in range(len(tables))}
    )
    waited = time.monotonic() - began
    verdict(waited < 25, f"the snapshot ends {waited:.0f} s after the agent's crash")
