"""Stores of features and of edges, and neighbour loaders, for PyTorch Geometric."""

import contextvars
import copy
import functools
from typing import Any, Callable, Generator, Iterator, Optional, Union

import torch
from torch.utils.data import DataLoader
from torch_geometric import data, loader
from torch_geometric.data.storage import N_KEYS

from fairfetch._core.values import require_places
from fairfetch._lookahead.data_loaders import drawn_at_once, may_run_in_a_thread
from fairfetch._lookahead.passes import Pass
from fairfetch._lookahead.row_stream import Batch, Found, RowStream
from fairfetch._lookahead.staging import in_background
from fairfetch._pyg.pyg_features import FeatureStore, Key, as_numpy, label, names_edges, names_nodes
from fairfetch._pyg.pyg_graphs import (
    EdgeType, Fanouts, GraphStore, NeighborSampler, generator, pass_rng, require_given_order,
    stores_of,
)
from fairfetch.graph import Graph
from fairfetch.table import is_writable_table

__all__ = ["FeatureStore", "GraphStore", "LinkNeighborLoader", "NeighborLoader", "NeighborSampler"]

Transform = Callable[[data.Data], Any]

_SAMPLER_DEFAULTS = {
    "directed": True,
    "disjoint": False,
    "neighbor_sampler": None,
    "subgraph_type": "directional",
    "time_attr": None,
}


def _changed(original: Any, **attributes: Any) -> Any:
    vars(twin := copy.copy(original)).update(attributes)
    return twin


def _is_edge_type(given: Any) -> bool:
    return isinstance(given, (tuple, list)) and bool(given) and isinstance(given[0], str)


def _inputs(given: Any, what: str) -> torch.Tensor:
    """The loader keeps these for all its passes, and would miss the writes to a table."""
    parts = given if isinstance(given, (tuple, list)) else [given]
    if any(map(is_writable_table, parts)):
        raise TypeError(f"{what} can't be a writable table: give table[:], or a sealed table")
    if getattr(given, "ndim", 1) > 1:
        require_places(given, what)
    return torch.as_tensor(given if isinstance(given, torch.Tensor) else as_numpy(given))


