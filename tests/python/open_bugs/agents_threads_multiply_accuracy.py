#!/usr/bin/python3 -B
"""An agent has `bulk_threads = 4`, as the sample cluster file allows. On its node, a tenant that
hints rows and reads 15% of them contends with one that reads all, over a link of 0.25 Gb/s from
four servers. Each use is counted four times, so the flooder passes for about 50% accurate, and gets
two to three times its share.

Cause: each thread for prefetches has a `PrefetchLedger` of its own for the job, and
`IoWorker::settle`, in src/agent/io_worker.cpp, sets the whole job's `used_prefetch_bytes` against
each. The same goes for wasted bytes.

Right: the flooder gets at most 1.3 times its share, which is 0.15 to 1. In the control the agent
has one such thread.
"""

import time

from parts.links import megabits, row_scanner, scanner, stage, table, tenant, watch
from parts.trials import CONTROL, give_up, np, verdict

with stage(0.25, servers=4, nodes=1, agent_cpu=dict(bulk_threads=1 if CONTROL else 4)):
    name = table("rows", 128)
    tenant("accurate"), tenant("flooder")
    scanner("accurate", 0, name, cache_blocks=8192).set(1)
    flooder = row_scanner("flooder", 0, name, 0.15)
    flooder.board[:3] = 1, 1, 1024
    time.sleep(2)
    looks = watch(5, 0.25)
    flooder.check()
    accurate, flooded = (megabits(looks[0], looks[-1], each) for each in ("accurate", "flooder"))
    if accurate + flooded < 180:
        give_up("the link was not full")
    due = (accurate + flooded) * 0.15 / 1.15
    accuracy = np.mean([each["flooder", "accuracy"] for each in looks]) / 4
    verdict(
        flooded <= 1.3 * due,
        f"the flooder uses 15%, and the servers think {accuracy:.0%}. It gets {flooded:.0f} "
        "Mb/s for a share of "
        f"{due:.0f}, and the accurate tenant {accurate:.0f} for {accurate + flooded - due:.0f}",
    )
