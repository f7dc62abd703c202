#!/usr/bin/python3 -B
"""The controller is stopped. A program reads its open region as before, but a worker that it forks
can't, and is told that the agent "has stopped, and is not back yet". The agent runs, and nothing
names the controller.

Cause: `AgentLink::attachment`, in src/client/agent_link.cpp, ends in `fail_lost` even if an agent
has taken the connection and waits for a controller.

Right: the worker reads, or its error names the controllers. In the control the controller runs.
"""

import os

from parts.names import failure, named
from parts.trials import CONTROL, MIB, fairfetch, must, trial, verdict

with trial(), fairfetch.Job(timeout_ms=2000) as job:
    region = job.create("data", MIB)
    if not CONTROL:
        must("cluster", "stop", "controller", 0)
    region.read([0])
    heard, say = os.pipe()
    if os.fork() == 0:
        try:
            os.write(say, named(failure(lambda: region.read([1]))).encode())
        finally:
            os._exit(0)
    said = os.read(heard, 1000).decode()
    if not CONTROL:
        must("cluster", "start", "controller", 0)
    verdict(
        said == "no error" or "controller" in said,
        f"the program reads, and its forked worker gets {said}",
    )
