#!/usr/bin/python3 -B
"""A program closes a private region while its agent is being restarted, and goes on with other
work. The region keeps its room, and the tenant's quota, for as long as the program lives and makes
no other call on that job. So another job's creation gives FF_FULL. An unpublished region stays
likewise.

Cause: `AgentLink::close`, in src/client/agent_link.cpp, finds no agent and leaves the close for a
later call. `let_go` unlocks only the byte that says that the process holds the region, and not the
one that says that it owns it (`Signature::own`), so `Roll::has_ended` stays false.

Right: the region goes, here within 20 s with `reap_after_ms` at 3 s. The control closes it once the
agent is back.
"""

import os

from parts.names import failure, listed, named, reap_soon
from parts.trials import CONTROL, MIB, fairfetch, must, trial, until, verdict

with trial():
    reap_soon()
    os.environ["FAIRFETCH_CREDENTIAL"] = must("tenant", "add", "team", "--quota=100M")
    with fairfetch.Job() as first:
        scratch = first.create("scratch", 80 * MIB, "private")
        must("cluster", "stop", "agent", 0)
        if not CONTROL:
            scratch.close()
        must("cluster", "start", "agent", 0)
        scratch.close()
        is_gone = until(lambda: not listed(), 20, 0.5)
        with fairfetch.Job() as second:
            error = failure(lambda: second.create("scratch", 80 * MIB, "private"))
        verdict(
            is_gone and not error,
            f"the closed region is {'gone' if is_gone else 'still there after 20 s'}, and "
            f"another job's creation gives {named(error)}",
        )
