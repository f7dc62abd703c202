#!/usr/bin/python3 -B
"""While the controller is stopped, a program's opening times out. It cleans up by closing its 2,000
private regions, and goes on with other work. The controller is started again. Most of the regions
keep their room, and the tenant's quota, for as long as the program lives and makes no other call.

Cause: after a timeout `Turn::finish_closes`, in src/client/agent_link.cpp, doesn't wait for the
agent. The closes fill the socket, and `send_closes` leaves the rest to a later call.

Right: all the regions go, here within 20 s. The control closes them once the controller is back.
"""

from parts.names import failure, listed
from parts.trials import CONTROL, fairfetch, give_up, must, trial, until, verdict

COUNT = 2000

with trial(), fairfetch.Job(timeout_ms=1000) as job:
    regions = job.create_many({f"scratch/{number}": 4096 for number in range(COUNT)}, "private")
    must("cluster", "stop", "controller", 0)
    if not failure(lambda: job.open("input")):
        give_up("an opening succeeded with no controller")
    if not CONTROL:
        for region in regions:
            region.close()
    must("cluster", "start", "controller", 0)
    if CONTROL:
        until(lambda: not failure(job.regions), 20)
    for region in regions:
        region.close()
    until(lambda: not listed(), 20, 1)
    left = len(listed())
    verdict(left == 0, f"{left} of {COUNT} closed private regions are still there")
