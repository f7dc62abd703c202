#!/usr/bin/python3 -B
"""Of three servers, 0 and then 2 are stopped cleanly, and 1 crashes. Nothing is written meanwhile.
One of three controllers is restarted, while the other two run on. Server 0 starts before its disk
is mounted, the others start, and the disk is mounted. Shards stay lost, though its save has them.

Cause: what a stopped stand-in says of its save is kept in each controller's memory
(`AwaitedServers::waits_`). The first controller decides alone, and asks no other for it.

Right: every block is read. In the control the last controller is restarted, and not the first.
"""

import glob
import os
import shutil
import time

from parts.disks import kill
from parts.networks import reconfigure, trial
from parts.trials import CONTROL, MIB, healed, load, must, state, unreadable, until, verdict


def move(folder):
    os.mkdir(folder)
    for path in glob.glob("c/server-0.*"):
        if not path.endswith((".log", ".pid", ".lock")):
            shutil.move(path, folder)


with trial(servers=3, controllers=3, capacity="256M"):
    reconfigure({"absence_ms": 600_000})  # As for a server with much in its save.
    load("table", 16 * MIB)
    must("cluster", "stop", "server", 0)
    time.sleep(1)
    must("cluster", "stop", "server", 2)
    time.sleep(1)
    for verb in "stop", "start":
        must("cluster", verb, "controller", 2 if CONTROL else 0)
    time.sleep(1)
    kill(1)
    time.sleep(1)
    move("disk")
    for server in 0, 1, 2:
        must("cluster", "start", "server", server)
        time.sleep(0.5)
    healed(15)
    move("covered")
    for path in glob.glob("disk/*"):
        shutil.move(path, "c")
    until(lambda: state().get("lost_shards") == 0, 15)
    problem = unreadable("table")
    verdict(not problem, f"{state()['lost_shards']} shards are lost. {problem}")
