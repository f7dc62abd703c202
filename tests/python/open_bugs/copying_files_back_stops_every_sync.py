#!/usr/bin/python3 -B
"""An operator copies sealed files back into one running server's folder, as `sync --help` allows.
It goes at up to 100 files a second. Meanwhile a tenant seals a small region and syncs. That waits
for as long as the copying lasts, though three other disks are sound and idle. Empty files stand for
those of a large server. With few files the sync is only several times slower.

Cause: any change of the folder by another program, even a new file, sets
`is_disturbed_` and a lease's wait, in src/server/disk/own_disk.cpp. A listing comes before writes
and finds it disturbed again. So the server writes and vouches for nothing, yet isn't failing.

Right: the sync ends within 25 s. In the control the files are copied to another folder.
"""

import glob
import itertools
import os
import shutil
import time

from parts.networks import settled, trial, worker
from parts.trials import COMMAND, CONTROL, MIB, call, load, must, state, verdict


def copy_back():
    """As rsync does: each file gets its name once it is whole."""
    folder = "elsewhere" if CONTROL else "c/server-0.sealed"
    for path in itertools.cycle(glob.glob("backup/*")):
        shutil.copy(path, folder + "/.draft")
        os.rename(folder + "/.draft", f"{folder}/{os.path.basename(path)}")
        time.sleep(0.01)


with trial(servers=4, capacity="256M"):
    load("old", 16 * MIB, "sealed")
    must("sync")
    settled()
    shutil.copytree("c/server-0.sealed", "backup")
    os.mkdir("elsewhere")
    for number in range(30_000):  # So that a listing takes as long as on a large server.
        open(f"c/server-0.sealed/other-{number}", "w").close()
    worker(copy_back)
    time.sleep(1)
    load("new", 4 * MIB, "sealed")
    began = time.monotonic()
    status, said = call([COMMAND, "sync"], 25)
    verdict(
        status == 0,
        f"after {time.monotonic() - began:.0f} s the sync gives {status}: {said} "
        f"`status` names {state()['problems']}",
    )
