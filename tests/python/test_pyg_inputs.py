"""A loader follows each input to its present value, and refuses one that could mean two things."""

import pickle
import threading

import numpy as np
import pandas as pd
import pytest
import torch
from torch.utils import data

import fairfetch
from fairfetch import Graph
from fairfetch.pyg import FeatureStore, GraphStore, LinkNeighborLoader, NeighborLoader

NODES = np.arange(12)
RING = np.stack([np.roll(NODES, -1), NODES])
TWO_RINGS = np.hstack([RING, [np.roll(NODES, -2), NODES]])
PERSISTENT = {"num_workers": 1, "persistent_workers": True}


@pytest.fixture
def job():
    with fairfetch.Job() as attached:
        yield attached


def built(job, edge_index):
    return Graph.from_edge_index(job, "graph", edge_index, replace=True, progress=False)


def zeros(count=len(NODES), **others):
    return FeatureStore({"x": np.zeros((count, 1))} | others)


def strides(batches):
    """How far ahead of its destination each edge's source is."""
    ends = np.hstack([batch.n_id[batch.edge_index] for batch in batches])
    return set((ends[0] - ends[1]) % len(NODES))


def test_weights_in_the_order_of_edge_index_are_read_in_each_batchs_turn(job):
    weights = job.store("weights", np.repeat([1.0, 0.0], 12), writable=True, replace=True)
    store, graph = zeros(edge_weight=weights), built(job, TWO_RINGS)
    batches = iter(NeighborLoader(store, graph, [1], weight_attr="edge_weight"))
    assert strides([next(batches)]) == {1}
    weights[:] = 1 - weights[:]
    assert strides(batches) == {2}


def test_a_graph_keeps_its_weights_if_the_last_node_has_no_edge(job):
    graph = built(job, TWO_RINGS)
    graph.weights = 1.0 * (graph._edge_ids[:] >= 12)
    assert strides(NeighborLoader(zeros(13), graph, [2], NODES)) == {2}


def test_seeds_links_and_labels_are_no_writable_tables(job):
    graph = built(job, RING)
    ids = job.store("ids", NODES, writable=True, replace=True)
    links = job.store("links", RING, writable=True, replace=True)
    for make, inputs in [
        (NeighborLoader, [ids]),
        (LinkNeighborLoader, [links]),
        (LinkNeighborLoader, [(ids, ids)]),
        (LinkNeighborLoader, [RING, ids]),
    ]:
        with pytest.raises(TypeError, match="can't be a writable table"):
            make(zeros(), graph, [1], *inputs)
    with pytest.raises(TypeError, match="one writable table"):
        GraphStore().put_edge_index(links, None, "coo")


@pytest.mark.parametrize("options", [{}, PERSISTENT])
@pytest.mark.parametrize("is_far", [False, True])
def test_a_pass_has_the_arrays_that_its_graph_was_given_since(job, options, is_far):
    def stored(name, ids):
        return job.store(name, ids, replace=True) if is_far else ids

    graph = Graph(np.arange(13), stored("first", RING[0]), by_destination=True)
    edges = GraphStore({None: graph})
    loader = NeighborLoader(zeros(), edges, [1], **options)
    assert strides(loader) == {1}
    graph.indices = stored("second", np.roll(NODES, -2))
    assert strides(loader) == {2}
    assert edges.get_edge_index(None, "csc")[0].tolist() == graph.indices[:].tolist()


def test_persistent_workers_draw_new_nodes_as_negatives(job):
    buys = "user", "buys", "item"
    store = FeatureStore({("user", "x"): np.zeros(12), ("item", "x"): np.zeros(12)})
    edges = GraphStore({buys: built(job, RING)})
    loader = LinkNeighborLoader(store, edges, [1], buys, neg_sampling="binary", **PERSISTENT)
    list(loader)
    store.put_tensor(np.zeros(100_000), "item", "x", None)
    assert max(batch["item"].n_id.max() for batch in loader) >= 12


def test_columns_that_go_by_labels_are_refused_or_read_by_place(job):
    frame = pd.DataFrame({"from": TWO_RINGS[0], "to": TWO_RINGS[1]}, index=np.arange(24)[::-1])
    graph = built(job, (frame["from"], frame["to"]))
    for use in [
        lambda: Graph(np.arange(13) * 2, frame["from"]),
        lambda: GraphStore().put_edge_index((frame["from"], frame["to"]), None, "coo"),
        lambda: built(job, frame.T),
        lambda: graph.batches([[0]], [1], [frame["from"]]),
        lambda: LinkNeighborLoader(zeros(), graph, [1], frame.T),
    ]:
        with pytest.raises(TypeError, match="goes by its labels"):
            use()
    store = zeros(edge_weight=pd.Series(np.repeat([1.0, 0.0], 12), frame.index))
    assert strides(NeighborLoader(store, graph, [1], weight_attr="edge_weight")) == {1}


def test_a_directed_graph_must_say_that_it_is_by_destination():
    lists = np.arange(13), RING[0]
    with pytest.raises(ValueError, match="reversed"):
        NeighborLoader(zeros(), Graph(*lists), [1])
    assert strides(NeighborLoader(zeros(), Graph(*lists, by_destination=True), [1])) == {1}
    with pytest.raises(ValueError, match="backwards"):
        Graph(*lists, by_destination=True).walk([0], 1)


