#!/usr/bin/python3 -B
"""A program has a shared region open, and a sealed one that has since been replaced. Then etcd
fills. The program works on, but a worker that it forks can read neither region, and is told that
the agent has stopped, which it has not. With no replaced version open, the same worker reads well.

Cause: `secure_replaced`, in src/agent_daemon/job_session.cpp, commits the node's holds for each
process that joins with a replaced version, though the stored record lists that version for this
node already. When the commit fails, it closes all of the worker's handles and refuses the whole
join.

Right: the worker reads both regions. In the control the sealed region is not replaced.
"""

import os

from parts.controllers import Cluster
from parts.names import failure, named, publish
from parts.trials import CONTROL, MIB, fairfetch, give_up, trial, until, verdict

with trial(start=False):
    cluster = Cluster(etcd_flags=[f"--quota-backend-bytes={8 * MIB}"])
    with fairfetch.Job(timeout_ms=4000) as job:
        counts = job.create("counts", MIB)
        counts.scatter(0, b"\7")
        publish(job, "features", 1)
        features = job.open("features")
        if not CONTROL:
            publish(job, "features", 2)
        until(
            lambda: cluster.etcd("kv/put", key=b"/other", value=os.urandom(MIB // 2)) is None,
            20,
            0.05,
        )
        if "NOSPACE" not in str(cluster.etcd("maintenance/alarm", action="GET")):
            give_up("etcd raised no alarm")

        def read_both():
            if (counts.gather(0, 1)[0], features.gather(0, 1)[0]) != (7, 1):
                raise SystemExit("wrong bytes")

        read_both()
        heard, say = os.pipe()
        if os.fork() == 0:
            try:
                os.write(say, named(failure(read_both)).encode())
            finally:
                os._exit(0)
        os.close(say)
        said = os.read(heard, 1000).decode()
        verdict(
            said == "no error",
            "with etcd full the program reads its open regions, and its forked worker gets "
            f"{said or 'wrong bytes'}",
        )
