#!/usr/bin/python3 -B
"""Four processes on one node read and write large batches of rows on eight servers, as trainers do.
Every link is a token bucket with the rate that `link.gbps` says. Servers soon report a path of a
fraction of that, and hold their writes to it.

Cause: `witness_for`, in src/server/replica.cpp, lets a writer's agent vouch for the queue that its
own reads make on its own link. A write's bytes don't even go that way, but to a backup.

Right: servers seldom report a limit far below their links' rate. In the control another node makes
the reads. It needs root, `tc`, build/frameworks with psutil (or build/bench), and about eight idle
cores.
"""

import importlib.util
import os
import sys
import time

from parts.trials import CONTROL, ROOT, give_up, need, np, verdict

if not importlib.util.find_spec("psutil"):
    for python in (f"{ROOT}/build/{each}/bin/python" for each in ("bench", "frameworks")):
        if os.path.exists(python) and not sys.executable.startswith(ROOT + "/build/"):
            os.execv(python, [python, "-B", *sys.argv])
    give_up("no psutil")
need("tc", "iproute2")
sys.path.append(ROOT + "/tools/whole_programs")
from isolation import run_isolated  # noqa: E402
from network import make_hosts  # noqa: E402
from tenancy import Cluster, Tenancy  # noqa: E402
from timing import FORK  # noqa: E402

GBPS, SERVERS, ROWS = 1.5, 8, 1 << 19


def work(tenant, writes):
    rows, random = (
        tenant.job(256 << 20, node=int(CONTROL and not writes)).table("rows"),
        np.random.default_rng(),
    )
    while True:
        ids = random.choice(ROWS, 32768, replace=False)
        if writes:
            rows[ids] = 1
        else:
            rows[ids]
            time.sleep(0.05)


def play(folder):
    hosts = make_hosts([sorted(os.sched_getaffinity(0))] * (SERVERS + 3), GBPS, folder)
    cluster = Cluster(hosts, SERVERS, GBPS, folder)
    cluster.start(hosts, 2 << 30)
    cluster.wait_until_ready()
    tenant = Tenancy(cluster, "trainer", 0)
    with tenant.job() as job:
        job.store("rows", np.zeros((ROWS, 64), "f4"), writable=True)
    programs = [FORK.Process(target=work, args=(tenant, writes)) for writes in (False, True) * 2]
    for each in programs:
        each.start()
    time.sleep(2)
    limits = []
    for _ in range(20):
        time.sleep(0.25)
        limits += [
            cluster.metrics(each)["server_path_limit_bytes_per_second"] * 8e-9
            for each in cluster.servers
        ]
    return limits if all(each.is_alive() for each in programs) else []


try:
    limits = run_isolated(play) or give_up("a program has ended")
except RuntimeError as error:
    give_up(str(error))
low = [each for each in limits if 0 < each < 0.7 * GBPS]
verdict(
    len(low) < 0.2 * len(limits),
    f"{len(low)} of {len(limits)} looks found a limit below 70% of {GBPS} Gb/s, with a median "
    f"of {np.median(low or 0):.2f}",
)
