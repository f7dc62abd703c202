"""PyG's loaders get true subgraphs, with their features, from far memory."""

import sys
from typing import Any, Iterator

import numpy as np
import pytest
import torch
import torch_geometric
from harness import SOURCE, output, python_blocks

import fairfetch
from fairfetch.pyg import FeatureStore, NeighborLoader, NeighborSampler
from fairfetch.torch import as_array

RANDOM = np.random.default_rng(1)
NODES = 4000
DEGREES = RANDOM.integers(12, size=NODES)
INDPTR = np.concatenate([[0], np.cumsum(DEGREES)])
INDICES = RANDOM.integers(NODES, size=INDPTR[-1])
EDGE_INDEX = torch.from_numpy(np.stack([INDICES, np.repeat(np.arange(NODES), DEGREES)]))
X, Y = torch.from_numpy(RANDOM.random((NODES, 20), np.float32)), torch.arange(NODES) % 7

Far = tuple[FeatureStore, fairfetch.Graph]


@pytest.fixture(scope="module")
def job() -> Iterator[fairfetch.Job]:
    torch.set_num_threads(1)
    with fairfetch.Job(local_bytes=128 << 10) as attached:
        yield attached


@pytest.fixture(scope="module")
def far(job: fairfetch.Job) -> Far:
    x, half = job.store("x", X.numpy()), job.store("half", as_array(X.bfloat16()))
    lists = job.store("indptr", INDPTR), job.store("indices", INDICES)
    graph = fairfetch.Graph(*lists, by_destination=True)
    return FeatureStore({"x": x, "half": half, "y": Y}), graph


def check_subgraph(batch: Any) -> None:
    assert torch.equal(batch.n_id[batch.edge_index], EDGE_INDEX[:, batch.e_id])
    assert torch.equal(batch.x, X[batch.n_id]) and torch.equal(batch.y, Y[batch.n_id])
    assert torch.equal(batch["half"], X[batch.n_id].bfloat16())


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"filter_per_worker": True},
        {"num_workers": 2, "persistent_workers": True},
        {"num_workers": 2, "filter_per_worker": True},
        {"num_workers": 1, "multiprocessing_context": "spawn", "persistent_workers": True},
    ],
)
def test_epochs(far: Far, options: dict[str, Any]) -> None:
    def two_epochs() -> list[list[int]]:
        torch.manual_seed(1)
        loader = NeighborLoader(*far, [4, 3], Y < 3, batch_size=200, shuffle=True, **options)
        next(iter(loader))
        epochs: list[list[int]] = [[], []]
        for edges in epochs:
            seeds = []
            for batch in loader:
                check_subgraph(batch)
                seeds += batch.n_id[:batch.batch_size].tolist()
                edges += batch.e_id.tolist()
                torch.rand(1)  # As dropout does.
            assert sorted(seeds) == np.flatnonzero(Y < 3).tolist() and len(loader) == 9
        return epochs

    first, second = two_epochs()
    assert sorted(first) != sorted(second)
    if "num_workers" not in options:
        assert two_epochs() == [first, second]


def test_whole_neighbourhoods_give_the_whole_graphs_result(far: Far) -> None:
    model = torch_geometric.nn.GraphSAGE(20, 8, num_layers=2)
    found = [
        model(
            batch.x,
            batch.edge_index,
            num_sampled_nodes_per_hop=batch.num_sampled_nodes,
            num_sampled_edges_per_hop=batch.num_sampled_edges,
        )[:batch.batch_size]
        for batch in NeighborLoader(*far, [-1, -1], batch_size=300)
    ]
    torch.testing.assert_close(torch.cat(found), model(X, EDGE_INDEX))


def test_links(far: Far) -> None:
    store, graph = far
    links = EDGE_INDEX[:, :100]
    sampler, options = NeighborSampler(graph, [3]), {"neg_sampling": "binary", "batch_size": 100}
    (batch,) = torch_geometric.loader.LinkLoader((store, None), sampler, (None, links), **options)
    check_subgraph(batch)
    assert torch.equal(batch.n_id[batch.edge_label_index[:, batch.edge_label == 1]], links)


