"""The loader goes by present edges and weights, and never guesses what a feature's rows mean."""

import functools
import pickle

import numpy as np
import pytest
import torch
from torch_geometric import sampler as pygs
from torch_geometric.loader import LinkLoader, NodeLoader

import fairfetch
from fairfetch import Graph
from fairfetch.pyg import FeatureStore, GraphStore, NeighborLoader, NeighborSampler

RATES = "user", "rates", "film"
by_destination = functools.partial(Graph, by_destination=True)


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
    causes = "reversed", *["from_edges has sorted the edges"] * 2
    for chunks, cause in zip([(low, high), (high, low), (low[::-1], high)], causes):
        graph, pairs = build(*chunks)
        with pytest.raises(ValueError, match=cause):
            check(graph, pairs)
        check(by_destination(graph.indptr, graph.indices), np.sort(pairs))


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
    built = Graph.from_edges(job, "ring", [ring, ring[::-1]])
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


def nodes_of(loader):
    return [node for batch in loader for node in batch.n_id.tolist()]


@pytest.mark.parametrize("weights", [None, "edge_weight"])
def test_equal_edges_in_other_tables_take_the_place_of_the_old(job, weights):
    old, new = (job.store(name, [1, 2], writable=True, replace=True) for name in ("old", "new"))
    edges = edges_of((old, starts := np.array([0, 1, 2, 2])), "csc")
    store = FeatureStore({"edge_weight": np.ones(2)})
    loader = NeighborLoader(store, edges, [1], [0], weight_attr=weights)
    edges.put_edge_index((new, starts), None, "csc")
    old[0] = 2
    assert nodes_of(loader) == [0, 1]


def test_a_pass_draws_by_weights_that_were_put_since():
    graph = by_destination(np.array([0, 2, 2, 2]), np.array([1, 2]))
    store = FeatureStore({"edge_weight": np.array([1.0, 0.0])})
    loader = NeighborLoader(store, graph, [1], [0], weight_attr="edge_weight")
    store.put_tensor(np.array([0.0, 1.0]), None, "edge_weight", None)
    assert nodes_of(loader) == [0, 2]


@pytest.mark.parametrize("nodes", [4, 5])
def test_edges_with_no_size_go_by_x_in_every_pass(nodes):
    edges = edges_of(torch.tensor([[3], [0]]), "coo")
    loader = NeighborLoader(FeatureStore({"x": np.zeros(nodes)}), edges, [1], [0, 3])
    edges.put_edge_index(torch.tensor([[2], [0]]), None, "coo")
    assert nodes_of(loader) == [0, 2, 3]


@pytest.mark.parametrize("shuffle", [False, True])
def test_a_pass_over_all_nodes_has_those_that_were_appended(job, shuffle):
    x = job.store("x", np.zeros(3), writable=True, replace=True)
    edges = edges_of(torch.tensor([[1], [0]]), "coo")
    loader = NeighborLoader(FeatureStore({"x": x}), edges, [0], shuffle=shuffle)
    x.append([0])
    assert sorted(nodes_of(loader)) == [0, 1, 2, 3]
    x.append([0])
    assert len(loader) == 5


@pytest.mark.parametrize("layout, ends", [("coo", [0, 1]), ("csc", [0, 1, 2, 2])])
def test_workers_persist_only_while_their_edges_do(layout, ends):
    edges = edges_of((sources := np.array([1, 2]), np.array(ends)), layout)
    loader = NeighborLoader(FeatureStore(), edges, [1], [0], num_workers=1, persistent_workers=True)
    assert nodes_of(loader) == [0, 1]
    workers = loader._iterator
    assert nodes_of(loader) == [0, 1] and loader._iterator is workers
    sources[0] = 2
    assert nodes_of(loader) == [0, 2]


def test_removed_edges_do_not_end_a_pass_in_silence(job):
    tables = [job.store(name, [0], writable=True, replace=True) for name in ("from", "to")]
    edges = edges_of(tables, "coo", size=(3, 3))
    stores = FeatureStore({"x": np.zeros((3, 1))}), edges
    loader = NodeLoader(stores, NeighborSampler(edges, [-1]), torch.tensor([0]))
    edges.remove_edge_index(None, "coo")
    with pytest.raises(KeyError, match="were removed"):
        list(loader)