class _GraphFeatures:
    """Knows which of a store's features are a graph's nodes', and which its edges'."""

    def __init__(self, store: FeatureStore, edges: GraphStore) -> None:
        self.store = store
        self.follow(edges._all_relations(store._node_count(None) or 0))

    def follow(self, relations: dict[EdgeType, Any]) -> None:
        self._graphs = {each: relation.graph for each, relation in relations.items()}
        self.is_typed = None not in self._graphs
        self._known: Optional[tuple[dict[Key, Any], dict[Key, bool]]] = None
        self._classify()  # Refuses a store that doesn't fit.

    def _is_of_edges(self, key: Key) -> bool:
        """By its type or name, or else by its length, if only one of the two counts fits."""
        graph = self._graphs[None]
        nodes, edges = graph.vertex_count, graph.edge_count
        count, is_named = self.store._count(key), names_edges(key)
        # The last nodes may have no edges, and so be missing from the graph.
        if not is_named and key[1] in N_KEYS and count >= nodes:
            if count == nodes or count != edges or key[1] == "x" or names_nodes(key):
                return False
        if nodes < count == self.store._node_count(None):
            nodes = count
        if count == nodes == edges and not is_named and not names_nodes(key):
            raise ValueError(
                f"the graph has as many edges as nodes, so {label(key)} could be of either: begin "
                "its name with 'node_' or 'edge_', or give each feature its node or edge type"
            )
        if count == nodes and not is_named:
            return False
        if count == edges and (is_named or not names_nodes((None, key[1]))):
            return True
        wanted = f"{edges} edges" if is_named else f"{nodes} nodes and {edges} edges"
        raise ValueError(f"{label(key)} has {count} rows, but the graph has {wanted}")

    def _is_of_typed_edges(self, key: Key) -> bool:
        if isinstance(key[0], str):
            return False
        if key[0] not in self._graphs:
            raise ValueError(f"{label(key)} needs a node type, or one of {list(self._graphs)}")
        count, edges = self.store._count(key), self._graphs[key[0]].edge_count
        if count != edges:
            raise ValueError(f"{label(key)} has {count} rows, but the graph has {edges} such edges")
        return True

    def _classify(self) -> dict[Key, bool]:
        """Whether each feature is of edges. It holds for a pass, though tables may grow."""
        present = dict(self.store._features)
        if (known := self._known) is not None and known[0].keys() == present.keys():
            if all(known[0][key] is rows for key, rows in present.items()):
                return known[1]
        found = self._sort_out()
        for key in filter(found.get, found):
            require_given_order(self._graphs[key[0] if self.is_typed else None], label(key))
        self._known = present, found
        return found

    def _sort_out(self) -> dict[Key, bool]:
        keys = list(self.store._features)
        if any(name == "edge_index" for _, name in keys):
            raise ValueError("the graph gives a batch its edge_index: leave that out of the store")
        if self.is_typed:
            return {key: self._is_of_typed_edges(key) for key in keys}
        relations = {group for group, _ in keys if isinstance(group, tuple)}
        types = {group for group, _ in keys} - relations
        types |= {end for relation in relations for end in (relation[0], relation[-1])}
        if len(types) > 1 or len(relations) > 1 or len({name for _, name in keys}) < len(keys):
            raise ValueError(
                f"this graph has one type of node and of edge, not all of "
                f"{', '.join(map(label, keys))}: give a GraphStore with edge types"
            )
        return {key: self._is_of_edges(key) for key in keys}

    def weights(self, name: str) -> dict[EdgeType, Any]:
        keys = [key for key, of_edges in self._classify().items() if of_edges and key[1] == name]
        if not keys:
            raise ValueError(f"no edges have a feature {name!r} to draw them by")
        return {key[0] if self.is_typed else None: self.store._features[key] for key in keys}

    def ids(self, nodes: Any, edges: Any) -> dict[Key, torch.Tensor]:
        """For each feature of a sample. In a typed graph, `nodes` and `edges` are by type."""
        found = {key: edges if of_edges else nodes for key, of_edges in self._classify().items()}
        if self.is_typed:
            return {key: ids[key[0]] for key, ids in found.items() if key[0] in ids}
        return found

    def fill(self, batch: Any, ready: Found) -> None:
        if self.is_typed:
            wanted = self.ids(batch.collect("n_id"), batch.collect("e_id", allow_empty=True))
        else:
            wanted = self.ids(batch.n_id, batch.get("e_id"))
        for nodes in batch.node_stores:
            nodes.num_nodes = len(nodes.n_id)
        for (group, name), rows in zip(wanted, self.store._read(wanted.items(), ready)):
            (batch[group] if self.is_typed else batch)[name] = rows


def _without_defaults(keywords: dict[str, Any]) -> dict[str, Any]:
    """Takes out those that are meant for PyG's sampler, and refuses any that would change it."""
    for name, default in _SAMPLER_DEFAULTS.items():
        given = keywords.get(name, default)
        if getattr(given, "value", given) != default:
            raise TypeError(
                f"fairfetch.pyg's loaders don't support {name}={given!r}. PyG's own do, and take a "
                "FeatureStore and a GraphStore, but read all the edges into local memory"
            )
    hints = "is_sorted", "temporal_strategy"  # Of no effect on a graph, or without times.
    return {name: keywords[name] for name in keywords.keys() - {*_SAMPLER_DEFAULTS, *hints}}


def reads_writable_tables(batches: Any) -> bool:
    """Whether it is a loader whose batches depend on tables that its loop may write."""
    if not isinstance(batches, (loader.NodeLoader, loader.LinkLoader)):
        return False
    stores = stores_of(batches)
    sampler = getattr(batches, "node_sampler", None) or batches.link_sampler
    parts = stores[0] if isinstance(stores, tuple) else None, sampler
    ours = FeatureStore, NeighborSampler
    return any(isinstance(each, ours) and each._has_writable_tables() for each in parts)


