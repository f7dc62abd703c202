"""Stores of features and of edges, and a neighbour loader, for PyTorch Geometric."""

import collections
import contextvars
import copy
import functools
from typing import Any, Callable, Iterator, Optional, Union

import torch
from torch_geometric import data, loader
from torch_geometric.data.storage import N_KEYS

from ._pyg_features import FeatureStore, Key, Started, label, names_edges, names_nodes
from ._pyg_graphs import (
    EdgeType, Fanouts, GraphStore, NeighborSampler, generator, pass_rng, require_given_order
)
from ._staging import in_background
from .graph import Graph

__all__ = ["FeatureStore", "GraphStore", "NeighborLoader", "NeighborSampler"]

_BATCHES_AHEAD = 1  # Whose features are on their way, besides the one that is being sampled.


def _changed(original: Any, **attributes: Any) -> Any:
    vars(twin := copy.copy(original)).update(attributes)
    return twin


class _GraphFeatures:
    """Knows which of a store's features are a graph's nodes', and which its edges'."""

    def __init__(self, store: FeatureStore, edges: GraphStore) -> None:
        self.store = store
        self.follow(edges._all_relations(store._node_count(None) or 0))

    def follow(self, relations: dict[EdgeType, Any]) -> None:
        self._graphs = {each: relation.graph for each, relation in relations.items()}
        self.is_typed = None not in self._graphs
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
        """Whether each feature is of edges."""
        found = self._sort_out()
        for key in filter(found.get, found):
            require_given_order(self._graphs[key[0] if self.is_typed else None], label(key))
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

    def fill(self, batch: Any, started: Started) -> None:
        if self.is_typed:
            wanted = self.ids(batch.collect("n_id"), batch.collect("e_id", allow_empty=True))
        else:
            wanted = self.ids(batch.n_id, batch.get("e_id"))
        for nodes in batch.node_stores:
            nodes.num_nodes = len(nodes.n_id)
        for (group, name), rows in zip(wanted, self.store._read(wanted.items(), started)):
            (batch[group] if self.is_typed else batch)[name] = rows


class NeighborLoader(loader.NodeLoader):  # type: ignore[misc]
    """Like PyG's, for a Graph or a GraphStore. The other keywords are NodeLoader's.

    A feature has a row for each node, or for each edge in the order in which those were given.
    `weight_attr` names the edges' feature to draw them by. Workers, or else a thread, sample ahead,
    and each coming batch's features are read in one call. With `filter_per_worker` the workers read
    those too. torch.manual_seed fixes the samples.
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
        transform: Optional[Callable[[data.Data], Any]] = None,
        **keywords: Any,
    ) -> None:
        edges = graph if isinstance(graph, GraphStore) else GraphStore({None: graph})
        self._features, self._transform = _GraphFeatures(features, edges), transform
        self._weight_attr = weight_attr
        self.node_sampler = NeighborSampler(edges, num_neighbors, replace)
        self._follow_stores()
        super().__init__(
            (FeatureStore(), edges),  # PyG would read each feature by node, and none ahead.
            self.node_sampler,
            self._seeds(input_nodes),
            filter_per_worker=filter_per_worker,
            **keywords,
        )

    def _follow_stores(self) -> None:
        sampler, features = self.node_sampler, self._features
        sampler._least_nodes = features.store._node_count(None) or 0
        if self._weight_attr is not None:  # Which feature that is depends on the graph's counts.
            features.follow(sampler.store._all_relations(sampler._least_nodes))
            sampler._weights = features.weights(self._weight_attr)
        sampler._take_new_types()
        sampler._refresh(list(sampler.relations))
        features.follow(sampler.relations)

    def _seeds(self, given: Any) -> Any:
        given = (given, None) if isinstance(given, str) else given
        are_typed = isinstance(given, (tuple, list)) and bool(given) and isinstance(given[0], str)
        self.node_sampler._check_seeds(are_typed)
        node_type, ids = given if are_typed else (None, given)
        self._has_all_nodes = ids is None
        ids = torch.arange(self._count_all(node_type)) if ids is None else torch.as_tensor(ids)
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

    def _dismiss_workers(self) -> None:
        self._iterator = None

    def __len__(self) -> int:
        coming = copy.copy(self)
        if self._has_all_nodes:  # Loops ask this for each batch, so it reads no edges.
            count = self._features.store._node_count(node_type := self.input_data.input_type)
            coming._take_nodes(self.node_sampler.node_count(node_type) if count is None else count)
        return int(loader.NodeLoader.__len__(coming))

    def filter_fn(self, out: Any, started: Optional[Started] = None) -> Any:
        batch = super().filter_fn(out)
        self._features.fill(batch, started or {})
        return batch if self._transform is None else self._transform(batch)

    def __iter__(self) -> Iterator[data.Data]:
        if "_weight_attr" not in vars(self):
            raise RuntimeError("an earlier release pickled this loader: make a new one")
        self.node_sampler.rng = None
        self._follow_stores()
        if self._has_all_nodes:
            self._take_nodes(self._count_all(self.input_data.input_type))
        if self.persistent_workers:
            read_there = self._features.store._features if self.filter_per_worker else {}
            self.node_sampler._on_local_change(self._dismiss_workers, read_there)
        batches: Iterator[data.Data] = super().__iter__()
        return batches if self.filter_per_worker else self._with_features(batches)

    def _start(self, sample: Any) -> tuple[Any, Started]:
        if self.transform_sampler_output is not None:  # It may choose other nodes.
            return sample, {}
        return sample, self._features.store._start(self._features.ids(sample.node, sample.edge))

    def _with_features(self, batches: Any) -> Iterator[data.Data]:
        """Holds on to `batches`, whose end would stop the workers."""
        samples: Iterator[Any] = map(self._start, batches.iterator)
        if self.num_workers == 0:
            context = contextvars.copy_context()
            context.run(pass_rng.set, generator())  # The thread must not race for the model's.
            samples = in_background(iter(functools.partial(context.run, next, samples), None))
        coming: collections.deque[tuple[Any, Started]] = collections.deque()
        for sample in samples:
            coming.append(sample)
            if len(coming) > _BATCHES_AHEAD:
                yield self.filter_fn(*coming.popleft())
        while coming:
            yield self.filter_fn(*coming.popleft())
