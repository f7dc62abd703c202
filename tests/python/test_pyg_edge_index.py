"""A graph that is built from an `edge_index` gives the batches that PyG gives."""

import pickle

import numpy as np
import pytest
import torch
from torch_geometric import data, loader, nn, utils

import fairfetch
from fairfetch import Graph
from fairfetch.pyg import (
    FeatureStore, GraphStore, LinkNeighborLoader, NeighborLoader, NeighborSampler
)

NODES, EDGES = 60, 200
RATES = "user", "rates", "film"


@pytest.fixture
def job():
    with fairfetch.Job() as attached:
        yield attached


def random_data(seed):
    """It is directed, and has repeated edges, loops, and last nodes without edges."""
    torch.manual_seed(seed)
    edge_index = torch.randint(NODES - 5, (2, EDGES))
    edge_index[:, 7], edge_index[:, 9] = edge_index[:, 8], 3
    return data.Data(torch.rand(NODES, 4), edge_index, torch.rand(EDGES, 3))


def stored(job, local):
    Graph.from_edge_index(job, "random", local.edge_index, replace=True)
    edge_attr = job.store("edge_attr", local.edge_attr.numpy(), replace=True)
    return FeatureStore({"x": local.x, "edge_attr": edge_attr}), Graph.open(job, "random")


@pytest.mark.parametrize("seed", range(6))
def test_batches_have_the_subgraphs_that_pyg_finds(job, seed):
    local, hops = random_data(seed), 1 + seed % 3
    model = nn.GAT(4, 8, hops, edge_dim=3, add_self_loops=False)
    whole = model(local.x, local.edge_index, edge_attr=local.edge_attr)
    store, graph = pickle.loads(pickle.dumps(stored(job, local)))
    batches = list(NeighborLoader(store, graph, [-1] * hops, batch_size=7, shuffle=True))
    assert sum(batch.batch_size for batch in batches) == NODES
    for batch in batches:
        seeds = batch.n_id[:batch.batch_size]
        nodes, *_, is_kept = utils.k_hop_subgraph(
            seeds, hops, local.edge_index, num_nodes=NODES, directed=True
        )
        assert sorted(batch.n_id.tolist()) == nodes.tolist()
        assert sorted(batch.e_id.tolist()) == is_kept.nonzero().flatten().tolist()
        assert torch.equal(batch.n_id[batch.edge_index], local.edge_index[:, batch.e_id])
        found = model(batch.x, batch.edge_index, edge_attr=batch.edge_attr)
        torch.testing.assert_close(found[:batch.batch_size], whole[seeds])


@pytest.mark.parametrize("spell", [
    lambda job, rows: rows.astype(np.int32),
    lambda job, rows: rows.tolist(),
    lambda job, rows: [job.store(f"row{at}", rows[at], replace=True) for at in range(2)],
])
@pytest.mark.parametrize("count", [0, 2, 3, 300_000])
def test_an_edge_index_of_any_kind_and_length_is_kept_whole(job, spell, count):
    rows = np.random.default_rng(count).integers(1000, size=(2, count))
    graph = Graph.from_edge_index(job, "kinds", spell(job, rows), vertex_count=1000, replace=True)
    (batch,) = NeighborLoader(FeatureStore(), graph, [-1], batch_size=1000)
    assert np.array_equal(batch.edge_index[:, batch.e_id.argsort()], rows)


@pytest.mark.parametrize("given, cause", [
    (torch.zeros(5, 2).long(), r"two rows of one length, not this Tensor\[5, 2\]"),
    (torch.zeros(2).long(), "two rows"),
    (([0, 1], [1]), "two rows"),
    (None, "two rows"),
    (torch.zeros(2, 5), "integers"),
    ([[0, 1], [1, -1]], "from 1 to -1, has the target -1"),
])
def test_what_is_no_edge_index_is_refused(job, given, cause):
    with pytest.raises((TypeError, ValueError), match=cause):
        Graph.from_edge_index(job, "refused", given)


