"""Trains a typed model with edge features from far memory, and again locally. Needs PyG.

    python3 typed_graph.py

A user's taste is the genre of the films that they rate well, so the ratings, which are the edges'
features, matter. Both runs take whole neighbourhoods, and so must reach the same loss.
"""

from typing import Any, Iterable, Iterator

import numpy as np
import torch
import torch_geometric as pyg

import fairfetch
import fairfetch.pyg

USERS, FILMS, RATINGS, GENRES, BATCH, EPOCHS = 1_000, 300, 12_000, 4, 125, 4
RATES, RATED_BY = ("user", "rates", "film"), ("film", "rated_by", "user")


def local_graph() -> Any:
    graph = pyg.data.HeteroData()
    taste, genre = torch.arange(USERS) % GENRES, torch.arange(FILMS) % GENRES
    graph["user"].update({"x": torch.ones(USERS, GENRES), "y": taste})
    graph["film"].x = torch.eye(GENRES)[genre]
    edges = torch.stack([torch.randint(USERS, [RATINGS]), torch.randint(FILMS, [RATINGS])])
    stars = torch.normal((taste[edges[0]] == genre[edges[1]]).float(), 0.3)[:, None]
    graph[RATES].update({"edge_index": edges, "edge_attr": stars})
    graph[RATED_BY].update({"edge_index": edges.flip(0), "edge_attr": stars})
    return graph


def far_loader(job: fairfetch.Job, graph: Any) -> Iterable[Any]:
    def store(*path: str, rows: Any) -> fairfetch.Table:
        return job.store("/".join(["ratings", *path]), rows, replace=True)

    features, edges = fairfetch.pyg.FeatureStore(), fairfetch.pyg.GraphStore()
    for kind, nodes in graph.node_items():
        for name, rows in nodes.items():
            features[kind, name, None] = store(kind, name, rows=rows)
    for kind, given in graph.edge_items():
        sources, destinations = given.edge_index
        order = destinations.argsort(stable=True)  # The sampler wants them by destination.
        starts = np.searchsorted(destinations[order].numpy(), np.arange(given.size(1) + 1))
        lists = store(*kind, "sources", rows=sources[order]), store(*kind, "starts", rows=starts)
        edges.put_edge_index(lists, kind, "csc", size=given.size())
        features[kind, "edge_attr", None] = store(*kind, "stars", rows=given.edge_attr[order])
    return fairfetch.pyg.NeighborLoader(features, edges, [-1, -1], "user", batch_size=BATCH)


def local_loader(graph: Any) -> Iterator[Any]:
    """PyG's own loader needs pyg-lib. Without it, each batch is all the graph, its seeds first."""
    if pyg.typing.WITH_PYG_LIB:
        yield from pyg.loader.NeighborLoader(graph, [-1, -1], "user", batch_size=BATCH)
        return
    for first in range(0, USERS, BATCH):
        batch = graph.subgraph({"user": torch.arange(USERS).roll(-first)})
        batch["user"].batch_size = BATCH
        yield batch


def train(batches: Iterable[Any]) -> float:
    def layer(inputs: int, outputs: int) -> Any:
        kinds = RATES, RATED_BY
        return pyg.nn.HeteroConv(
            {kind: pyg.nn.TransformerConv(inputs, outputs, edge_dim=1) for kind in kinds}
        )

    torch.manual_seed(1)
    first, second = layer(GENRES, 16), layer(16, GENRES)
    parameters = [*first.parameters(), *second.parameters()]
    optimizer = torch.optim.Adam(parameters, lr=0.02, eps=1e-5)
    for _ in range(EPOCHS):
        for batch in batches:
            edges, seeds = (batch.edge_index_dict, batch.edge_attr_dict), batch["user"].batch_size
            hidden = {kind: rows.tanh() for kind, rows in first(batch.x_dict, *edges).items()}
            scores = second(hidden, *edges)["user"]
            loss = torch.nn.functional.cross_entropy(scores[:seeds], batch["user"].y[:seeds])
            optimizer.zero_grad()
            loss.backward()
            optimizer.step()
    return float(loss.item())


def main() -> None:
    torch.manual_seed(0)
    graph = local_graph()
    with fairfetch.Job() as job:
        print(f"loss from far memory {train(far_loader(job, graph)):.5f}")
    print(f"loss from local memory {train(list(local_loader(graph))):.5f}")


if __name__ == "__main__":
    main()
