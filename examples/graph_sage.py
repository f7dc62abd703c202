"""Trains GraphSAGE on a graph and features that are in far memory. Needs PyTorch Geometric.

    python3 graph_sage.py

A vertex's own features say little about its community, and its neighbours' say the rest.
"""

import numpy as np
import torch
import torch_geometric

import fairfetch
import fairfetch.pyg

VERTICES, DEGREE, COMMUNITIES = 8_000, 20, 4


def main() -> None:
    torch.manual_seed(0)
    random = np.random.default_rng(0)
    community = np.arange(VERTICES) % COMMUNITIES
    features = random.normal(np.eye(COMMUNITIES, 16)[community], 1.5).astype(np.float32)
    neighbours = random.integers(VERTICES // COMMUNITIES, size=(VERTICES, DEGREE)) * COMMUNITIES
    neighbours += community[:, None]

    with fairfetch.Job() as job:
        graph = fairfetch.Graph(
            job.store("graph-sage/indptr", np.arange(VERTICES + 1) * DEGREE, replace=True),
            job.store("graph-sage/indices", neighbours.ravel(), replace=True),
            by_destination=True,  # A vertex's neighbours send it messages.
        )
        store = fairfetch.pyg.FeatureStore(
            {"x": job.store("graph-sage/features", features, replace=True), "y": community}
        )
        loader = fairfetch.pyg.NeighborLoader(store, graph, [10, 5], batch_size=200, shuffle=True)
        model = torch_geometric.nn.GraphSAGE(16, 32, num_layers=2, out_channels=COMMUNITIES)
        optimizer = torch.optim.Adam(model.parameters(), lr=0.01)

        for batch in loader:
            scores = model(batch.x, batch.edge_index)[:batch.batch_size]
            labels = batch.y[:batch.batch_size]
            optimizer.zero_grad()
            torch.nn.functional.cross_entropy(scores, labels).backward()
            optimizer.step()
        print(f"accuracy {(scores.argmax(1) == labels).float().mean():.3f}")
        along_lists = fairfetch.Graph(graph.indptr, graph.indices)
        print("a walk:", *along_lists.walk([0], steps=5, rng=0)[0])


if __name__ == "__main__":
    main()