def test_a_sampler_takes_no_weights_for_edges_that_were_moved(job):
    graph = Graph.from_edges(job, "moved", [([1, 0], [0, 1])])
    with pytest.raises(ValueError, match="from_edges has sorted the edges"):
        NeighborSampler(graph, [1], weights={None: np.array([1.0, 0.0])})


@pytest.mark.parametrize("is_copied", [False, True])
def test_a_graph_store_loads_as_release_0_3_0_pickled_it(is_copied):
    graph = by_destination(np.array([0, 2, 2, 2]), np.array([1, 2]), np.array([0.0, 1.0]))
    edges = edges_of(torch.tensor([[2], [0]]), "coo") if is_copied else GraphStore({None: graph})
    edges._relations[None] = edges._relation(None)._replace(originals=(3, 3))  # It was the size.
    del edges._summaries, edges._checks_directions, edges._relations[None].graph.by_destination
    loaded = pickle.loads(pickle.dumps(edges))
    assert nodes_of(NeighborLoader(FeatureStore(), loaded, [2], [0])) == [0, 2]


def test_a_pass_has_the_edges_of_a_new_type():
    edges = edges_of((np.array([0]), np.array([0])), "coo", RATES, size=(2, 1))
    loader = NeighborLoader(FeatureStore(), edges, [-1], ("film", [0]))
    choosy = NeighborLoader(FeatureStore(), edges, {RATES: [-1]}, ("film", [0]))
    assert list(loader)[0].num_edges == 1
    edges.put_edge_index((np.array([1]), np.array([0])), ("user", "buys", "film"), "coo")
    assert list(loader)[0]["user"].n_id.tolist() == [0, 1]
    for _ in range(2):
        with pytest.raises(ValueError, match="buys"):
            list(choosy)


@pytest.mark.parametrize("index", [None, torch.arange(3)])
def test_persistent_workers_read_the_present_features(writable, index):
    store = FeatureStore({"x": writable("old", np.zeros((3, 2)))})
    graph = by_destination(np.array([0, 2, 2, 2]), np.array([1, 2]))
    workers = {"num_workers": 1, "persistent_workers": True, "multiprocessing_context": "fork"}
    loader = NeighborLoader(store, graph, [-1], [0], filter_per_worker=True, **workers)
    assert not list(loader)[0].x.any()
    store.put_tensor(writable("new", np.ones((3, 2))), None, "x", index)
    assert list(loader)[0].x.all()


@pytest.fixture
def stores_with_lonely_films():
    features = FeatureStore({("user", "x"): np.eye(2), ("film", "x"): np.eye(5)})
    return features, edges_of((np.arange(2), np.arange(2)), "coo", RATES, size=(2, 2))


def test_negative_samples_reach_the_nodes_with_no_edges(stores_with_lonely_films):
    torch.manual_seed(0)
    ours, links = NeighborSampler(stores_with_lonely_films[1], [1]), torch.tensor([[0], [0]])
    negatives = pygs.NegativeSampling("binary", 500)
    (batch,) = LinkLoader(stores_with_lonely_films, ours, (RATES, links), neg_sampling=negatives)
    assert sorted(batch["film"].n_id.tolist()) == [0, 1, 2, 3, 4]


@pytest.mark.filterwarnings("ignore:Using 'NeighborSampler' without")
def test_pygs_sampler_gets_a_list_for_each_of_them(stores_with_lonely_films):
    (starts,) = pygs.NeighborSampler(stores_with_lonely_films, [1]).colptr_dict.values()
    assert starts.tolist() == [0, 1, 2, 2, 2, 2]


@pytest.mark.parametrize("name", ["y", "node_rank"])
def test_a_feature_that_names_nodes_is_never_read_by_edge(name):
    graph = by_destination(np.array([0, 2, 3]), np.array([0, 1, 0]))  # The third node is not in it.
    (batch,) = NeighborLoader(FeatureStore({"x": np.eye(3), name: np.arange(3)}), graph, [-1], [1])
    assert batch[name].tolist() == [1, 0]


@pytest.mark.filterwarnings("ignore:the matrix subclass")
def test_persistent_workers_read_features_of_any_class_of_array():
    store, graph = FeatureStore({"x": np.matrix([[7.0]])}), Graph(np.array([0, 1]), np.array([0]))
    workers = {"num_workers": 1, "persistent_workers": True, "multiprocessing_context": "fork"}
    (batch,) = NeighborLoader(store, graph, [-1], [0], filter_per_worker=True, **workers)
    assert batch.x.tolist() == [[7]]
