#!/usr/bin/python3 -B
"""2,600 programs on eight nodes each store a small table under one name with `replace=True`, at the
same moment, as the ranks of a job may. With three controllers, the stores take over 30 s, and some
fail with FF_UNAVAILABLE, though there is no fault. With a name each, all end in about a second.
Faster disks need more programs.

Cause: `Ledger::decide_all`, in src/controller_daemon/ledger.cpp, ends a batch at the first call
that touches a region of an earlier one. So each replacement takes an announcement and a commit of
its own, about 15 ms, in the one queue that all tenants share.

Right: no store fails. In the control each program has a name of its own.
"""

from parts.crowds import Crowd, allow, need_descriptors
from parts.trials import CONTROL, fairfetch, need_memory, np, trial, verdict

PROGRAMS, NODES = 2600, 8


def prepare(number):
    job = fairfetch.Job(node=number % NODES, local_bytes=1 << 20)
    return lambda: job.store(
        f"vocabulary-{number if CONTROL else 0}", np.arange(100), replace=True
    ).region.close()


allow(118)
need_descriptors(8192)
need_memory(16)
with trial(servers=3, nodes=NODES, controllers=3, capacity="2G"):
    answers = Crowd(PROGRAMS, prepare).run()
    failures = [said for said, _ in answers if said]
    verdict(
        not failures,
        f"{len(failures)} of {PROGRAMS} stores fail, and the slowest takes "
        f"{max(took for _, took in answers):.1f} s. " + "".join(failures[:1]),
    )
