#!/usr/bin/python3 -B
"""`fairfetch checkpoint --every` keeps a controller answering calls, while its catalog stays the
same size. Each second one server stalls for 70 ms, as on any busy host. The controller's memory
grows by about 0.7 MiB a second: from 61 to 254 MiB in five minutes.

Cause: `Pool` in src/net/pool.h keeps 32 spare buffers of up to 1 MiB for each thread.
`Outbox::write_some` gives a batch to the pool of whichever thread flushed it, here any of the 128
admin threads, which seldom take one. Long health checks have swollen those batches to 512 KiB, so
the growth can only end at 2 GiB or more. (The heap is full of such buffers. Which threads hold them
is inferred.)

Right: after 20 s of warming up, it grows by under 32 MiB in 70 s. The control takes no checkpoints.
"""

import itertools
import re
import subprocess
import time

from parts.mounts import read
from parts.trials import (
    COMMAND,
    CONTROL,
    KIB,
    fairfetch,
    give_up,
    np,
    paused,
    pid_of,
    spawn,
    trial,
    verdict,
)

with trial(servers=3), fairfetch.Job() as job:
    for number in range(8):
        job.store(f"tables/{number}", np.ones((1000, 16), "f4"), writable=True)
    controller, servers = (
        pid_of("controller", 0),
        itertools.cycle([pid_of("server", number) for number in range(3)]),
    )
    words = (
        ["sleep", "100"] if CONTROL else [COMMAND, "checkpoint", "run", "tables", "--every", "0.1"]
    )
    command = spawn(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    def mib_after(seconds):
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            with paused(next(servers)):
                time.sleep(0.07)
            time.sleep(1)
        return int(re.search(rb"RssAnon:\s*(\d+)", read(f"/proc/{controller}/status"))[1]) / KIB

    before, after = mib_after(20), mib_after(70)
    if command.poll() is not None:
        give_up("the checkpoints have stopped")
    verdict(
        after - before < 32, f"the controller went from {before:.0f} to {after:.0f} MiB in 70 s"
    )