WEIGHTS = torch.arange(len(INDICES)) / 2
CITES = ("paper", "cites", "paper")


@pytest.mark.parametrize(
    "node_type, edge_type, options",
    [
        (None, None, {}),
        ("paper", CITES, {}),
        ("paper", "paper", {"num_workers": 1, "filter_per_worker": True}),
    ],
)
def test_edges_have_their_own_features(job, far, node_type, edge_type, options):
    table = job.store("weights", WEIGHTS.numpy(), replace=True)
    store = FeatureStore({(node_type, "time"): Y, (edge_type, "edge_attr"): table})
    keywords = {"batch_size": 1000, "transform": lambda batch: (batch, batch.edge_attr), **options}
    loader = NeighborLoader(store, far[1], [4, 3], **keywords)
    store.put_tensor(-WEIGHTS, edge_type, "weight", None)
    for batch, transformed in loader:
        assert torch.equal(batch.n_id[batch.edge_index], EDGE_INDEX[:, batch.e_id])
        assert torch.equal(transformed, WEIGHTS[batch.e_id])
        assert torch.equal(batch.weight, -transformed) and torch.equal(batch.time, Y[batch.n_id])


def test_names_decide_where_there_are_as_many_edges_as_nodes():
    ring = fairfetch.Graph(np.arange(4), np.array([1, 2, 0]), by_destination=True)
    rows = torch.arange(3)
    store = FeatureStore(dict.fromkeys(["x", "y", "edge_time", "edge_label"], rows))
    (batch,) = NeighborLoader(store, ring, [1], [2])
    assert batch.x.tolist() == batch.y.tolist() == [2, 0]
    assert batch.edge_time.tolist() == batch.edge_label.tolist() == [2]
    for name in "weight", "knowledge":
        with pytest.raises(ValueError, match="as many edges as nodes"):
            NeighborLoader(FeatureStore({name: rows}), ring, [1], [2])
    typed = FeatureStore({("paper", "knowledge"): rows, (CITES, "weight"): rows})
    (batch,) = NeighborLoader(typed, ring, [1], [2])
    assert (batch.knowledge.tolist(), batch.weight.tolist()) == ([2, 0], [2])


@pytest.mark.parametrize(
    "features, cause",
    [
        ({("paper", "x"): X, ("author", "x"): X}, "one type"),
        ({"x": X, ("author", "y"): Y}, "one type"),
        ({("paper", "x"): X, (("author", "writes", "paper"), "weight"): WEIGHTS}, "one type"),
        ({(CITES, "a"): WEIGHTS, (("paper", "quotes", "paper"), "b"): WEIGHTS}, "one type"),
        ({"edge_label": Y}, "4000 rows"),
        ({"weight": WEIGHTS[::2]}, "but the graph has 4000 nodes"),
        ({"edge_index": EDGE_INDEX}, "leave that out"),
    ],
)
def test_features_that_are_not_the_graphs_are_refused(far, features, cause):
    with pytest.raises(ValueError, match=cause):
        NeighborLoader(FeatureStore(features), far[1], [2])


@pytest.mark.parametrize(
    "features",
    [{"edge_attr": WEIGHTS}, {"x": X, "weight": WEIGHTS}, {("a", "x"): X, ("b", "x"): X}],
)
def test_pygs_loaders_get_no_rows_of_the_wrong_kind(far, features):
    stores, sampler = (FeatureStore(features), None), NeighborSampler(far[1], [3])
    for loader in (
        torch_geometric.loader.LinkLoader(stores, sampler, (None, EDGE_INDEX[:, :9])),
        torch_geometric.loader.NodeLoader(stores, sampler, torch.arange(9)),
    ):
        with pytest.raises(ValueError, match="PyG's loaders would read"):
            next(iter(loader))


