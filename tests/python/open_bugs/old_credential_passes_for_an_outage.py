#!/usr/bin/python3 -B
"""A tenant gets a new credential, and its running job gets FF_DENIED. After the agent's restart the
same call gives FF_UNAVAILABLE, as it does in any worker that the job forks. So a program that
retries outages does so for ever.

Cause: `AgentLink::restore`, in src/client/agent_link.cpp, turns every refusal of a returning
process into FF_UNAVAILABLE.

Right: FF_DENIED. In the control the agent is not restarted.
"""

from parts.names import failure, named
from parts.trials import CONTROL, MIB, fairfetch, must, trial, verdict

with trial(), fairfetch.Job(credential=must("tenant", "add", "team")) as job:
    region = job.create("data", MIB)
    must("tenant", "set", "team", "--new-credential")
    if not CONTROL:
        must("cluster", "stop", "agent", 0)
        must("cluster", "start", "agent", 0)
    error = failure(lambda: region.read([0]))
    verdict(
        error and error.status.name == "DENIED",
        f"a read under the old credential gives {named(error)}",
    )
