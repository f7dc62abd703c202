"""A graph store and a neighbour sampler for PyTorch Geometric."""

import contextvars
import copy
import functools
from typing import Any, Callable, Iterable, Mapping, NamedTuple, Optional, Sequence, Union

import numpy as np
import torch
from torch_geometric import data, loader, sampler
from torch_geometric.data.graph_store import EdgeLayout
from torch_geometric.sampler.neighbor_sampler import edge_sample, node_sample

from fairfetch._core.calls import arguments_of
from fairfetch._core.values import bytes_of, require_places
from fairfetch._graphs.summaries import Summaries
from fairfetch._interop.tensors import unguarded_tensor
from fairfetch._pyg.pyg_features import FeatureStore, as_numpy, refuse_in_worker
from fairfetch._tables.kernels import Ids, Rows, checked_ids, number_ids
from fairfetch.graph import Graph, check_weights
from fairfetch.table import Table, is_writable_table

EdgeType = Any  # (source type, relation, destination type), or None in a graph with no types.
Fanouts = Union[Sequence[int], Mapping[EdgeType, Sequence[int]]]

_STATED = "Graph(graph.indptr, graph.indices, graph.weights, by_destination=True)"
_EDGES_AT_ONCE = 1 << 21
_NO_IDS: Ids = np.empty(0, np.int64)

# Of the pass over a loader that is being sampled for. Passes share their loader's sampler.
pass_rng: contextvars.ContextVar[Optional[np.random.Generator]]
pass_rng = contextvars.ContextVar("rng", default=None)


def generator() -> np.random.Generator:
    return np.random.default_rng(int(torch.randint(1 << 62, ())))


def _require_direction(graph: Graph, may_be_undirected: bool) -> None:
    """Nothing tells columns that were swapped for PyG from ones that weren't, so the user must."""
    may_be_undirected = may_be_undirected and not any(map(is_writable_table, graph._arrays()))
    if not graph.by_destination and not (may_be_undirected and graph._is_symmetric()):
        raise ValueError(
            "PyG takes a vertex's neighbours for the sources of the edges that lead to it, so it "
            "would get this graph's edges reversed. Build the graph with Graph.from_edge_index. If "
            f"its lists are those already, give PyG {_STATED}"
        )


def require_given_order(graph: Graph, what: str) -> None:
    if graph._has_lost_order:
        raise ValueError(
            f"Graph.from_edges has sorted the edges, so {what} can't be matched to them: build the "
            "graph with Graph.from_edge_index. If the feature has the order of graph.indices, use "
            f"{_STATED}, if its lists are by destination"
        )
    _require_direction(graph, may_be_undirected=False)  # An edge and its reverse may differ there.


_by_destination = functools.partial(Graph, by_destination=True)


class _Relation(NamedTuple):
    """The edges of one type, by destination."""

    graph: Graph
    originals: tuple[Rows, ...] = ()  # If the graph is a copy, what it was made from.
    edge_ids: Optional[Rows] = None  # If they were given in another order.

    def with_weights(self, weights: Rows) -> "_Relation":
        ordered = weights if self.edge_ids is None else weights[self.edge_ids[:]]
        copied = () if ordered is weights else (weights,)
        return _Relation(self.graph._weighted(ordered), self.originals + copied, self.edge_ids)

    def with_nodes(self, count: int) -> "_Relation":
        graph = self.graph
        if count <= graph.vertex_count:
            return self
        starts = np.pad(graph.indptr[:], (0, count - graph.vertex_count), "edge")
        longer = _by_destination(starts, graph.indices, graph.weights, threads=graph.threads)
        return _Relation(longer, self.originals or (graph.indptr, graph.indices), self.edge_ids)

    def copies_a_writable_table(self) -> bool:
        return any(map(is_writable_table, self.originals))

    def ids_of(self, edges: Ids) -> Ids:
        return edges if self.edge_ids is None else np.array(self.edge_ids[edges], np.int64)

    def edge_index(self) -> torch.Tensor:
        """All the edges, in the order of their ids."""
        degrees = np.diff(self.graph.indptr[:].astype(np.int64))
        found = np.empty((2, self.graph.edge_count), np.int64)
        places = slice(None) if self.edge_ids is None else self.edge_ids[:]
        found[0, places] = self.graph.indices[:]
        found[1, places] = np.repeat(np.arange(len(degrees)), degrees)
        return torch.from_numpy(found)


