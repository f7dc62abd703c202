#!/usr/bin/python3 -B
"""A graph from `from_edge_index` and its weights are sealed tables, and the job has 8 MiB of local
memory. A NeighborLoader with `weight_attr` takes 16 bytes of local memory for every edge before its
first batch, which is more than the graph and its weights take in far memory. That is the guide's
way to draw a directed graph by weight, and nothing says so.

Cause: python/fairfetch/_pyg/pyg_graphs.py, `_Relation.with_weights` does
`weights[self.edge_ids[:]]`, and copies the result.

Right: the peak grows by less than 2 bytes an edge and 24 MiB, or the loader refuses, naming memory.
A warning is not enough. The control leaves `weight_attr` out.
"""

from parts.reports import peak_mib
from parts.trials import CONTROL, MIB, fairfetch, need_modules, np, trial, verdict

need_modules("torch_geometric")
from fairfetch.pyg import FeatureStore, NeighborLoader  # noqa: E402

NODES, EDGES = 100_000, 12_000_000

with trial(), fairfetch.Job(local_bytes=8 * MIB) as job:
    random = np.random.default_rng(1)
    edge_index = random.integers(NODES, size=(2, EDGES), dtype="i4")
    graph = fairfetch.Graph.from_edge_index(job, "graph", edge_index, progress=False)
    store = FeatureStore(
        {
            "x": np.zeros((NODES, 1), "f4"),
            "edge_weight": job.store("weights", random.random(EDGES, "f4")),
        }
    )
    del edge_index
    with open("/proc/self/clear_refs", "w") as file:
        file.write("5")  # The peak starts afresh.
    before = peak_mib()
    try:
        list(
            NeighborLoader(
                store,
                graph,
                [2],
                np.arange(100),
                batch_size=10,
                weight_attr=None if CONTROL else "edge_weight",
            )
        )
    except (ValueError, TypeError) as error:
        verdict("memory" in str(error), f"it says: {error}")
    grown = peak_mib() - before
    verdict(
        grown < 24 + 2 * EDGES / MIB,
        f"the peak grew by {grown:.0f} MiB, or {grown * MIB / EDGES:.1f} bytes an edge",
    )
