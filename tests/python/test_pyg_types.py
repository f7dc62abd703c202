"""The stores behave as PyG expects its stores to, and the loader samples graphs with types."""

import pickle
import sys

import numpy as np
import pytest
import torch
import torch_geometric
from harness import SOURCE, output
from torch_geometric.data import TensorAttr
from torch_geometric.testing import MyFeatureStore, MyGraphStore

import fairfetch
from fairfetch._lookahead import row_stream
from fairfetch._pyg import pyg_features as _pyg_features
from fairfetch.pyg import FeatureStore, GraphStore, NeighborLoader, NeighborSampler
from fairfetch.torch import as_tensor

torch.manual_seed(1)
COUNTS = {"user": 300, "item": 40, "tag": 7}
BUYS, SOLD, KNOWS = ("user", "buys", "item"), ("item", "sold", "user"), ("user", "knows", "user")
MARKS = ("tag", "marks", "item")
EDGES = {
    kind: torch.stack([torch.randint(COUNTS[end] - 1, [count]) for end in kind[::2]])
    for kind, count in [(BUYS, 500), (SOLD, 700), (KNOWS, 900), (MARKS, 60)]
}
X = {kind: torch.rand(COUNTS[kind], 5) for kind in ("user", "item")}  # Tags have no features.
ATTRS = {kind: torch.arange(edges.shape[1]) % 3 / 2 for kind, edges in EDGES.items()}


@pytest.fixture(scope="module")
def far():
    def store(rows, **options):
        return job.store(f"table-{next(numbers)}", rows, **options)

    torch.set_num_threads(1)
    numbers = iter(range(1000))
    with fairfetch.Job(local_bytes=256 << 10) as job:
        yield store


@pytest.fixture(scope="module")
def stores(far):
    features = FeatureStore({(kind, "x"): far(rows) for kind, rows in (X | ATTRS).items()})
    edges = GraphStore()
    for kind, index in EDGES.items():
        edges.put_edge_index(index, kind, "coo", size=[COUNTS[end] for end in kind[::2]])
    return features, edges


def check_subgraph(batch):
    for kind, rows in X.items():
        assert torch.equal(batch[kind].x, rows[batch[kind].n_id])
    for kind, index in EDGES.items():
        ends = [batch[end].n_id[places] for end, places in zip(kind[::2], batch[kind].edge_index)]
        assert torch.equal(torch.stack(ends), index[:, batch[kind].e_id])


def outcome(action, store):
    try:
        return action(store)
    except (KeyError, ValueError, AttributeError) as error:
        return torch.tensor([isinstance(error, KeyError), isinstance(error, ValueError)])


def test_features_answer_as_pygs_reference_store_does(far):
    rows, every, some = X["item"], torch.arange(40), torch.tensor([7, 0])
    attr = TensorAttr("item", "x", every)
    reads = [
        lambda store: store.get_tensor(attr),
        lambda store: store.get_tensor("item", "x"),
        lambda store: store.get_tensor("item", "x", index=some),
        lambda store: store.multi_get_tensor([attr, TensorAttr("item", "x", some[:0])]),
        lambda store: [store["item", "x", None], store["item", "x", :], store["item"]["x"][:]],
        lambda store: [store.view().item.x[some], store["item"].x()],
        lambda store: store.view(group_name="item", index=None).x.more,
        lambda store: store["item"].x == store.view("item", "x"),
        lambda store: [each.attr_name == "x" for each in store.get_all_tensor_attrs()],
    ]
    ours, theirs = FeatureStore(), MyFeatureStore()
    for change in [
        lambda store, place: store.put_tensor(place(rows), attr),
        lambda store, place: tuple(store.get_tensor_size("item", "x")),
        lambda store, place: store.update_tensor(place(-rows), "item", "x", None),
        lambda store, place: store.remove_tensor("item", "x", None),
        lambda store, place: store.remove_tensor("item", "x", None),
        lambda store, place: store.__setitem__(("item", "x", every), place(rows)),
        lambda store, place: store.__delitem__(("item", "x")),
    ]:
        assert change(ours, far) == change(theirs, torch.clone)
        for read in reads:
            torch.testing.assert_close(outcome(read, ours), outcome(read, theirs), rtol=0, atol=0)