def test_edges_are_drawn_by_the_weights_of_their_columns(job):
    store, graph = stored(job, random_data(0))
    store.put_tensor(np.arange(EDGES) % 2, None, "edge_weight", None)
    (batch,) = NeighborLoader(store, graph, [EDGES], weight_attr="edge_weight", batch_size=NODES)
    assert sorted(batch.e_id.tolist()) == list(range(1, EDGES, 2))


@pytest.mark.filterwarnings("ignore:Using 'NeighborSampler' without")
@pytest.mark.parametrize("edge_type", [None, ("user", "pays", "user")])
def test_pygs_sampler_gets_the_edges_ids(job, edge_type):
    local = random_data(1)
    row, _, order = GraphStore({edge_type: stored(job, local)[1]}).csc()
    row, order = (row, order) if edge_type is None else (row[edge_type], order[edge_type])
    assert torch.equal(local.edge_index[0, order], row)


def test_a_walk_never_follows_an_edge_index_backwards(job):
    with pytest.raises(ValueError, match="backwards"):
        Graph.from_edge_index(job, "one way", [[0], [1]]).walk([0], 1)
    both_ways = Graph.from_edge_index(job, "both ways", [[0, 1], [1, 0]])
    assert both_ways.walk([0], 2).tolist() == [[0, 1, 0]]


@pytest.mark.parametrize("columns, features, is_reversed", [
    (([0, 1], [1, 2]), {}, True),
    (([0, 1, 2], [1, 2, 0]), {}, True),
    (([0, 1], [1, 0]), {}, False),
    (([0, 1], [1, 0], [0.5, 0.5]), {}, False),
    (([0, 1], [1, 0], [0.5, 2]), {}, True),
    (([0, 1], [1, 0]), {"edge_attr": np.arange(2)}, True),
])
def test_a_graph_by_source_is_refused_if_pyg_would_reverse_it(job, columns, features, is_reversed):
    Graph.from_edges(job, "by source", [columns], replace=True)
    graph, store = Graph.open(job, "by source"), FeatureStore(features)
    stated = Graph(graph.indptr, graph.indices, graph.weights, by_destination=True)
    list(NeighborLoader(store, stated, [-1]))
    if not is_reversed:
        (batch,) = NeighborLoader(store, graph, [-1], batch_size=2)
        assert sorted(batch.n_id[batch.edge_index].T.tolist()) == [[0, 1], [1, 0]]
        return
    for make in NeighborLoader, LinkNeighborLoader:
        with pytest.raises(ValueError, match="edges reversed.*from_edge_index"):
            make(store, graph, [-1])


@pytest.mark.parametrize("links", [None, torch.tensor([[0, 59, 4, 4, 8], [1, 2, 58, 58, 8]])])
@pytest.mark.parametrize("negatives", [None, "binary", "triplet"])
def test_batches_of_links_are_those_of_pygs_loader_on_local_data(job, links, negatives):
    local, count = random_data(2), EDGES if links is None else 5
    labels = None if negatives == "triplet" else torch.arange(count)
    options = {"neg_sampling": negatives, "batch_size": count}
    edges = GraphStore()
    edges.put_edge_index(local.edge_index, None, "coo", size=(NODES, NODES))
    sampler = NeighborSampler(edges, [-1, -1])
    ours = LinkNeighborLoader(*stored(job, local), [-1, -1], links, labels, **options)
    theirs = loader.LinkLoader(local, sampler, links, labels, **options)
    batches = []
    for each in ours, theirs:
        torch.manual_seed(0)
        batches.append(each(list(range(count))))
    found, wanted = batches
    assert set(found.keys()) - {"num_nodes"} == set(wanted.keys())
    for name in {"x", "edge_label", "input_id"} & set(wanted.keys()):
        rows = (each.n_id.argsort() if name == "x" else slice(None) for each in batches)
        assert torch.equal(found[name][next(rows)], wanted[name][next(rows)])
    for name in {"edge_label_index", "src_index", "dst_pos_index", "dst_neg_index"}:
        if name in wanted:
            assert torch.equal(found.n_id[found[name]], wanted.n_id[wanted[name]])
    assert sorted(found.e_id.tolist()) == sorted(wanted.e_id.tolist())
    assert torch.equal(found.edge_attr, local.edge_attr[found.e_id])