def _end(ids: Rows) -> int:
    steps = range(0, len(ids), _EDGES_AT_ONCE)
    return max((int(ids[at:at + _EDGES_AT_ONCE].max()) + 1 for at in steps), default=0)


def _size(row: Rows, col: Rows, attr: data.EdgeAttr) -> tuple[int, int]:
    sources, destinations = attr.size or (None, None)
    if sources is None:
        sources = len(row) - 1 if attr.layout == EdgeLayout.CSR else _end(row)
    if destinations is None:
        destinations = len(col) - 1 if attr.layout == EdgeLayout.CSC else _end(col)
    return sources, destinations


def _relation(row: Rows, col: Rows, attr: data.EdgeAttr, threads: int) -> _Relation:
    size, order, originals = _size(row, col, attr), None, (row, col)
    # With no types, each hop goes on from the sources, so they must all have lists.
    if attr.layout == EdgeLayout.CSC and (attr.edge_type is not None or len(col) > max(size)):
        return _Relation(Graph._between_types(size[0], col, row, threads=threads))
    if attr.layout == EdgeLayout.CSR:
        row = np.repeat(np.arange(len(row) - 1), np.diff(row[:].astype(np.int64)))
    if attr.layout != EdgeLayout.CSC:
        if len(row) != len(col):
            raise ValueError(f"{attr.edge_type} has {len(row)} sources and {len(col)} destinations")
        destinations = checked_ids(col[:], size[1], "destination")
        order = np.argsort(destinations, kind="stable")
        row, col = row[:][order], np.cumsum(np.bincount(destinations + 1, minlength=1))
    graph = _by_destination(col, row, threads=threads)
    return _Relation(graph, originals, order).with_nodes(max(size))


def _described(col: Rows, attr: data.EdgeAttr) -> data.EdgeAttr:
    """Within one type of node, the starts of "csc" tell the size."""
    attr, edge_type = copy.copy(attr), attr.edge_type
    is_square = not isinstance(edge_type, tuple) or edge_type[0] == edge_type[-1]
    if attr.size is None and attr.layout == EdgeLayout.CSC and is_square:
        attr.size = (len(col) - 1,) * 2
    return attr


def stores_of(any_loader: Any) -> Any:
    """Our loaders keep their features from the base class, and so from its `data`."""
    return getattr(any_loader, "_stores", any_loader.data)


def _nodes_with_features(stores: Any, node_type: Optional[str]) -> int:
    """Takes what one of PyG's loaders was given. The last nodes may have no edges."""
    features = stores[0] if isinstance(stores, tuple) else None
    return (features._node_count(node_type) or 0) if isinstance(features, FeatureStore) else 0


def _for_all_nodes(starts: Any, end: int) -> Any:
    """PyG's sampler reads the start of any node that has features, and checks no bound."""
    if (call := arguments_of(sampler.NeighborSampler.__init__)) is None:
        return starts
    stores = call["data"]

    def padded(edge_type: EdgeType, given: torch.Tensor) -> torch.Tensor:
        count = _nodes_with_features(stores, edge_type and edge_type[end])
        return torch.cat([given, given[-1:].repeat(max(count + 1 - len(given), 0))])

    if isinstance(starts, dict):
        return {edge_type: padded(edge_type, each) for edge_type, each in starts.items()}
    return padded(None, starts)