class _ReadingAhead:
    """What the two loaders add to PyG's. Only what no write can change is read ahead."""

    batch_sampler: Any
    num_workers: int
    persistent_workers: bool
    transform_sampler_output: Any

    @property
    def _sampler(self) -> NeighborSampler:
        raise NotImplementedError

    @property
    def _stores(self) -> tuple[FeatureStore, GraphStore]:
        return self._features.store, self._sampler.store

    @property
    def filter_per_worker(self) -> bool:
        could_be_stale = self.num_workers > 0 and self._features.store._has_writable_tables()
        return bool(vars(self)["filter_per_worker"]) and not could_be_stale

    @filter_per_worker.setter
    def filter_per_worker(self, is_asked_for: bool) -> None:
        vars(self)["filter_per_worker"] = is_asked_for

    def _take_stores(
        self,
        features: FeatureStore,
        graph: Union[Graph, GraphStore],
        weight_attr: Optional[str],
        transform: Optional[Transform],
    ) -> GraphStore:
        if not isinstance(features, FeatureStore) or not isinstance(graph, (Graph, GraphStore)):
            raise TypeError(
                "the first two arguments must be fairfetch's FeatureStore and its Graph or "
                f"GraphStore, not {type(features).__name__} and {type(graph).__name__}"
            )
        edges = graph if isinstance(graph, GraphStore) else GraphStore({None: graph})
        self._features, self._transform = _GraphFeatures(features, edges), transform
        self._weight_attr = weight_attr
        return edges

    def _follow_stores(self) -> None:
        sampler, features = self._sampler, self._features
        sampler._least_nodes = features.store._node_count(None) or 0
        if self._weight_attr is not None:  # Which feature that is depends on the graph's counts.
            features.follow(sampler.store._all_relations(sampler._least_nodes))
            sampler._weights = features.weights(self._weight_attr)
        sampler._take_new_types()
        sampler._refresh(list(sampler.relations))
        features.follow(sampler.relations)

    def _dismiss_workers(self) -> None:
        self._iterator = None

    def _batch_of(self, out: Any, ready: Found) -> Any:
        batch = super().filter_fn(out)  # type: ignore[misc]
        self._features.fill(batch, ready)
        return batch

    def filter_fn(self, out: Any, ready: Optional[Found] = None) -> Any:
        batch = self._batch_of(out, ready or {})
        return batch if self._transform is None else self._transform(batch)

    def _may_sample_ahead(self) -> bool:
        """A sampler of the program's own may follow the loop, or share its generator."""
        is_apart = self.num_workers > 0 or may_run_in_a_thread(self)
        return is_apart and not self._sampler._has_writable_tables()

    def _begin_pass(self) -> None:
        self._sampler.rng = None
        self._follow_stores()

    def __iter__(self) -> Iterator[data.Data]:
        if "_weight_attr" not in vars(self):
            raise RuntimeError("an earlier release pickled this loader: make a new one")
        self._begin_pass()
        if not self._may_sample_ahead():
            twin = _changed(self, num_workers=0, timeout=0)
            twin.collate_fn = functools.partial(type(twin).collate_fn, twin)
            return iter(DataLoader.__iter__(twin))
        if self.persistent_workers:
            store = self._features.store
            self._sampler._on_local_change(self._dismiss_workers, store, self.filter_per_worker)
        twin = self
        if self.num_workers == 0:
            twin = _changed(self, batch_sampler=drawn_at_once(self.batch_sampler))
        batches: Iterator[data.Data] = super(_ReadingAhead, twin).__iter__()  # type: ignore[misc]
        return batches if self.filter_per_worker else Pass(self._ahead(batches), self.filter_fn)

    def _plan(self, stream: RowStream, sample: Any) -> Batch[Any]:
        if self.transform_sampler_output is not None:  # It may choose other nodes.
            return stream.plan(sample, {})
        wanted = self._features.ids(sample.node, sample.edge)
        return stream.plan(sample, self._features.store._lookups(wanted))

    def _ahead(self, batches: Any) -> Generator[tuple[Any, Found], None, None]:
        """Holds on to `batches`, whose end would stop the workers."""
        stream = RowStream()
        samples: Iterator[Any] = map(functools.partial(self._plan, stream), batches.iterator)
        if self.num_workers == 0:
            context = contextvars.copy_context()
            context.run(pass_rng.set, generator())  # The thread must not race for the model's.
            samples = in_background(iter(functools.partial(context.run, next, samples), None))
        yield from stream.rows_of(samples)