def test_pygs_loaders_of_typed_graphs_get_each_types_rows():
    store, ids = FeatureStore({("a", "x"): X, ("b", "x"): Y[:9]}), torch.arange(5)
    nodes, edges = {"a": ids, "b": ids + 1}, torch_geometric.data.HeteroData()
    batch = torch_geometric.loader.utils.filter_custom_hetero_store(store, edges, nodes, {}, {}, {})
    assert torch.equal(batch["a"].x, X[:5]) and torch.equal(batch["b"].x, Y[1:6])


def test_a_new_feature_may_be_put_with_the_index_of_all_its_rows():
    store = FeatureStore()
    with pytest.raises(KeyError, match="first put all its rows"):
        store.put_tensor(X[:2], "paper", "x", torch.tensor([1, 0]))
    assert store.put_tensor(X[:2], "paper", "x", torch.arange(2))
    assert torch.equal(store["paper", "x", None], X[:2])


def test_the_store(job: fairfetch.Job) -> None:
    store = FeatureStore({("paper", "x"): job.store("papers", X.numpy(), writable=True)})
    for index in None, 7, slice(5, 50, 3), Y == 2, torch.tensor([9, 3, 9]), Y[:6].view(2, 3):
        wanted = X if index is None else X[index]
        assert torch.equal(store["paper", "x", index], wanted)
        assert store.get_tensor_size("paper", "x", index) == wanted.shape

    ids = torch.tensor([4, 2])
    assert store.update_tensor(-X[ids], "paper", "x", ids)
    signs = torch.tensor([1, 1, -1, 1, -1, 1])
    assert np.array_equal(job.table("papers")[:6], X[:6] * signs[:, None])
    with pytest.raises(IndexError, match="node -1"):
        store["paper", "x", torch.tensor([-1])]
    assert store.remove_tensor("paper", "x", None) and not store.get_all_tensor_attrs()
    assert store.get_tensor_size("paper", "x") is None and len(job.table("papers")) == NODES


def test_the_example() -> None:
    accuracy, walk = output(sys.executable, SOURCE / "examples" / "graph_sage.py").splitlines()
    assert float(accuracy.removeprefix("accuracy ")) > 0.75  # A vertex's own features give 0.45.
    assert [int(vertex) % 4 for vertex in walk.removeprefix("a walk:").split()] == [0] * 6


def test_passes_side_by_side_follow_the_seed(far: Far) -> None:
    def samples(first_goes_on: bool) -> list[Any]:
        torch.manual_seed(5)
        loader = NeighborLoader(*far, [3, 3], batch_size=100)
        first, second = iter(loader), iter(loader)
        next(first), next(second)
        if first_goes_on:
            list(first)
        return [batch.n_id.tolist() for batch in second]

    assert samples(True) == samples(False)


def test_a_local_feature_may_be_learned() -> None:
    learned = torch.nn.Parameter(torch.zeros(5, 2))
    store = FeatureStore({"x": learned})
    store.get_tensor(None, "x", torch.tensor([3])).sum().backward()
    assert learned.grad.sum(1).tolist() == [0, 0, 0, 2, 0]


def test_a_loader_may_reuse_a_graph() -> None:
    def batches() -> Iterator[Any]:
        plain, mixed = torch_geometric.data.Data(x=Y[:1] * 0), torch_geometric.data.HeteroData()
        mixed["user"].x = plain.x
        for step in range(6):
            plain.x.fill_(step)
            yield [1], plain, mixed

    with fairfetch.Job() as job:
        table = job.store("two", np.arange(2), replace=True)
        ahead = fairfetch.Lookahead(batches(), {table: 0}, copy=True)
        found = [(int(one.x), int(two["user"].x), two["user"].num_nodes) for _, one, two in ahead]
    assert found == [(step, step, 1) for step in range(6)]


def test_the_guides_code(tmp_path: Any) -> None:
    program = "".join(python_blocks("graphs.md")) + "print(batch.batch_size, *scores.shape[1:])"
    assert output(sys.executable, "-c", program, cwd=tmp_path).endswith("\n488 2\n")
