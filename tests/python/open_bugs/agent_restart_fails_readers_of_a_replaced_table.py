#!/usr/bin/python3 -B
"""900 programs on one node have one sealed table open, and a new version of it is published. The
node's agent is then restarted cleanly, and is serving again at once. About half of the programs'
next reads fail with FF_UNAVAILABLE, "the agent has stopped, and is not back yet", and other
tenants' openings wait as long. If the table has not been replaced, all are back in one to three
seconds. Fewer programs do, if each has more replaced versions open: 24 with 4,000 all fail.

Cause: `NodeHolds::secure`, in src/agent_daemon/node_holds.cpp, commits the node's whole record of
holds to etcd once for every returning process (and each 256 of its handles), one after another
under `storing_`, even if the record already lists the version. The record names every process, so
the bytes grow as the square.

Right: every program reads its version within its timeout of 10 s. In the control the table is not
replaced.
"""

from parts.crowds import Crowd, need_descriptors, publish_files
from parts.trials import CONTROL, fairfetch, must, need_memory, trial, verdict

PROGRAMS = 900


def prepare(_):
    region = fairfetch.Job(node=1, local_bytes=1 << 20).open("model")

    def read():
        assert region.gather(0, 1)[0] == 1, "another version"

    return read


need_descriptors(20000)
need_memory(8)
with trial(nodes=2):
    publish_files(["model"], 1)
    crowd = Crowd(PROGRAMS, prepare)
    if not CONTROL:
        publish_files(["model"], 2)
    must("cluster", "stop", "agent", 1)
    must("cluster", "start", "agent", 1)
    answers = crowd.run()
    failures = [said for said, _ in answers if said]
    verdict(
        not failures,
        f"{len(failures)} of {PROGRAMS} reads fail after the agent is back, and the slowest "
        f"takes {max(took for _, took in answers):.1f} s. {''.join(failures[:1])}",
    )
