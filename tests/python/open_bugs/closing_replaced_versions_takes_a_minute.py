#!/usr/bin/python3 -B
"""A program has 4,000 sealed files open, and the folder is published anew. Closing its job then
takes about a minute, where it takes a second otherwise. Meanwhile other tenants' openings on the
node take 0.2 to 0.7 s each, and the controller and etcd keep most of a core busy.

Cause: `JobSession::close`, in src/agent_daemon/job_session.cpp, calls `NodeHolds::settle` for each
handle. That sends the node's whole record of replaced versions to a controller, and waits for its
commit. Every other opening or closing on the node calls `settle` too, and queues behind it.

Right: the job closes within 10 s. In the control the files are not replaced.
"""

import threading
import time

from parts.crowds import publish_files
from parts.trials import CONTROL, fairfetch, trial, verdict

with trial(nodes=2):
    names = [f"shards/{number}" for number in range(4000)]
    publish_files(names, 1)
    job = fairfetch.Job(node=1)
    regions = job.open_many(names)
    if not CONTROL:
        publish_files(names, 2)
    began, closer = time.monotonic(), threading.Thread(target=job.close, daemon=True)
    closer.start()
    closer.join(10)
    in_time = not closer.is_alive()
    verdict(
        in_time,
        f"closing {len(regions)} regions "
        + (f"takes {time.monotonic() - began:.1f} s" if in_time else "has not ended after 10 s"),
    )
