#!/usr/bin/python3 -B
"""One tenant's program is stopped inside `job.step()`, after a write of 8 bytes to its own region.
On the same node, another tenant's 48 jobs, of 11 threads each, add to many short rows, and end.
Seconds later, with no write under way, one of three servers is killed while a job on another node
reads a small region. Its reads stall. This is core/finished_writes_stall_failover.py again, brought
back by a bystander.

Cause, from reading: `Calls::ended_below`, in src/agent/calls.h, is the oldest open call of the
whole node. So one open step keeps every tenant's finished writes in the servers' logs, and
`WriteLog::look_up` indexes them all under the lock for the first copy of a block.

Right: no read fails, or takes 500 ms. In the control the program has left its step before it is
stopped.
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from parts.tenants import add_tenant, failure, start_program
from parts.trials import (
    BLOCK,
    CONTROL,
    MIB,
    fairfetch,
    give_up,
    load,
    np,
    pid_of,
    send,
    state,
    trial,
    until,
    verdict,
)

JOBS, THREADS = 48, 11
STEPPER = """
    import sys, fairfetch, numpy
    job = fairfetch.Job()
    region = job.create("own", 4096)
    with job.step():
        region.scatter([0], numpy.zeros((1, 8), "u1"))
        if sys.argv[1] == "within":
            print("ready", flush=True)
            sys.stdin.read()
    print("ready", flush=True)
    sys.stdin.read()
"""

with trial(servers=3, nodes=2):
    load("rows", 512 * MIB)
    load("reads", 16 * MIB)
    stepper = start_program(STEPPER, add_tenant("other", "1M"), "after" if CONTROL else "within")
    stepper.stdout.readline()
    send(stepper.pid, signal.SIGSTOP)

    jobs = [fairfetch.Job(timeout_ms=60000, local_bytes=MIB) for _ in range(JOBS)]
    tables = [job.table("rows", "i8") for job in jobs] * THREADS
    rows = np.arange(0, len(tables[0]), BLOCK // 8)
    ones = np.ones(len(rows), "i8")
    together = threading.Barrier(len(tables))

    def add(table):
        together.wait()
        table.add(rows, ones)

    with ThreadPoolExecutor(len(tables)) as pool:
        list(pool.map(add, tables))
    for job in jobs:
        job.close()
    time.sleep(2)
    if not until(lambda: state().get("balanced"), 20):
        give_up("the cluster has not come to rest")

    reads = fairfetch.Job(node=1, local_bytes=16 * BLOCK, prefetch="off").open("reads")
    reads.read(0)
    send(pid_of("server", 2), signal.SIGKILL)
    longest, block, stop_at = 0, 0, time.monotonic() + 6
    while (start := time.monotonic()) < stop_at:
        block = (block + 33) % reads.blocks
        if error := failure(lambda: reads.read(block)):
            verdict(
                False,
                f"after the kill, a read fails in {1000 * (time.monotonic() - start):.0f} ms: "
                f"{error}",
            )
        longest = max(longest, time.monotonic() - start)
    verdict(longest < 0.5, f"after the kill, the longest read takes {1000 * longest:.0f} ms")
