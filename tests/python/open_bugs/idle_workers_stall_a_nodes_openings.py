#!/usr/bin/python3 -B
"""A program opens 2,000 sealed regions, forks eight workers, and closes its own handles. The
workers only sleep. From then on, another tenant's openings and closings of a sealed region on that
node stall for seconds again and again, where they took a millisecond.

Cause: `NodeHolds::sweep`, in src/agent_daemon/node_holds.cpp, reviews each version that only heirs
hold, again and again. Each review asks the kernel about one byte of a file that has a lock for
every region and worker (`Roll::find_heirs`), and holds the mutex that every opening needs. The
sweep unlocks it only for an instant, which a waiting thread seldom wins.

Right: no opening of the other tenant takes half a second. In the control the program keeps its
handles.
"""

import os
import time

from parts.crowds import fork, publish_files
from parts.trials import CONTROL, fairfetch, must, np, trial, verdict


def work():
    os.write(to_parent, b"!")
    time.sleep(100)


with trial():
    credential = must("tenant", "add", "other").split()[-1]
    names = [f"shards/{number}" for number in range(2000)]
    publish_files(names, 1)
    job = fairfetch.Job()
    regions = job.open_many(names)
    from_workers, to_parent = os.pipe()
    for _ in range(8):
        fork(work)
        os.read(from_workers, 1)
    if not CONTROL:
        job.close()
    other = fairfetch.Job(credential=credential)
    other.store("own", np.arange(10)).region.close()
    times, end = [], time.monotonic() + 10
    while (began := time.monotonic()) < end:
        other.open("own").close()
        times.append(time.monotonic() - began)
        time.sleep(0.01)
    verdict(
        max(times) < 0.5,
        f"the slowest of another tenant's {len(times)} openings in 10 s took {max(times):.3f} s",
    )
