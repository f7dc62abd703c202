#!/usr/bin/python3 -B
"""One handle of a stored graph pins its edges. Another pins its weights too, and unpins them. The
weights' room stays taken, so a table that fits beside the edges gets FULL.

Cause, a guess: the agent keeps one pin for each region, at the greatest length that any handle has
asked for, until the last goes.

Right: the table can be pinned. The control never pins the weights.
"""

from parts.trials import CONTROL, MIB, fairfetch, np, trial, verdict

VERTICES, EDGES = 1000, 1 << 20

with trial(), fairfetch.Job(local_bytes=10 * MIB) as job:
    random = np.random.default_rng(1)
    edges = *random.integers(VERTICES, size=(2, EDGES)), random.random(EDGES, "f4")
    graph = fairfetch.Graph.from_edges(job, "graph", [edges], progress=False)
    graph.indices.pin()
    again = fairfetch.Graph.open(job, "graph")
    if not CONTROL:
        again.weights.pin()
        again.weights.unpin()
    try:
        job.store("labels", np.ones(3 * MIB, "u1")).pin()
    except fairfetch.Error as error:
        verdict(False, f"with 4 MiB of edges pinned: {error}")
    verdict(True, "the table is pinned")
