#!/usr/bin/python3 -B
"""A program with a timeout of 1 s publishes 4,000 regions in one call while the controller is
stopped. Nothing is published, and the call fails only after about 28 s. With the default timeout
that is a quarter of an hour. `open_many`, `create_many` and `delete_many` fail after 1 s.

Cause: the agent's `publish_by`, in src/agent_daemon/job_session.cpp, turns the outage into a status
for each region, so `ManyCalls::send` goes on to the next 128 with a new deadline. `ff_publish_many`
notes an `outage` only in `publish_from_disk`.

Right: the call fails within four timeouts. The control publishes 100 regions.
"""

import time

from parts.names import failure, named
from parts.trials import CONTROL, fairfetch, give_up, must, trial, verdict

with trial(), fairfetch.Job(timeout_ms=1000) as job:
    regions = job.create_many(
        {f"files/{number}": 100 for number in range(100 if CONTROL else 4000)}
    )
    must("cluster", "stop", "controller", 0)
    began = time.monotonic()
    error = failure(lambda: job.publish_many(regions))
    took = time.monotonic() - began
    must("cluster", "start", "controller", 0)
    if not error:
        give_up("the regions were published with no controller")
    verdict(
        took < 4,
        f"with a timeout of 1 s, publishing {len(regions)} regions gives {named(error)} after "
        f"{took:.1f} s",
    )
