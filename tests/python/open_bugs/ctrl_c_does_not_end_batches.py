#!/usr/bin/python3 -B
"""A program loops over `graph.batches`, whose seeds come from its standard input. Ctrl-C, while no
input comes, doesn't end it. In the same way Ctrl-C waits for a long sample to finish: 8 s, where
`graph.sample` ends in 0.1 s.

Cause: python/fairfetch/_lookahead/staging.py, `in_background` waits for its thread on the way out,
as Python does at exit, and nothing tells that thread to stop.

Right: the program ends within 10 s of one SIGINT. The control is the plain loop of `sample` and
`table[ids]`.
"""

import signal
import subprocess
import sys
import time

from parts.trials import CONTROL, give_up, spawn, trial, until, verdict

PROGRAM = f"""
import os, signal, fairfetch, numpy as np
signal.signal(signal.SIGINT, signal.default_int_handler)
with fairfetch.Job() as job:
    ring = np.arange(9), np.roll(np.arange(9), 1)
    graph = fairfetch.Graph.from_edges(job, "ring", [ring], progress=False)
    features = job.store("features", np.ones((9, 4), "f4"))
    seeds = ([int(word) for word in line.split()] for line in iter(lambda: os.read(0, 100), b""))
    print("ready", flush=True)
    if {CONTROL}:
        for each in seeds:
            features[graph.sample(each, [1]).vertices]
    else:
        for _ in graph.batches(seeds, [1], [features]):
            pass
"""

with trial():
    program = spawn(
        [sys.executable, "-c", PROGRAM],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    if not program.stdout.readline():
        give_up("the program did not start")
    print("1 2 3", file=program.stdin, flush=True)
    time.sleep(2)
    if program.poll() is not None:
        give_up("the program ended by itself")
    program.send_signal(signal.SIGINT)
    has_ended = until(lambda: program.poll() is not None, 10)
    verdict(
        has_ended, f"10 s after Ctrl-C the program {'has ended' if has_ended else 'still runs'}"
    )