class GraphStore(data.GraphStore):  # type: ignore[misc]
    """Edges by type, such as {("user", "buys", "item"): graph}, each stored by destination.

    `put_edge_index` takes tables too. Those in the layout "csc" are sampled where they lie, by up
    to `threads` threads, and any other layout is first sorted in local memory. `get_edge_index`
    reads all the edges. Removing them deletes no region.

    A sorted copy is made again when its originals have changed, which takes a pass over them to
    find out. Local arrays are checked when a sampler is made or a loader's pass begins, but
    writable tables for each sample, so use sealed ones or "csc" if they are large. PyG's own
    NeighborLoader takes this store too, but reads all the edges into local memory.
    """

    def __init__(
        self, graphs: Optional[Mapping[EdgeType, Graph]] = None, *, threads: int = 1
    ) -> None:
        super().__init__()
        self._threads, self._checks_directions = threads, True
        self._edges: dict[tuple[EdgeType, EdgeLayout], tuple[Rows, Rows, data.EdgeAttr]] = {}
        self._relations: dict[EdgeType, _Relation] = {}
        self._summaries = Summaries()
        for edge_type, graph in (graphs or {}).items():
            if not isinstance(graph, Graph):
                raise TypeError(f"{edge_type} must be a Graph, not a {type(graph).__name__}")
            self.put_edge_index((graph.indices, graph.indptr), edge_type, "csc")
            self._relations[edge_type] = _Relation(graph, edge_ids=graph._edge_ids)
            _require_direction(graph, may_be_undirected=True)

    def __setstate__(self, state: dict[str, Any]) -> None:
        if "_summaries" not in state:  # As release 0.3.0 pickled it. Only weights aren't in _edges.
            graphs = {each: relation.graph for each, relation in state["_relations"].items()}
            kept = {each: _Relation(x) for each, x in graphs.items() if x.weights is not None}
            state |= {"_summaries": Summaries(), "_relations": kept}
        self.__dict__.update(state)
        for relation in self._relations.values():  # Up to 0.8.0, all counted as by destination.
            relation.graph.by_destination |= "_checks_directions" not in state

    def _present_edges(self) -> dict[tuple[EdgeType, EdgeLayout], tuple[Rows, Rows, data.EdgeAttr]]:
        """A Graph that the store was given may have got other arrays since."""
        edges = dict(self._edges)
        for edge_type, (graph, originals, _) in self._relations.items():
            if not originals:
                key = edge_type, EdgeLayout.CSC
                edges[key] = graph.indices, graph.indptr, edges[key][2]
        return edges

    def get_all_edge_attrs(self) -> list[data.EdgeAttr]:
        return [_described(starts, attr) for _, starts, attr in self._present_edges().values()]

    def csc(self, *arguments: Any, **keywords: Any) -> Any:
        row, starts, order = super().csc(*arguments, **keywords)
        return row, _for_all_nodes(starts, -1), order

    def _edge_to_layout(self, attr: data.EdgeAttr, layout: EdgeLayout, store: bool = False) -> Any:
        """The edges of `from_edge_index` come as they would from that `edge_index`, with the order
        from which PyG takes `e_id`. A stored conversion would lose that.
        """
        relation = self._relations.get(attr.edge_type)
        if relation is None or relation.graph._edge_ids is None or attr.layout != EdgeLayout.CSC:
            return super()._edge_to_layout(attr, layout, store)
        if layout == EdgeLayout.COO:
            return *relation.edge_index(), None
        row, col, order = super()._edge_to_layout(attr, layout)
        ids = torch.from_numpy(np.array(relation.graph._edge_ids[:], np.int64))
        return row, col, ids if order is None else ids[order]

    def csr(self, *arguments: Any, **keywords: Any) -> Any:
        starts, col, order = super().csr(*arguments, **keywords)
        return _for_all_nodes(starts, 0), col, order

    def _put_edge_index(self, edge_index: Any, attr: data.EdgeAttr) -> bool:
        require_places(edge_index, "edges")
        if is_writable_table(edge_index):  # Its rows would be copies.
            raise TypeError("edges can't be the rows of one writable table: give two tables")
        row, col = edge_index
        for ids in row, col:
            require_places(ids, "edges")
        row, col = as_numpy(row), as_numpy(col)
        for ids in row, col:
            if getattr(ids, "ndim", 0) != 1 or ids.dtype.kind not in "iu":
                raise TypeError("edges must be two tensors, ndarrays or tables of integers")
        self._edges[attr.edge_type, attr.layout] = row, col, copy.copy(attr)
        self._forget(attr)
        return True

    def _get_edge_index(self, attr: data.EdgeAttr) -> Optional[tuple[torch.Tensor, ...]]:
        if (edges := self._present_edges().get((attr.edge_type, attr.layout))) is None:
            return None
        if attr.edge_type in self._relations:
            _require_direction(self._relations[attr.edge_type].graph, may_be_undirected=True)
        return tuple(unguarded_tensor(ids[:].astype(np.int64, copy=False)) for ids in edges[:2])

    def _remove_edge_index(self, attr: data.EdgeAttr) -> bool:
        if (attr.edge_type, attr.layout) not in self._edges:
            return False
        self._forget(attr)
        del self._edges[attr.edge_type, attr.layout]
        return True

    def _forget(self, attr: data.EdgeAttr) -> None:
        if self._first_put(attr.edge_type)[2].layout == attr.layout:
            self._relations.pop(attr.edge_type, None)
            self._summaries = self._summaries.without(repr(attr.edge_type))

    def _first_put(self, edge_type: EdgeType) -> tuple[Rows, Rows, data.EdgeAttr]:
        """Of a type's layouts, this one gives its edges their ids."""
        for edges in (edges for (each, _), edges in self._edges.items() if each == edge_type):
            return edges
        raise KeyError(f"the edges of type {edge_type} were removed")

    def _relation(self, edge_type: EdgeType, nodes: int = 0) -> _Relation:
        """A copy is made again if its originals have changed, which takes a pass over them.

        Edges with no types and no size, as "coo" or an `edge_index`, say nothing of the last nodes
        without any. Their graph has at least so many `nodes`.
        """
        relation, (*ends, attr) = self._relations.get(edge_type), self._first_put(edge_type)
        if relation is None or relation.originals:
            make = functools.partial(_relation, ends[0], ends[1], attr, self._threads)
            relation = self._summaries.get(repr(edge_type), ends, make, self._threads)
            self._relations[edge_type] = relation
        _require_direction(relation.graph, may_be_undirected=True)
        is_edge_list = attr.layout == EdgeLayout.COO or relation.graph._edge_ids is not None
        is_unsized = edge_type is None and not attr.size and is_edge_list
        return relation.with_nodes(nodes) if is_unsized else relation

    def _all_relations(self, nodes: int = 0) -> dict[EdgeType, _Relation]:
        return {edge_type: self._relation(edge_type, nodes) for edge_type, _ in self._edges}