class NeighborLoader(_ReadingAhead, loader.NodeLoader):  # type: ignore[misc]
    """Like PyG's, for a Graph or a GraphStore. The other keywords are NodeLoader's.

    A feature has a row for each node, or for each edge in the order in which those were given.
    `weight_attr` names the edges' feature to draw them by. Workers, or else a thread, sample ahead,
    and coming batches' features are read meanwhile, or copied from earlier batches. With
    `filter_per_worker` the workers read those instead. But writable tables, be they features, edges
    or weights, are read by the loop's own thread in the batch's turn. With no workers, so is all of
    a batch unless the sampler is PyTorch's sequential, random, weighted or distributed one.
    torch.manual_seed fixes the samples. After an error a pass goes on with the next batch, or else
    raises RuntimeError from then on.

    `time_attr`, `disjoint` and `subgraph_type` are refused, as are writable tables of seeds, links
    or labels. So is a graph whose edges could come reversed. It must be from `from_edge_index`, be
    a Graph with `by_destination=True`, or be undirected with no writable table and no edge
    features. Only `from_edge_index` keeps the edges' order: for any other graph, `e_id` and the
    edges' features follow `graph.indices`.

    `x` and `y` are the nodes' features. If a graph with no types has as many nodes as edges, the
    name of any other must begin with "node_" or "edge_". With no `input_nodes`, a pass has all
    nodes, and a graph or its `size` must then count as many as `x` does. In a graph with types,
    `input_nodes` is a type or (type, ids), and the fanouts may be a dict by edge type. A pass has
    the nodes, edges, weights and features that the stores have when it begins, and restarts
    persistent workers if it must.
    """

    _has_all_nodes = False

    def __init__(
        self,
        features: FeatureStore,
        graph: Union[Graph, GraphStore],
        num_neighbors: Fanouts,
        input_nodes: Any = None,
        *,
        replace: bool = False,
        weight_attr: Optional[str] = None,
        filter_per_worker: bool = False,
        transform: Optional[Transform] = None,
        **keywords: Any,
    ) -> None:
        edges = self._take_stores(features, graph, weight_attr, transform)
        self.node_sampler = NeighborSampler(edges, num_neighbors, replace)
        self._follow_stores()
        super().__init__(
            (FeatureStore(), edges),  # PyG would read each feature by node, and none ahead.
            self.node_sampler,
            self._seeds(input_nodes),
            filter_per_worker=filter_per_worker,
            **_without_defaults(keywords),
        )

    @property
    def _sampler(self) -> NeighborSampler:
        return self.node_sampler

    def _begin_pass(self) -> None:
        super()._begin_pass()
        if self._has_all_nodes:
            self._take_nodes(self._count_all(self.input_data.input_type))

    def _seeds(self, given: Any) -> Any:
        given = (given, None) if isinstance(given, str) else given
        are_typed = isinstance(given, (tuple, list)) and bool(given) and isinstance(given[0], str)
        self.node_sampler._check_seeds(are_typed)
        node_type, ids = given if are_typed else (None, given)
        self._has_all_nodes = ids is None
        ids = torch.arange(self._count_all(node_type)) if ids is None else _inputs(ids, "seeds")
        return (node_type, ids) if are_typed else ids

    def _count_all(self, node_type: Optional[str]) -> int:
        count = self._features.store._node_count(node_type)
        if node_type is None and count not in (None, nodes := self.node_sampler.node_count(None)):
            raise ValueError(
                f"'x' has {count} rows, but the graph has {nodes} nodes: give the graph that "
                "many as its size or vertex_count, or give input_nodes"
            )
        return self.node_sampler.node_count(node_type) if count is None else count

    def _take_nodes(self, count: int) -> None:
        """A DataLoader refuses a new dataset. Its parts are replaced, since a pass may be open."""
        if count == len(self.dataset):
            return
        parts: dict[str, Any] = {"dataset": range(count)}
        if getattr(self.sampler, "data_source", None) is self.dataset:
            parts["sampler"] = _changed(self.sampler, data_source=parts["dataset"])
            if getattr(self.batch_sampler, "sampler", None) is self.sampler:
                parts["batch_sampler"] = _changed(self.batch_sampler, sampler=parts["sampler"])
        self.__dict__.update(parts, input_data=_changed(self.input_data, node=torch.arange(count)))
        self._dismiss_workers()

    def __len__(self) -> int:
        coming = copy.copy(self)
        if self._has_all_nodes:  # Loops ask this for each batch, so it reads no edges.
            count = self._features.store._node_count(node_type := self.input_data.input_type)
            coming._take_nodes(self.node_sampler.node_count(node_type) if count is None else count)
        return int(loader.NodeLoader.__len__(coming))


