#!/usr/bin/python3 -B
"""An operator moves the controller as repair.md says, with `fairfetch adopt`, and jobs then come
and go. The controller logs that "another program uses etcd", though none does, and doesn't compact
it for an hour. deploy.md's etcd has no compaction of its own, so it grows with each commit. One
program that made and deleted files in batches added 1.6 MiB a second, which uses up etcd's 2 GiB
well within that hour. Nothing can then be created, and no dead server is replaced. Each `cluster
up` after a `down` adopts too, and logs the same, but its etcd compacts itself.

Cause: `adopt_records`, in src/cluster/adoption.cpp, raises etcd's revision with no commit.
`Compactor::on_commit`, in src/controller_daemon/compactor.cpp, takes each such revision for another
program's write, though the head counts its `adoptions`.

Right: after thousands of commits, etcd has dropped the first one's revision. The control restarts
the daemons where they were.
"""

import re

from parts.controllers import Cluster
from parts.mounts import read, write
from parts.trials import (
    BLOCK,
    CONTROL,
    fairfetch,
    free_port,
    give_up,
    must,
    state,
    trial,
    until,
    verdict,
)

with trial(start=False):
    cluster = Cluster(etcd_flags=["--unsafe-no-fsync"])
    daemons = [("agent", 0), ("controller", 0), ("server", 0), ("server", 1), ("server", 2)]
    for daemon in daemons:
        cluster.stop(*daemon)
    if not CONTROL:
        write(
            "c/cluster.toml",
            re.sub(
                rb'(?m)^address = "\d+"',
                b'address = "%d"' % free_port(),
                read("c/cluster.toml"),
                count=1,
            ),
        )
        must("adopt")
    for daemon in reversed(daemons):
        cluster.start(*daemon)
    if not until(lambda: state().get("balanced") and not state().get("problems"), 20):
        give_up(f"the cluster does not start again: {state().get('problems')}")
    cluster.await_agent(0)

    def revision():
        return int(cluster.etcd("kv/range", key=b"any")["header"]["revision"])

    first = revision()
    with fairfetch.Job() as job:
        for _ in range(2000):
            job.create("scratch", BLOCK, "private").close()
    is_dropped = until(lambda: cluster.etcd("kv/range", key=b"any", revision=first) is None, 3)
    verdict(
        is_dropped,
        f"after {revision() - first} more revisions, etcd "
        f"{'has dropped' if is_dropped else 'still keeps'} the first",
    )
