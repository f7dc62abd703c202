#!/usr/bin/python3 -B
"""A server of requests has pinned a writable table, which another node keeps updating. It hints
each request's rows with `Lookahead`, and reads them all within 30 ms. No such use is counted, so
its tenant's accuracy stays at the floor of 5%, for all its jobs.

Cause: for a pinned table `RowHints::look_up` fetches whole blocks, but `RowLookup::find_pinned`, in
src/cache/row_reader.cpp, marks nothing as unread, and so returns no used bytes. Tables that the
cache keeps whole by itself take the same path while they fill.

Right: its accuracy is at least 0.5, which it also is if such hints are ignored. In the control the
table is not pinned.
"""

import time

from parts.links import Program, megabits, shuffled, stage, table, tenant, watch
from parts.trials import CONTROL, fairfetch, np, verdict


def serve(job, board):
    rows = job.table(name)
    if not CONTROL:
        rows.pin()
    for ids in fairfetch.Lookahead(shuffled(len(rows), 64), rows, reuses_memory=False):
        assert (rows[ids][:, 0] == ids).all()
        time.sleep(0.01)


def update(job, board):
    rows = job.table(name)
    for ids in shuffled(len(rows), 16):
        rows[ids] = ids.astype("f4")[:, None]
        time.sleep(0.01)


with stage(0.5):
    name = table("rows", 16, writable=True)
    tenant("server")
    programs = Program("server", 0, serve, prefetch="off"), Program("owner", 1, update)
    time.sleep(3)
    looks = watch(3, 0.25)
    for program in programs:
        program.check()
    guessed, used = (
        megabits(looks[0], looks[-1], "server", each)
        for each in ("prefetch_blocks", "used_prefetches")
    )
    accuracy = np.median([each["server", "accuracy"] for each in looks])
    verdict(
        accuracy >= 0.5,
        f"it reads all that it hints. Of {guessed:.1f} Mb/s, {used:.1f} count as used, and "
        f"its accuracy is {accuracy:.2f}",
    )
