"""The loader goes by present edges and weights, and never guesses what a feature's rows mean."""

import numpy as np
import pytest
import torch
from torch_geometric.loader import NodeLoader

import fairfetch
from fairfetch import Graph
from fairfetch.pyg import FeatureStore, GraphStore, NeighborLoader, NeighborSampler

RATES = "user", "rates", "film"


@pytest.fixture
def job():
    with fairfetch.Job() as attached:
        yield attached


@pytest.fixture(params=["far", "local"])
def writable(request, job):
    if request.param == "local":
        return lambda name, rows: np.array(rows)
    return lambda name, rows: job.store(name, rows, writable=True, replace=True)


def edges_of(index, layout, edge_type=None, **options):
    edges = GraphStore()
    edges.put_edge_index(index, edge_type, layout, **options)
    return edges


@pytest.mark.parametrize("is_new", [False, True])
@pytest.mark.parametrize(
    "layout, before, after", [("csc", [0, 2, 3], [0, 1, 3]), ("coo", [0, 0, 1], [0, 1, 1])]
)
def test_a_pass_has_the_present_edges(writable, layout, before, after, is_new):
    users, films = writable("users", [0, 1, 2]), writable("films", before)
    edges = edges_of((users, films), layout, RATES, size=(4, 2))
    loader = NeighborLoader(FeatureStore(), edges, [-1], ("film", [0]))
    assert list(loader)[0]["user"].n_id.tolist() == [0, 1]
    users[:], films[:] = [3, 1, 2], after
    loader = NeighborLoader(FeatureStore(), edges, [-1], ("film", [0])) if is_new else loader
    assert list(loader)[0]["user"].n_id.tolist() == [3]


@pytest.mark.parametrize("layout, ends", [("coo", [0] * 10), ("csc", [0] + [10] * 11)])
def test_a_pass_draws_by_the_present_weights(writable, layout, ends):
    edges = edges_of((np.arange(1, 11), np.array(ends)), layout, size=(11, 11))
    weights = writable("weights", [1.0] * 5 + [0.0] * 5)
    store = FeatureStore({"edge_weight": weights})
    loader = NeighborLoader(store, edges, [5], [0], weight_attr="edge_weight")
    assert sorted(list(loader)[0].e_id.tolist()) == [0, 1, 2, 3, 4]
    weights[:] = 1 - weights[:]
    assert sorted(list(loader)[0].e_id.tolist()) == [5, 6, 7, 8, 9]


def test_each_sample_has_the_edges_that_were_appended(job):
    tables = [job.store(name, [0], writable=True, replace=True) for name in ("from", "to")]
    edges = edges_of(tables, "coo", size=(3, 3))
    stores = FeatureStore({"x": np.zeros((3, 1))}), edges
    loader = NodeLoader(stores, NeighborSampler(edges, [-1]), torch.tensor([0]))
    assert list(loader)[0].n_id.tolist() == [0]
    job.table("from").append([2])
    job.table("to").append([0])
    assert list(loader)[0].n_id.tolist() == [0, 2]


@pytest.mark.parametrize("edge_type", [None, ("user", "pays", "user")])
def test_a_built_graph_has_edge_features_only_in_an_order_that_is_known(job, edge_type):
    def check(graph, pairs):
        store = FeatureStore({(edge_type, "edge_attr"): pairs})
        seeds = np.arange(10) if edge_type is None else ("user", np.arange(10))
        (batch,) = NeighborLoader(store, GraphStore({edge_type: graph}), [-1], seeds, batch_size=10)
        (found,) = batch.edge_stores
        assert found.edge_attr.tolist() == (found.edge_index[1] * 10 + found.edge_index[0]).tolist()
        assert len(found.edge_attr) == 100

    def build(*chunks):
        Graph.from_edges(job, "built", [np.divmod(each, 10) for each in chunks], replace=True)
        return Graph.open(job, "built"), np.concatenate(chunks)

    low, high = np.split(np.arange(100), 2)
    check(*build(low, high))
    for chunks in (high, low), (low[::-1], high):
        graph, pairs = build(*chunks)
        with pytest.raises(ValueError, match="from_edges has sorted the edges"):
            check(graph, pairs)
        check(Graph(graph.indptr, graph.indices), np.sort(pairs))


@pytest.mark.parametrize("name", ["feat", "pos", "tf", "batch"])
def test_a_feature_as_long_as_the_edges_is_theirs(name):
    edges = edges_of(np.divmod(np.arange(100), 10), "coo", size=(10, 10))
    store = FeatureStore({"x": np.zeros((10, 1)), name: np.arange(100)})
    (batch,) = NeighborLoader(store, edges, [-1], [7])
    assert batch[name].tolist() == batch.e_id.tolist()
    with pytest.raises(ValueError, match="could be of either"):
        NeighborLoader(FeatureStore({"x": np.zeros(100), name: np.zeros(100)}), edges, [-1], [7])


def test_a_pass_over_all_nodes_has_those_without_edges(job):
    ring = np.arange(90), np.roll(np.arange(90), 1)
    store = FeatureStore({"x": np.arange(100), "y": np.arange(100)})
    loader = NeighborLoader(store, edges_of(ring, "coo"), [5], batch_size=32)
    assert [int(y) for batch in loader for y in batch.y[:batch.batch_size]] == list(range(100))
    built = Graph.from_edges(job, "ring", [ring])
    with pytest.raises(ValueError, match="'x' has 100 rows, but the graph has 90 nodes"):
        NeighborLoader(FeatureStore({"x": np.arange(100)}), built, [5])


def test_the_workers_of_a_seeded_sampler_draw_apart():
    edges = edges_of((np.arange(1000), np.zeros(1000, int)), "coo")
    sampler = NeighborSampler(edges, [5])
    sampler.rng = np.random.default_rng(1)
    stores = FeatureStore({"x": np.zeros((1000, 1))}), edges
    loader = NodeLoader(stores, sampler, torch.zeros(4).long(), num_workers=2)

    def samples():
        torch.manual_seed(1)
        return [tuple(batch.n_id.tolist()) for _ in range(2) for batch in loader]

    assert len(set(first := samples())) == 8 and samples() == first
