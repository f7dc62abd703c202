#!/usr/bin/python3 -B
"""Programs that outlive a restore from a backup see their named regions go back.

A program has a table open, and appends five rows after the backup. Once the backup is restored,
every call on its handle gives NOT_FOUND, "the region was deleted", though the table is there.

Cause: the agent refuses a handle whose region had grown since. That is deliberate, by
journal/bugs/a-handle-kept-a-growth-that-was-undone.md, but docs/operate/repair.md promises the
opposite, no known issue has it, and the message doesn't say to open the table again.

Right: the handle reads the backup's rows. The control appends nothing.
"""

import os
import shutil

from parts.trials import CONTROL, fairfetch, give_up, must, np, trial, verdict


def sockets(folder, names):
    paths = {name: f"{folder}/{name}" for name in names}
    return [name for name, at in paths.items() if not os.path.isfile(at) and not os.path.isdir(at)]


with trial(), fairfetch.Job() as job:
    table = job.store("items", np.ones((1000, 8), "f4"), writable=True)
    must("cluster", "down")
    shutil.copytree("c", "backup", ignore=sockets)
    must("cluster", "up")
    table[:] = 2
    if not CONTROL:
        table.append(np.full((5, 8), 2))
    must("cluster", "down")
    shutil.rmtree("c")
    shutil.copytree("backup", "c")
    must("cluster", "up")
    if (job.table("items")[:] != 1).any():
        give_up("the backup was not restored")
    try:
        rows = table[:]
    except fairfetch.Error as error:
        verdict(False, f"the table is there, but its handle gives {error.status.name}: {error}")
    verdict(rows.shape == (1000, 8) and (rows == 1).all(), f"the handle reads {len(rows)} rows")
