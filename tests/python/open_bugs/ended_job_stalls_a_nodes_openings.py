#!/usr/bin/python3 -B
"""150 programs on one node have the same 200 sealed files open, and the folder is published anew.
Then the programs end. Afterwards another tenant on that node needs seconds for each opening or
closing of any region, and the old versions keep their room. With 300 programs, one opening and
closing took 33 s. After 30 s under ten of the 200 have gone, so at that rate it lasts over ten
minutes. There is no fault, and `status` shows no problem.

Cause: the agent closes an ended process's handles one at a time, and `JobSession::close`, in
src/agent_daemon/job_session.cpp, calls `NodeHolds::settle` for each. That commits the node's whole
record of holds, which lists every process with its versions. So there are 30,000 commits of up to
100 KB, one after another under `storing_`. Everyone else's openings and closings call `settle` too,
and take their turn in that queue.

Right: from 10 s after the programs' end, the other tenant's openings take under a second, and the
old versions are gone after 30 s. In the control the files are not replaced.
"""

import time

from parts.crowds import Crowd, need_descriptors, publish_files
from parts.trials import CONTROL, fairfetch, must, np, state, trial, verdict

PROGRAMS = 150
names = [f"shards/{number}" for number in range(200)]


def prepare(_):
    regions = fairfetch.Job(node=1, local_bytes=1 << 20).open_many(names)
    return lambda: regions[0].gather(0, 1)


need_descriptors(4096)
with trial(nodes=2):
    credential = must("tenant", "add", "other").split()[-1]
    publish_files(names, 1)
    crowd = Crowd(PROGRAMS, prepare)
    other = fairfetch.Job(node=1, credential=credential)
    other.store("own", np.arange(10)).region.close()
    if not CONTROL:
        publish_files(names, 2)
    crowd.end()
    time.sleep(10)
    times, end = [], time.monotonic() + 20
    while (began := time.monotonic()) < end:
        try:
            other.open("own").close()
        except fairfetch.Error as error:
            verdict(False, f"another tenant's opening fails: {error}")
        times.append(time.monotonic() - began)
        time.sleep(0.05)
    kept = state()["regions"] - len(names) - 1
    verdict(
        max(times) < 1 and kept == 0,
        f"from 10 to 30 s after the programs' end, another tenant makes {len(times)} "
        "openings, the slowest "
        f"in {max(times):.2f} s. {kept} old versions are still kept",
    )