class LinkNeighborLoader(_ReadingAhead, loader.LinkLoader):  # type: ignore[misc]
    """Like PyG's, and otherwise like NeighborLoader. The other keywords are LinkLoader's.

    `edge_label_index` has the links to sample around, and None means all the edges that the graph
    has now. In a graph with types it is an edge type, or a pair of one and its links.
    """

    def __init__(
        self,
        features: FeatureStore,
        graph: Union[Graph, GraphStore],
        num_neighbors: Fanouts,
        edge_label_index: Any = None,
        edge_label: Any = None,
        *,
        replace: bool = False,
        weight_attr: Optional[str] = None,
        filter_per_worker: bool = False,
        transform: Optional[Transform] = None,
        **keywords: Any,
    ) -> None:
        edges = self._take_stores(features, graph, weight_attr, transform)
        self.link_sampler = NeighborSampler(edges, num_neighbors, replace)
        self._follow_stores()
        edge_type, links = self._links(edge_label_index, has_labels=edge_label is not None)
        labels = None if edge_label is None else _inputs(edge_label, "edge_label")
        if labels is not None and len(labels) != links.shape[1]:
            raise ValueError(f"got {len(labels)} labels for {links.shape[1]} links")
        super().__init__(
            (FeatureStore(), edges),
            self.link_sampler,
            (edge_type, links),
            labels,
            filter_per_worker=filter_per_worker,
            **_without_defaults(keywords),
        )

    @property
    def _sampler(self) -> NeighborSampler:
        return self.link_sampler

    def _may_sample_ahead(self) -> bool:
        """PyG draws negative links from the model's generator, for which no thread may race."""
        has_own_generator = self.neg_sampling is None or self.num_workers > 0
        return has_own_generator and super()._may_sample_ahead()

    def _links(self, given: Any, has_labels: bool) -> tuple[EdgeType, torch.Tensor]:
        if _is_edge_type(given):
            given = given, None
        is_pair = isinstance(given, (tuple, list)) and len(given) == 2
        names_type = is_pair and (given[0] is None or _is_edge_type(given[0]))
        edge_type, links = given if names_type else (None, given)
        edge_type, relations = edge_type and tuple(edge_type), self.link_sampler.relations
        self.link_sampler._check_seeds(are_typed=edge_type is not None)
        if links is None and edge_type not in relations:
            raise ValueError(f"the graph has no edges {edge_type}, only {list(relations)}")
        if links is None and has_labels:
            require_given_order(relations[edge_type].graph, "edge_label")
        links = relations[edge_type].edge_index() if links is None else _inputs(links, "links")
        if links.ndim != 2 or len(links) != 2 or links.is_floating_point():
            found = f"{links.dtype}{list(links.shape)}"
            raise TypeError(f"edge_label_index must be two rows of integers, not {found}")
        return edge_type, links.long()

    def _batch_of(self, out: Any, ready: Found) -> Any:
        """As in PyG, the links' labels take the place of any features of those names."""
        batch, edge_type = super()._batch_of(out, ready), self.input_data.input_type
        if self.neg_sampling is None or self.neg_sampling.is_binary():
            links = batch if edge_type is None else batch[edge_type]
            links.edge_label_index, links.edge_label, links.edge_label_time = out.metadata[1:4]
        return batch