class NeighborSampler(sampler.BaseSampler):  # type: ignore[misc]
    """For PyG's NodeLoader and LinkLoader. A vertex's neighbours are those that send it messages.

    `weights` has an array for each edge type that is to be drawn by weight, besides the graphs that
    have their own. It draws from `rng` if that is set, and otherwise from PyTorch's generator.

    In a worker it raises if the edges or weights are writable tables. LinkLoader draws its negative
    samples from all the nodes that have features, and for stores with no types it wants the links
    as (None, edge_label_index).
    """

    def __init__(
        self,
        graph: Union[Graph, GraphStore],
        num_neighbors: Fanouts,
        replace: bool = False,
        weights: Optional[Mapping[EdgeType, Any]] = None,
    ) -> None:
        self.graph, self.replace = graph, replace
        self.rng: Optional[np.random.Generator] = None
        self.store = graph if isinstance(graph, GraphStore) else GraphStore({None: graph})
        given: Any = num_neighbors
        if not isinstance(given, sampler.NumNeighbors):
            given = sampler.NumNeighbors(dict(given) if isinstance(given, Mapping) else list(given))
        self._fanouts = given.values, given.default
        self._take_types(self.store._all_relations())
        self._weights, self._least_nodes = dict(weights or {}), 0
        self._summaries = Summaries()
        self._refresh(self._weights)

    def _take_types(self, relations: dict[EdgeType, _Relation]) -> None:
        is_typed = list(relations) != [None]
        are_triples = [isinstance(each, tuple) and len(each) == 3 for each in relations]
        if is_typed and not (are_triples and all(are_triples)):
            raise ValueError(f"edge types must be triples, or one None, not {list(relations)}")
        fanouts = sampler.NumNeighbors(*self._fanouts)  # One that has been asked keeps its answer.
        if isinstance(fanouts.values, dict) and not is_typed:
            raise ValueError("the graph has no edge types, so num_neighbors must be a list")
        self.num_neighbors = fanouts.get_values(list(relations) if is_typed else None)
        self.relations, self.is_typed = relations, is_typed

    def _take_new_types(self) -> None:
        if new := [each for each, _ in self.store._edges if each not in self.relations]:
            self._take_types(self.relations | {each: self.store._relation(each) for each in new})

    def _refresh(self, edge_types: Iterable[EdgeType]) -> None:
        """Brings the copies of these types' edges and weights up to date."""
        for edge_type in edge_types:
            relation = self.store._relation(edge_type, self._least_nodes)
            if (weights := as_numpy(self._weights.get(edge_type))) is not None:
                require_given_order(relation.graph, "the weights")
                lists = relation.originals or (relation.graph.indptr, relation.graph.indices)
                check_weights(weights, relation.graph.edge_count)
                make = functools.partial(relation.with_weights, weights)
                form = repr(self.store._first_put(edge_type)[2]), self._least_nodes
                relation = self._summaries.get(repr(edge_type), (*lists, weights), make, owner=form)
            self.relations[edge_type] = relation

    def _edges_and_weights(self) -> list[Any]:
        edges = self.store._present_edges().values()
        given: list[Any] = [ids for each in edges for ids in each[:2]]
        given += map(as_numpy, self._weights.values())
        given += (each.graph.weights for each in self.store._relations.values())
        return given

    def _has_writable_tables(self) -> bool:
        return any(map(is_writable_table, self._edges_and_weights()))

    def _on_local_change(self, act: Callable[[], None], store: FeatureStore, reads: bool) -> None:
        """Acts if workers' copies from the last call's time are stale.

        They count the store's nodes, and with `reads` they read its features too.
        """
        features = store._features.values() if reads else ()
        given = [*self._edges_and_weights(), *map(as_numpy, features)]
        arrays = [np.asarray(each) for each in given if isinstance(each, np.ndarray)]
        shapes = tuple((each.dtype, each.shape) for each in arrays)
        tables = tuple(each if isinstance(each, Table) else None for each in given)
        counts = tuple((key, store._count(key)) for key in store._features)
        is_known = all(each is None or isinstance(each, (Table, np.ndarray)) for each in given)
        form = repr(self.store.get_all_edge_attrs()), shapes, tables, counts, is_known or object()
        self._summaries.get("copies", list(map(bytes_of, arrays)), act, owner=form)

    def _generator(self) -> np.random.Generator:
        if self.rng is not None and (worker := torch.utils.data.get_worker_info()) is not None:
            # Every worker of every pass has the same copy of it.
            return np.random.default_rng([self.rng.integers(1 << 62), worker.seed])
        return pass_rng.get() or self.rng or generator()

    def node_count(self, node_type: Optional[str]) -> int:
        if node_type is None or not self.is_typed:
            self._check_seeds(are_typed=node_type is not None)
            return self.relations[None].graph.vertex_count
        if not (counts := self._sizes(node_type)):
            raise ValueError(f"no edges were put with a size that counts the nodes {node_type!r}")
        return max(counts)

    def _sizes(self, node_type: str) -> list[int]:
        return [
            int(attr.size[end])
            for attr in self.store.get_all_edge_attrs()
            for end in (0, -1)
            if attr.edge_type[end] == node_type and attr.size and attr.size[end] is not None
        ]

    def sample_from_nodes(self, index: sampler.NodeSamplerInput) -> Any:
        return node_sample(index, self._sample)

    def sample_from_edges(
        self,
        index: sampler.EdgeSamplerInput,
        neg_sampling: Optional[sampler.NegativeSampling] = None,
    ) -> Any:
        counts: Union[int, dict[str, int]] = 0  # Only negative samples need them.
        if neg_sampling is not None and index.input_type is None:
            counts = self._candidates(None)
        elif neg_sampling is not None:
            counts = {end: self._candidates(end) for end in index.input_type[::2]}
        return edge_sample(index, self._sample, counts, False, None, neg_sampling)

    def _candidates(self, node_type: Optional[str]) -> int:
        """The nodes that negative samples are drawn from. A sampler is not given the features."""
        call = arguments_of(loader.LinkLoader.collate_fn)
        featured = _nodes_with_features(stores_of(call["self"]), node_type) if call else 0
        if featured > 0 and node_type is not None and self.is_typed:
            return max([featured, *self._sizes(node_type)])
        count = self.node_count(node_type)
        if featured > count and not self.is_typed:
            raise ValueError(
                f"'x' has {featured} rows, but the graph has {count} nodes: give the graph that "
                "many as its size or vertex_count"
            )
        return count

    def _check_seeds(self, are_typed: bool) -> None:
        if are_typed and not self.is_typed:
            raise ValueError("this graph has no node types: give a GraphStore with edge types")
        if self.is_typed and not are_typed:
            raise ValueError("this graph has node types: give the inputs as (type, ids)")

    def _sample(self, seeds: Any, seed_time: Optional[torch.Tensor]) -> Any:
        if seed_time is not None:
            raise ValueError("this sampler knows no times")
        self._check_seeds(are_typed=isinstance(seeds, dict))
        if self._has_writable_tables():
            refuse_in_worker("writable edges or weights", "num_workers=0")
        relations = self.relations.items()
        self._refresh([each for each, relation in relations if relation.copies_a_writable_table()])
        rng = self._generator()
        if self.is_typed:
            return self._sample_types(seeds, rng)
        relation, fanouts = self.relations[None], self.num_neighbors
        found = relation.graph.sample(as_numpy(seeds), fanouts, replace=self.replace, rng=rng)
        return sampler.SamplerOutput(
            node=torch.from_numpy(found.vertices),
            row=torch.from_numpy(found.neighbors),
            col=torch.from_numpy(found.origins),
            edge=torch.from_numpy(relation.ids_of(found.edges)),
            num_sampled_nodes=found.vertex_counts,
            num_sampled_edges=found.edge_counts,
        )

    def _sample_types(
        self, seeds: dict[str, torch.Tensor], rng: np.random.Generator
    ) -> sampler.HeteroSamplerOutput:
        nodes = {end: _NO_IDS for edge_type in self.relations for end in edge_type[::2]}
        for node_type, ids in seeds.items():
            if node_type not in nodes:
                raise ValueError(f"the graph has no nodes {node_type!r}, only {list(nodes)}")
            nodes[node_type] = checked_ids(as_numpy(ids), 1 << 63, "node")
        # Where the nodes that each hop reached first begin, with their total last.
        bounds = {node_type: [0, len(ids)] for node_type, ids in nodes.items()}
        hops: dict[EdgeType, list[Ids]] = {edge_type: [] for edge_type in self.relations}
        for fanouts in zip(*(self.num_neighbors[edge_type] for edge_type in hops)):
            for edge_type, fanout in zip(hops, fanouts):
                frontier = range(*bounds[edge_type[-1]][-2:])
                hops[edge_type].append(self._hop(edge_type, nodes, frontier, fanout, rng))
            for node_type, ids in nodes.items():
                bounds[node_type].append(len(ids))
        joined = {
            edge_type: torch.from_numpy(np.hstack([_NO_IDS.reshape(3, 0), *parts]))
            for edge_type, parts in hops.items()
        }
        return sampler.HeteroSamplerOutput(
            {node_type: torch.from_numpy(ids) for node_type, ids in nodes.items()},
            *({edge_type: edges[at] for edge_type, edges in joined.items()} for at in range(3)),
            num_sampled_nodes={each: np.diff(ends).tolist() for each, ends in bounds.items()},
            num_sampled_edges={each: [part.shape[1] for part in hops[each]] for each in hops},
        )

    def _hop(
        self,
        edge_type: EdgeType,
        nodes: dict[str, Ids],
        frontier: range,
        fanout: int,
        rng: np.random.Generator,
    ) -> Ids:
        """Adds to `nodes`. Each edge has a column: its two ends' places in those, and its id."""
        relation, (source, _, destination) = self.relations[edge_type], edge_type
        asked = nodes[destination][frontier.start:frontier.stop]
        places = np.flatnonzero(asked < relation.graph.vertex_count)  # Later ones have no edges.
        found = relation.graph.sample(asked[places], [fanout], replace=self.replace, rng=rng)
        nodes[source], rows = number_ids(found.vertices[found.neighbors], nodes[source])
        columns = frontier.start + places[found.origins]
        return np.stack([rows, columns, relation.ids_of(found.edges)])