@pytest.mark.parametrize("change", ["indices", "weights", "writable"])
def test_an_undirected_graph_is_taken_only_while_it_is_one(job, change):
    graph = Graph(np.arange(13), NODES ^ 1)
    loader = NeighborLoader(zeros(), graph, [1])
    assert strides(loader) == {1, 11}
    if change == "indices":
        graph.indices[0] = 2
    elif change == "weights":
        graph.weights = NODES % 2 * 2.0
    else:
        graph.indices = job.store("indices", graph.indices, writable=True, replace=True)
    with pytest.raises(ValueError, match="reversed"):
        list(loader)


def test_a_store_that_release_0_8_0_pickled_keeps_its_direction():
    edges = GraphStore({None: (graph := Graph(np.arange(13), RING[0], by_destination=True))})
    del edges._checks_directions, graph.by_destination
    assert strides(NeighborLoader(zeros(), pickle.loads(pickle.dumps(edges)), [1])) == {1}


@pytest.mark.parametrize("is_old", [False, True])
def test_weights_that_differ_on_the_way_back_never_pass_for_undirected(job, is_old):
    random = np.random.default_rng(1)
    for _ in range(30):
        one, other = random.permutation(30)[:8].reshape(2, 4)
        edges = np.r_[one, other], np.r_[other, one], np.repeat([2.0, 0], 4)
        graph = Graph.from_edges(job, "graph", [edges], replace=True, progress=False)
        if is_old:  # As 0.8.0 marked one such graph in six.
            content = graph.indices.region.gather(0, graph.indices.region.size_bytes).ravel().copy()
            content[33] = 1
            region = job.create("graph", len(content), "sealed", replace=True)
            region.scatter(0, content)
            region.seal()
            graph = Graph.open(job, "graph")
        with pytest.raises(ValueError, match="reversed"):
            GraphStore({None: graph})


def test_a_feature_learns_once_it_is_unfrozen(job):
    rows = torch.nn.Parameter(torch.ones(12, 2), requires_grad=False)
    loader = NeighborLoader(FeatureStore({"x": rows}), built(job, RING), [1])
    assert not next(iter(loader)).x.requires_grad
    rows.requires_grad_()
    rows.data = rows.data.double()
    next(iter(loader)).x.sum().backward()
    assert rows.grad.sum() == 4


def test_a_transform_that_fails_costs_only_its_batch(job):
    loader = NeighborLoader(
        zeros(), built(job, RING), [0], transform=lambda batch: 12 // int(batch.n_id - 3)
    )
    batches, seen = iter(loader), []
    with pytest.raises(ZeroDivisionError):
        seen.extend(batches)
    assert len(seen) == 3 and len(list(batches)) == 8


def test_a_pass_whose_sampling_failed_never_says_that_it_is_over(job):
    batches = iter(NeighborLoader(zeros(), built(job, RING), [1], [0, 99, 1]))
    with pytest.raises(IndexError):
        list(batches)
    with pytest.raises(RuntimeError, match="ended by IndexError"):
        next(batches)


def test_a_sampler_of_the_programs_own_runs_in_the_loops_thread_and_turn(job):
    seen = []

    def draws():
        for node in range(4):
            assert threading.current_thread() is threading.main_thread() and len(seen) == node
            yield [node]

    for batch in NeighborLoader(zeros(), built(job, RING), [0], batch_sampler=draws()):
        seen.append(int(batch.n_id))
    assert seen == [0, 1, 2, 3]


@pytest.mark.parametrize("count", [12, 200])
def test_a_sampler_keeps_its_order_and_no_thread_draws_from_its_generator(job, count):
    def sampler():
        return data.RandomSampler(range(40), True, count, torch.Generator().manual_seed(1))

    def seen(make):
        batches = iter(make(sampler=(own := sampler())))
        return [(int(each), own.generator.get_state().sum()) for each in batches]

    def ours(**options):
        nodes = NeighborLoader(zeros(40), built(job, RING), [0], **options)
        return (each.n_id for each in nodes)

    assert seen(ours) == seen(lambda **options: data.DataLoader(range(40), **options))


def test_a_shuffled_pass_draws_its_whole_order_for_its_first_batch(job):
    shared = torch.Generator()
    batches = iter(NeighborLoader(zeros(), built(job, RING), [0], shuffle=True, generator=shared))
    next(batches)
    state = shared.get_state()
    assert len(list(batches)) == 11 and torch.equal(shared.get_state(), state)


def test_rows_that_are_put_into_a_frame_are_kept():
    store = FeatureStore({"x": pd.DataFrame({"count": [1, 2], "part": [0.5, 0.5]}, [1, 0])})
    store.put_tensor(np.array([[7, 0.25]]), None, "x", np.array([0]))
    assert store.get_tensor(None, "x", None).tolist() == [[7, 0.25], [2, 0.5]]


def test_a_stored_graph_that_release_0_8_0_pickled_can_be_walked(job):
    graph = built(job, np.hstack([RING, RING[::-1]]))
    graph._is_undirected = True
    del graph.by_destination
    assert pickle.loads(pickle.dumps(graph)).walk([0], 1)[0, 1] in (1, 11)


def test_nodes_may_be_appended_during_a_pass(job):
    x, y = (job.store(name, NODES, writable=True, replace=True) for name in "xy")
    seen = []
    for batch in NeighborLoader(FeatureStore({"x": x, "y": y}), built(job, RING), [0]):
        (x, y)[len(seen) % 2].append([-1])
        seen.append(int(batch.y))
    assert seen == NODES.tolist()