@pytest.mark.parametrize("layout", ["coo", "csr", "csc"])
@pytest.mark.parametrize("kind", [BUYS, SOLD])
def test_edges_answer_as_pygs_reference_store_does(far, kind, layout):
    ours, theirs, given = GraphStore(), MyGraphStore(), MyGraphStore()
    size = tuple(COUNTS[end] for end in kind[::2])
    given.put_edge_index(tuple(EDGES[kind]), kind, "coo", size=size)
    index = [each[kind] for each in getattr(given, layout)()[:2]]
    ours[kind, layout, False, size], theirs[kind, layout, False, size] = map(far, index), index
    in_order = torch.stack([each[kind] for each in theirs.coo()[:2]])
    for action in [
        lambda store: store[kind, layout, False, size],
        lambda store: store[KNOWS, layout],
        lambda store: store.csc([KNOWS]),
        lambda store: [store.coo(), store.csr(), store.csc([kind], store=True)],
        lambda store: len(store.get_all_edge_attrs()),
        lambda store: store.remove_edge_index(KNOWS, layout),
    ]:
        torch.testing.assert_close(outcome(action, ours), outcome(action, theirs))
    (batch,) = NeighborLoader(FeatureStore(), ours, [-1], kind[-1], batch_size=300)
    ends = [batch[end].n_id[places] for end, places in zip(kind[::2], batch[kind].edge_index)]
    assert torch.equal(torch.stack(ends)[:, batch[kind].e_id.argsort()], in_order)
    assert {attr.size for attr in ours.get_all_edge_attrs()} == {size}
    del ours[kind, layout], ours[kind, "csc"]
    assert not ours.get_all_edge_attrs()


@pytest.mark.parametrize(
    "options", [{}, {"num_workers": 2}, {"num_workers": 1, "filter_per_worker": True}]
)
def test_each_type_has_its_fanout_and_its_features(stores, options):
    fanouts, seeds = dict.fromkeys(EDGES, [2, 3]) | {KNOWS: [1, 0]}, []
    copies = pickle.loads(pickle.dumps(stores))
    for batch in NeighborLoader(*copies, fanouts, "user", batch_size=64, shuffle=True, **options):
        check_subgraph(batch)
        batch.validate()
        seeds += (asked := batch["user"].n_id[:batch["user"].batch_size]).tolist()
        for kind in EDGES:
            assert torch.equal(batch[kind].x, ATTRS[kind][batch[kind].e_id])
        for kind in SOLD, KNOWS:
            degrees = EDGES[kind][1].bincount(minlength=300)[asked].clamp(max=fanouts[kind][0])
            first_hop = batch[kind].edge_index[1, :batch[kind].num_sampled_edges[0]]
            assert torch.equal(first_hop.bincount(minlength=len(asked)), degrees)
    assert sorted(seeds) == list(range(300))


def test_whole_neighbourhoods_are_those_of_a_search(stores):
    (batch,) = NeighborLoader(*stores, [-1] * 3, ("item", [3, 39]), batch_size=2)
    seen = {kind: torch.zeros(count, dtype=bool) for kind, count in COUNTS.items()}
    seen["item"][[3, 39]] = True
    for hop in range(1, 4):
        taken = {kind: seen[kind[-1]][index[1]] for kind, index in EDGES.items()}
        for kind, mask in taken.items():
            seen[kind[0]][EDGES[kind][0, mask]] = True
            found = batch[kind].e_id[:sum(batch[kind].num_sampled_edges[:hop])]
            assert torch.equal(found.sort()[0], mask.nonzero()[:, 0])
        for kind, mask in seen.items():
            found = batch[kind].n_id[:sum(batch[kind].num_sampled_nodes[:hop + 1])]
            assert torch.equal(found.sort()[0], mask.nonzero()[:, 0])


def test_edges_are_drawn_by_a_feature(stores):
    options = {"replace": True, "weight_attr": "x"}
    (batch,) = NeighborLoader(*stores, [100_000], ("item", [3]), **options)
    weights = ATTRS[BUYS] * (EDGES[BUYS][1] == 3)
    shares = batch[BUYS].e_id.bincount(minlength=500) / 100_000
    torch.testing.assert_close(shares, weights / weights.sum(), rtol=0.15, atol=0)


