#!/usr/bin/python3 -B
"""A program runs jobs one after another. Each takes a `deepcopy` of a table, hands it to a pool of
workers, ends the pool and detaches. The quota has room for one copy. The next job's copy gives
FF_FULL, with no fault: the first one's is deleted only up to a second after `close` has returned.
In C, `ff_prolong(region, 1)` and `ff_detach` do the same.

Cause: a pickle prolongs the copy to the end of its job. `JobSession::close`, in
src/agent_daemon/job_session.cpp, discards no such region, even for the job's last process, so it
waits for `OwnedRegions::sweep`. Nor does a creation that lacks room wait for that sweep, as it does
for replaced versions.

Right: every job gets its copy. In the control the program reads the copy itself.
"""

import copy
import multiprocessing
import os

from parts.names import failure, named
from parts.trials import CONTROL, MIB, fairfetch, must, trial, verdict


def first_value(table):
    return float(table[0][0])


def run_a_job():
    with fairfetch.Job() as job:
        own = copy.deepcopy(job.table("weights"))
        if CONTROL:
            return first_value(own)
        with multiprocessing.get_context("fork").Pool(2) as pool:
            pool.map(first_value, [own, own])
            pool.close()
            pool.join()


with trial():
    os.environ["FAIRFETCH_CREDENTIAL"] = must("tenant", "add", "team", "--quota=10M")
    with fairfetch.Job() as job:
        job.empty("weights", (4 * MIB // 512, 128), "f4")
    for number in range(1, 9):
        if error := failure(run_a_job):
            break
    verdict(not error, f"job {number} of 8 gets {named(error)}")