@pytest.mark.parametrize("given", [RATES, (RATES, None), (RATES, [[2, 0, 1], [0, 1, 1]])])
def test_links_of_a_type_have_their_own_labels(job, given):
    graph = Graph.from_edge_index(job, "rates", [[2, 0, 1], [0, 1, 1]], replace=True)
    edges = GraphStore({RATES: graph})
    features = {("user", "x"): np.arange(3), ("film", "x"): np.arange(2)}
    store = FeatureStore(features | {(RATES, "edge_label"): np.arange(3)})
    (batch,) = LinkNeighborLoader(store, edges, [-1], given, [7, 8, 9], batch_size=3)
    users, films = batch[RATES].edge_label_index
    assert batch["user"].x[users].tolist() == [2, 0, 1]
    assert batch["film"].x[films].tolist() == [0, 1, 1]
    assert batch[RATES].edge_label.tolist() == [7, 8, 9]


def test_the_same_seed_gives_the_same_negative_links(job):
    def links():
        torch.manual_seed(1)
        batches = LinkNeighborLoader(*stores, [2], neg_sampling="binary", batch_size=5)
        return [(each.n_id[each.edge_label_index].tolist(), torch.rand(1)) for each in batches]

    stores = stored(job, random_data(3))
    assert links() == links()


@pytest.mark.parametrize("make", [NeighborLoader, LinkNeighborLoader])
def test_a_loader_names_what_it_does_not_support(job, make):
    stores = stored(job, local := random_data(0))
    next(iter(make(*stores, [2], disjoint=False, subgraph_type="directional", is_sorted=True)))
    for name, value in {"time_attr": "t", "disjoint": True, "subgraph_type": "induced"}.items():
        with pytest.raises(TypeError, match=f"don't support {name}="):
            make(*stores, [2], **{name: value})
    with pytest.raises(TypeError, match="FeatureStore and its Graph or GraphStore, not Data"):
        make(local, [2], None)


@pytest.mark.parametrize("workers", [0, 2])
def test_negative_links_between_two_types_are_drawn_from_the_nodes_with_features(job, workers):
    graph = Graph.from_edge_index(job, "rates", [[8, 0, 1], [0, 1, 1]], replace=True)
    store = FeatureStore({("user", "x"): np.arange(12), ("film", "x"): np.arange(3)})
    options = {"neg_sampling_ratio": 200, "batch_size": 3, "num_workers": workers}
    (batch,) = LinkNeighborLoader(store, GraphStore({RATES: graph}), [-1], RATES, **options)
    users, films = batch[RATES].edge_label_index[:, 3:]
    assert set(batch["user"].x[users].tolist()) == set(range(12))
    assert set(batch["film"].x[films].tolist()) == set(range(3))


def test_labels_for_all_links_are_refused_if_the_edges_were_sorted(job):
    graph = Graph.from_edges(job, "sorted", [([2, 0, 1, 0], [0, 2, 0, 1])], replace=True)
    with pytest.raises(ValueError, match="edge_label can't be matched"):
        LinkNeighborLoader(FeatureStore(), graph, [-1], edge_label=[7, 7, 8, 8])


@pytest.mark.parametrize("is_stored", [False, True])
def test_each_layout_of_an_edge_index_tells_its_edges_columns(job, is_stored):
    edges = GraphStore({None: stored(job, local := random_data(4))[1]})
    for _ in range(2):
        *rows, order = edges.coo(store=is_stored)
        assert torch.equal(torch.stack(rows), local.edge_index) and order is None
        starts, destinations, order = edges.csr(store=is_stored)
        sources = torch.repeat_interleave(starts.diff())
        assert torch.equal(torch.stack([sources, destinations]), local.edge_index[:, order])


def test_pygs_own_loaders_get_no_directed_graph_of_from_edges(job):
    graph = Graph.from_edges(job, "by source", [([0, 1], [1, 2])], replace=True)
    for make in lambda: GraphStore({RATES: graph}), lambda: NeighborSampler(graph, [-1]):
        with pytest.raises(ValueError, match="from_edge_index"):
            make()
