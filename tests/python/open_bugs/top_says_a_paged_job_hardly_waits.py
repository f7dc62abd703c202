#!/usr/bin/python3 -B
"""A program reads random places of a mapping, and spends nearly all its time waiting for pages.
`top --jobs` says that it waits 0% of the time. For a program under `fairfetch run` it also gives
the cause "little waiting", which tells the user to profile their own code.

Cause: waits are counted only while a call blocks (`kReadWaitNs`, in src/client/pending_reads.cpp).
A guess: the pager starts its reads and polls them, so the time for which a fault stands is counted
nowhere.

Right: the job waits over a quarter of the time, or its waiting is shown as unknown. In the control
it reads the same rows by calls.
"""

import json
import subprocess
import sys
import time

from parts.trials import COMMAND, CONTROL, fairfetch, give_up, np, spawn, trial, verdict

PROGRAM = """
import sys, time, fairfetch, numpy as np
if sys.argv[1] == "True":
    rows = fairfetch.Job(local_bytes=4 << 20).table("big")
else:
    rows = fairfetch.map_sealed("big", local_bytes=4 << 20).array
def seconds(rows):
    began = time.monotonic()
    for each in np.random.randint(len(rows), size=3000).tolist():
        rows[each, 0]
    return time.monotonic() - began
print(1 - seconds(np.ones(rows.shape, np.float32)) / seconds(rows), flush=True)
while True:
    seconds(rows)
"""

with trial():
    with fairfetch.Job() as job:
        job.store("big", np.ones((400_000, 64), np.float32))
    program = spawn([sys.executable, "-c", PROGRAM, str(CONTROL)], stdout=subprocess.PIPE)
    lost = float(program.stdout.readline())
    if lost < 0.8:
        give_up(f"the program loses only {lost:.0%} of its time")
    time.sleep(1)
    jobs = json.loads(
        subprocess.run([COMMAND, "top", "--jobs", "--json"], capture_output=True, timeout=20).stdout
    )["jobs"]
    shown = max(jobs, key=lambda each: each["fetched_bytes_per_s"])
    verdict(
        shown["waiting"] is None or shown["waiting"] > 0.25,
        f"far memory takes {lost:.0%} of the program's time, and top shows waiting "
        f"{shown['waiting']} with the cause {shown['cause']!r}",
    )
