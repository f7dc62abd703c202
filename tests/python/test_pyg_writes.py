"""No batch has rows or edges from before a write that its loop has made."""

import numpy as np
import pytest
import torch
from torch_geometric.loader import LinkLoader, NodeLoader

import fairfetch
from fairfetch.pyg import FeatureStore, GraphStore, NeighborSampler

NODES, BATCHES = 32, 8
SEEDS = torch.arange(NODES)
LINKS = torch.stack([SEEDS, SEEDS])
RING = fairfetch.Graph(np.arange(NODES + 1), np.roll(np.arange(NODES), 1), by_destination=True)


@pytest.fixture
def job():
    with fairfetch.Job() as attached:
        yield attached


def our_nodes(store, graph, **options):
    return fairfetch.pyg.NeighborLoader(store, graph, [1], SEEDS, batch_size=4, **options)


def our_links(store, graph, **options):
    return fairfetch.pyg.LinkNeighborLoader(store, graph, [1], LINKS, batch_size=4, **options)


def pygs_nodes(store, graph, **options):
    return NodeLoader((store, None), NeighborSampler(graph, [1]), SEEDS, batch_size=4, **options)


def pygs_links(store, graph, **options):
    sampler = NeighborSampler(graph, [1])
    return LinkLoader((store, None), sampler, (None, LINKS), batch_size=4, **options)


def history(job):
    return job.store("history", np.zeros((NODES, 2), np.float32), writable=True, replace=True)


def check_features(batches, table):
    table[:], seen = 0, []
    for turn, batch in enumerate(batches):
        seen += batch.x.unique().tolist()
        table[:] = turn + 1
    assert seen == list(range(BATCHES))


@pytest.mark.parametrize("make", [our_nodes, our_links])
@pytest.mark.parametrize("options", [
    {},
    {"filter_per_worker": True},
    {"num_workers": 2},
    {"num_workers": 2, "filter_per_worker": True},
    {"num_workers": 1, "filter_per_worker": True, "persistent_workers": True},
])
def test_our_loaders_read_writable_features_in_the_batchs_turn(job, make, options):
    store = FeatureStore({"x": np.zeros((NODES, 2), np.float32)})
    batches = make(store, RING, **options)
    assert len(list(batches)) == BATCHES
    store.put_tensor(table := history(job), None, "x", None)
    for _ in range(2):
        check_features(batches, table)


@pytest.mark.parametrize("make", [pygs_nodes, pygs_links])
def test_the_workers_of_pygs_loaders_are_refused_writable_features(job, make):
    store = FeatureStore({"x": (table := history(job))})
    with pytest.raises(ValueError, match="could be stale: give the loader filter_per_worker=False"):
        next(iter(make(store, RING, num_workers=1)))
    check_features(make(store, RING), table)
    check_features(make(store, RING, num_workers=1, filter_per_worker=False), table)
    sealed = FeatureStore({"x": job.store("sealed", table[:], replace=True)})
    assert len(list(make(sealed, RING, num_workers=1))) == BATCHES


@pytest.mark.parametrize("make", [our_nodes, our_links, pygs_nodes, pygs_links])
@pytest.mark.parametrize("vouching", [{"copy": True}, {"reuses_memory": False}])
def test_lookahead_reads_no_writable_features_ahead(job, make, vouching):
    batches = make(FeatureStore({"x": (table := history(job))}), RING)
    check_features(fairfetch.Lookahead(batches, {table: "n_id"}, **vouching), table)


def changing_graph(job, kind):
    """A graph, and a function that makes one vertex the neighbour that all others draw."""
    zeros = np.zeros(NODES, np.int64)
    if kind == "weights":
        table = job.store("weights", np.ones(NODES * NODES), writable=True, replace=True)
        everyone = np.tile(np.arange(NODES), NODES)
        graph = fairfetch.Graph(np.arange(NODES + 1) * NODES, everyone, table, by_destination=True)
        return graph, lambda vertex: table.__setitem__(slice(None), (everyone == vertex) * 1.0)
    table, graph = job.store("sources", zeros, writable=True, replace=True), GraphStore()
    graph.put_edge_index((table, np.arange(NODES + (kind == "csc"))), None, kind)
    return graph, lambda vertex: table.__setitem__(slice(None), vertex)


@pytest.mark.parametrize("kind", ["csc", "coo", "weights"])
@pytest.mark.parametrize("make, workers", [
    (our_nodes, 0), (our_nodes, 2), (our_links, 2), (pygs_nodes, 0)
])
@pytest.mark.parametrize("filters", [False, True])
def test_writable_edges_are_sampled_in_the_batchs_turn(job, kind, make, workers, filters):
    graph, point_at = changing_graph(job, kind)
    point_at(0)
    seen, store = [], FeatureStore({"x": history(job)})
    batches = make(store, graph, num_workers=workers, filter_per_worker=filters)
    for turn, batch in enumerate(batches):
        seen += batch.n_id[batch.edge_index[0]].unique().tolist()
        point_at(turn + 1)
    assert seen == list(range(BATCHES))


@pytest.mark.parametrize("kind", ["csc", "coo", "weights"])
def test_the_workers_of_pygs_loaders_are_refused_writable_edges(job, kind):
    store, graph = FeatureStore({"x": np.zeros((NODES, 1))}), changing_graph(job, kind)[0]
    with pytest.raises(ValueError, match="could be stale: give the loader num_workers=0"):
        next(iter(pygs_nodes(store, graph, num_workers=1, filter_per_worker=False)))