def test_nodes_beyond_a_built_graph_have_no_edges(far):
    with fairfetch.Job() as job:
        graph = fairfetch.Graph.from_edges(job, "sold", [([0, 0, 5], [1, 2, 3], [0, 1, 1])])
        graph = fairfetch.Graph(graph.indptr, graph.indices, graph.weights, by_destination=True)
        features = FeatureStore({("user", "x"): far(X["user"]), (SOLD, "weight"): graph.weights})
        (batch,) = NeighborLoader(features, GraphStore({SOLD: graph}), [2], "user", batch_size=300)
    assert batch["item"].n_id.tolist() == [2, 3] and batch[SOLD].weight.tolist() == [1, 1]
    assert torch.equal(batch["user"].x, X["user"])


def test_typed_links(stores):
    links, sampler = EDGES[BUYS][:, :50], NeighborSampler(stores[1], [3, 2])
    options = {"neg_sampling": "binary", "batch_size": 50}
    (batch,) = torch_geometric.loader.LinkLoader(stores, sampler, (BUYS, links), **options)
    check_subgraph(batch)
    users, items = batch[BUYS].edge_label_index[:, :50]
    assert torch.equal(torch.stack([batch["user"].n_id[users], batch["item"].n_id[items]]), links)


def test_a_batchs_features_are_read_in_one_call_before_its_turn(stores, monkeypatch):
    def counted(slices):
        calls.append(len(slices))
        return start(slices)

    calls, start = [], row_stream._start_reading
    monkeypatch.setattr(row_stream, "_start_reading", counted)
    monkeypatch.setattr(_pyg_features, "gather", None)
    for done, _ in enumerate(NeighborLoader(*stores, [2, 2], "user", batch_size=60), 1):
        assert len(calls) >= min(done + 1, 5)
    assert calls == [6] * 5


def test_features_that_change_during_a_pass_are_never_stale(stores, far):
    written = far(np.zeros(300), writable=True)
    features = FeatureStore({("user", "written"): written, ("user", "put"): far(np.zeros(300))})
    for step, batch in enumerate(NeighborLoader(features, stores[1], [2], "user", batch_size=60)):
        assert {*batch["user"].written.tolist(), *batch["user"].put.tolist()} == {step}
        written[:], features["user", "put", None] = step + 1, far(np.full(300, step + 1))


def test_what_does_not_fit_a_typed_graph_is_refused(stores):
    features, edges = stores
    for arguments, options, cause in [
        ((features, edges, [2], [1]), {}, "has node types"),
        ((features, edges, [2], ("shop", [1])), {}, "no nodes 'shop'"),
        ((features, edges, {BUYS: [2]}, "user"), {}, "Missing number of neighbors"),
        ((features, edges, [2], "user"), {"weight_attr": "y"}, "no edges have a feature 'y'"),
        ((FeatureStore({"x": X["user"]}), edges, [2], "user"), {}, "needs a node type"),
        ((FeatureStore({(BUYS, "x"): X["user"]}), edges, [2], "user"), {}, "has 300 rows"),
        ((FeatureStore(), GraphStore(), [2], "user"), {}, "must be triples"),
    ]:
        with pytest.raises(ValueError, match=cause):
            list(NeighborLoader(*arguments, **options))
    for node in -1, 300:
        with pytest.raises(IndexError, match=f"node {node}"):
            list(NeighborLoader(features, edges, [2], ("user", [node])))


def test_tensors_of_bfloat16_are_stored_as_they_are(far):
    rows = torch.nn.Parameter(X["item"].bfloat16())
    table = far(iter(rows[:30].split(7)), writable=True)
    table.append(rows[30:])
    with fairfetch.Job() as job:
        blank = job.empty("halves", rows.shape, torch.bfloat16)
        blank[:] = rows
        for each in table, blank:
            torch.testing.assert_close(as_tensor(each[np.arange(40)]), rows.data, rtol=0, atol=0)


def test_the_example():
    lines = output(sys.executable, SOURCE / "examples" / "typed_graph.py").splitlines()
    far_loss, local_loss = (float(line.split()[-1]) for line in lines)
    assert far_loss == pytest.approx(local_loss, abs=0.002)
    assert far_loss < 0.7  # A guess gives 1.39.
