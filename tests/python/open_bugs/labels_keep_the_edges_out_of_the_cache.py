#!/usr/bin/python3 -B
"""A job has a `local_bytes` of 1.2 times a sealed graph's `indptr` and `indices`, and loads batches
with the usual two tables: features, and a label for each vertex. The edges never stay cached, and
are fetched again in every epoch.

Cause, a guess: the labels are short rows too, and earn a place among the kept tables first.
`KeptTables::take_request` in src/agent/kept_tables.cpp then refuses the edges, since both together
exceed 7/8 of the cache.

Right: after two epochs, two more fetch under a tenth of the edges' bytes. The control leaves the
labels out.
"""

from parts.reports import report_lines, size_in
from parts.trials import CONTROL, MIB, fairfetch, give_up, np, trial, verdict

VERTICES, EDGES = 200_000, 4_000_000

with trial():
    random = np.random.default_rng(1)
    with fairfetch.Job() as job:
        graph = fairfetch.Graph.from_edges(
            job, "graph", [tuple(random.integers(VERTICES, size=(2, EDGES)))], progress=False
        )
        size = graph.indptr.nbytes + graph.indices.nbytes
        job.store("features", np.ones((VERTICES, 64), "f4"))
        job.store("labels", random.integers(10, size=VERTICES))
    with fairfetch.Job(local_bytes=int(1.2 * size)) as job:
        graph = fairfetch.Graph.open(job, "graph")
        tables = [job.table("features")] + [job.table("labels")] * (not CONTROL)
        fetched = []
        for epoch in range(4):
            for _ in graph.batches(
                random.integers(VERTICES, size=(25, 1000)), [10, 5], tables, rng=epoch
            ):
                pass
            fetched.append(size_in(report_lines(job)["graph"]["fetched"]))
    if fetched[1] < size / 2:
        give_up(
            f"the report gives the graph only {fetched[1] / MIB:.1f} MiB of its "
            f"{size / MIB:.1f} after two epochs"
        )
    again = fetched[3] - fetched[1]
    verdict(
        again < size / 10,
        f"epochs 3 and 4 fetched {again / MIB:.1f} MiB of a graph of {size / MIB:.1f} MiB",
    )
