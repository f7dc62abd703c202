#!/usr/bin/python3 -B
"""A program has 20 sealed regions open when its agent is restarted cleanly. Later it closes them
all, and goes on with other work. Another node then replaces them. The old versions keep their room,
and the tenant's quota, for as long as the program lives and makes no other call. So the next update
gives FF_FULL, and `region delete --kept-for` frees nothing. The same goes for regions that
`ff_open_cached` has kept, and has closed by itself.

Cause: `AgentLink::close`, in src/client/agent_link.cpp, doesn't go to the new agent for a handle
that it doesn't own. `let_go` unlocks that region's byte on the roll, but a process with over 16
sealed regions has also locked one byte for all the rest (`Signature::hold_more`), and
`Roll::is_held` counts that for every version.

Right: the old versions are freed, here within 20 s with `reap_after_ms` at 3 s. The control has 10
regions.
"""

import os

from parts.names import failure, listed, named, publish, reap_soon
from parts.trials import CONTROL, MIB, fairfetch, must, trial, until, verdict

NAMES = [f"day/part-{number}" for number in range(10 if CONTROL else 20)]


def update(value):
    for name in NAMES:
        publish(writer, name, value, MIB)


with trial(nodes=2):
    reap_soon()
    os.environ["FAIRFETCH_CREDENTIAL"] = must("tenant", "add", "team", f"--quota={2 * len(NAMES)}M")
    with fairfetch.Job(node=1) as writer, fairfetch.Job(node=0) as reader:
        update(1)
        regions = reader.open_many(NAMES)
        must("cluster", "stop", "agent", 0)
        must("cluster", "start", "agent", 0)
        for region in regions:
            region.close()
        update(2)
        until(lambda: not any(each["replaced"] for each in listed()), 20, 0.5)
        kept = sum(each["replaced"] for each in listed())
        error = failure(lambda: update(3))
        verdict(
            not kept and not error,
            f"{kept} of {len(NAMES)} closed versions are kept, and the next update gives "
            f"{named(error)}",
        )
