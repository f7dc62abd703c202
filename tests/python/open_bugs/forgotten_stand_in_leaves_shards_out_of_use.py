#!/usr/bin/python3 -B
"""Server 0 is stopped cleanly. So is server 2, which stood in for it, and that one is forgotten.
Ten seconds later server 1 dies, and server 0 comes back with its save. Running servers have every
block, yet some shards stay out of use until server 1 is restarted or forgotten.

Cause: `drop_idle_stand_ins`, in src/controller/transitions.cpp, keeps the first base and
sets `solo`. The fill that would clear that stays put off, and a solo shard doesn't merge.

Right: every block is read. In the control server 2 keeps running.
"""

import time

from parts.disks import kill, probe, start
from parts.networks import reconfigure, settled, trial
from parts.trials import CONTROL, MIB, give_up, load, must, state, until, verdict

with trial(servers=5, capacity="256M"):
    # So long a wait is that for a server with much in its save.
    reconfigure({"absence_ms": 600_000}, host="abcde", rack="ABABA")
    load("table", 16 * MIB)
    settled()
    must("cluster", "stop", "server", 0)
    time.sleep(1)
    if not CONTROL:
        must("cluster", "stop", "server", 2)
        time.sleep(1)
        must("forget", 2)
    time.sleep(10)
    kill(1)
    time.sleep(2)
    start("server", 0)
    if not until(lambda: state()["servers"][0]["up"], 20):
        give_up("the server did not come back")
    until(lambda: state()["unavailable_shards"] == 0, 15)
    now, counts = state(), probe("table", step=8, timeout_ms=2000, limit=6)
    verdict(
        set(counts) == {"OK"},
        f"{now['unavailable_shards']} shards are out of use, and reads give {counts}",
    )
