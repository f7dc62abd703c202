"""A feature store and a neighbour loader for PyTorch Geometric."""

import contextvars
import functools
from typing import Any, Callable, Iterator, Mapping, Optional, Sequence, Union

import numpy as np
import torch
from torch_geometric import data, loader, sampler
from torch_geometric.data.storage import N_KEYS
from torch_geometric.sampler.neighbor_sampler import edge_sample, node_sample

from ._kernels import Rows, checked_ids
from ._staging import Stage, in_background
from .graph import Graph
from .lookahead import Lookahead
from .torch import as_array, as_tensor

Key = tuple[Any, str]  # A node or edge type, or None, and an attribute's name.

# Of the pass over a loader that is being sampled for. Passes share their loader's sampler.
_pass_rng: contextvars.ContextVar[Optional[np.random.Generator]]
_pass_rng = contextvars.ContextVar("rng", default=None)


def _key(attr: data.TensorAttr) -> Key:
    return attr.group_name, attr.attr_name


def _label(key: Key) -> str:
    return repr(key[1] if key[0] is None else key)


def _names_edges(key: Key) -> bool:
    group, name = key
    return isinstance(group, tuple) or name.startswith("edge_") or name == "e_id"


def _names_nodes(key: Key) -> bool:
    group, name = key
    return isinstance(group, str) or name.startswith("node_") or name == "y"


class _Listed(data.TensorAttr):  # type: ignore[misc]
    """From `get_all_tensor_attrs`. PyG's loaders read all of those by the same ids of nodes."""


def _numpy(values: Any) -> Any:
    return as_array(values) if isinstance(values, torch.Tensor) else values


def _index(attr: data.TensorAttr) -> Any:
    return slice(None) if attr.index is None else _numpy(attr.index)


def _generator() -> np.random.Generator:
    return np.random.default_rng(int(torch.randint(1 << 62, ())))


class FeatureStore(data.FeatureStore):  # type: ignore[misc]
    """Features by name, such as {"x": table, "y": labels}, or by (node type, name).

    Each is a table, or an ndarray or a tensor that stays local. `put_tensor` with no index adds or
    replaces one, and with an index writes its rows. Removing one deletes no region.
    """

    __hash__ = object.__hash__  # The base class compares by identity, and so lost its hash.

    def __init__(self, features: Optional[Mapping[Union[str, Key], Any]] = None) -> None:
        super().__init__()
        self._features: dict[Key, Rows] = {}
        self._stages: dict[Key, Stage] = {}  # Of those that are tables.
        for key, rows in (features or {}).items():
            self.put_tensor(rows, *((None, key) if isinstance(key, str) else key), None)

    def hint(self, ids: Any, group_name: Any = None) -> None:
        """Says that the features of these nodes, of one type, will be read soon."""
        for key in self._stages:
            if key[0] == group_name and not _names_edges(key):
                self._hint(key, ids)

    def _hint(self, key: Key, ids: Any) -> None:
        if stage := self._stages.get(key):
            stage.hint(checked_ids(_numpy(ids), stage.table.shape[0], "node"))

    def _count(self, key: Key) -> int:
        return int(self._features[key].shape[0])

    def update_tensor(self, tensor: Any, *arguments: Any, **keywords: Any) -> bool:
        """The base class would first remove the whole feature."""
        return bool(self.put_tensor(tensor, *arguments, **keywords))

    def get_all_tensor_attrs(self) -> list[data.TensorAttr]:
        return [_Listed(*key) for key in self._features]

    def _multi_get_tensor(self, attrs: list[data.TensorAttr]) -> list[torch.Tensor]:
        """Refuses PyG's loaders a feature whose rows aren't those of the nodes that they name."""
        firsts: dict[int, Key] = {}
        for attr in attrs:
            if isinstance(attr, _Listed) and isinstance(attr.index, torch.Tensor):
                key = _key(attr)
                first = firsts.setdefault(id(attr.index), key)
                advice = "use fairfetch.pyg.NeighborLoader, or read edges' features by batch.e_id"
                if _names_edges(key):
                    raise ValueError(f"PyG's loaders would read {_label(key)} by node: {advice}")
                both = f"PyG's loaders would read {_label(first)} and {_label(key)} by the same ids"
                if key[0] != first[0]:
                    raise ValueError(f"{both}: give one with no node types a store of one type")
                if self._count(key) != self._count(first):
                    raise ValueError(f"{both}, though their lengths differ: {advice}")
        return [self._get_tensor(attr) for attr in attrs]

    def _put_tensor(self, tensor: Any, attr: data.TensorAttr) -> bool:
        if attr.index is not None and _key(attr) not in self._features:
            every, index = np.arange(len(tensor)), _index(attr)
            if not np.array_equal(every[index] if isinstance(index, slice) else index, every):
                raise KeyError(f"there is no feature {_label(_key(attr))}: first put all its rows")
        elif attr.index is not None:
            rows = _numpy(self._features[_key(attr)])
            rows[_index(attr)] = _numpy(tensor)
            return True
        self._remove_tensor(attr)
        rows = tensor if getattr(tensor, "requires_grad", False) else _numpy(tensor)
        self._features[_key(attr)] = rows
        if hasattr(rows, "hint"):
            self._stages[_key(attr)] = Stage(rows, merges=False)
        return True

    def _get_tensor(self, attr: data.TensorAttr) -> torch.Tensor:
        rows, index = self._features[_key(attr)], _index(attr)
        if isinstance(rows, torch.Tensor):  # It is being learned.
            return rows[index]
        if not isinstance(index, np.ndarray) or index.dtype == bool:
            return as_tensor(rows[index])
        ids, stage = checked_ids(index, rows.shape[0], "node"), self._stages.get(_key(attr))
        return as_tensor(np.take(rows, ids, 0) if stage is None else stage.read(ids)[0])

    def _remove_tensor(self, attr: data.TensorAttr) -> bool:
        self._stages.pop(_key(attr), None)
        return self._features.pop(_key(attr), None) is not None

    def _get_tensor_size(self, attr: data.TensorAttr) -> Optional[tuple[int, ...]]:
        rows = self._features.get(_key(attr))
        if rows is None:
            return None
        return (*np.broadcast_to(0, rows.shape[:1])[_index(attr)].shape, *rows.shape[1:])


class NeighborSampler(sampler.BaseSampler):  # type: ignore[misc]
    """For PyG's NodeLoader and LinkLoader. A vertex's neighbours are those that send it messages.

    It draws from `rng` if that is set, and otherwise from PyTorch's generator.
    """

    def __init__(self, graph: Graph, num_neighbors: Sequence[int], replace: bool = False) -> None:
        self.graph, self.num_neighbors, self.replace = graph, list(num_neighbors), replace
        self.rng: Optional[np.random.Generator] = None

    def sample_from_nodes(self, index: sampler.NodeSamplerInput) -> sampler.SamplerOutput:
        return node_sample(index, self._sample)

    def sample_from_edges(
        self,
        index: sampler.EdgeSamplerInput,
        neg_sampling: Optional[sampler.NegativeSampling] = None,
    ) -> sampler.SamplerOutput:
        return edge_sample(index, self._sample, self.graph.vertex_count, False, None, neg_sampling)

    def _sample(self, seeds: Any, seed_time: Optional[torch.Tensor]) -> sampler.SamplerOutput:
        if isinstance(seeds, dict) or seed_time is not None:
            raise ValueError("this sampler knows no node types and no times")
        rng = _pass_rng.get() or self.rng or _generator()
        found = self.graph.sample(_numpy(seeds), self.num_neighbors, replace=self.replace, rng=rng)
        return sampler.SamplerOutput(
            node=torch.from_numpy(found.vertices),
            row=torch.from_numpy(found.neighbors),
            col=torch.from_numpy(found.origins),
            edge=torch.from_numpy(found.edges),
            num_sampled_nodes=found.vertex_counts,
            num_sampled_edges=found.edge_counts,
        )


class _GraphFeatures:
    """A store as one graph's. PyG's loader sees the nodes' features, and `add_edges` the rest."""

    def __init__(self, store: FeatureStore, graph: Graph) -> None:
        self.store, self._graph = store, graph
        self._keys(of_edges=True)  # Refuses a store that doesn't fit.

    def _is_of_edges(self, key: Key) -> bool:
        """By its type or name, or else by its length, if only one of the two counts fits."""
        nodes, edges = self._graph.vertex_count, self._graph.edge_count
        count, is_named = self.store._count(key), _names_edges(key)
        if key[1] == "edge_index":
            raise ValueError("the graph gives a batch its edge_index: leave that out of the store")
        if not is_named and key[1] in N_KEYS and count >= nodes:
            return False
        if count == nodes == edges and not is_named and not _names_nodes(key):
            raise ValueError(
                f"the graph has as many edges as nodes, so {_label(key)} could be of either: begin "
                "its name with 'node_' or 'edge_', or give each feature its node or edge type"
            )
        if count == nodes and not is_named:
            return False
        if count == edges and (is_named or key[1] not in N_KEYS):
            return True
        wanted = f"{edges} edges" if is_named else f"{nodes} nodes and {edges} edges"
        raise ValueError(f"{_label(key)} has {count} rows, but the graph has {wanted}")

    def _keys(self, of_edges: bool) -> list[Key]:
        keys = list(self.store._features)
        relations = {group for group, _ in keys if isinstance(group, tuple)}
        types = {group for group, _ in keys} - relations
        types |= {end for relation in relations for end in (relation[0], relation[-1])}
        if len(types) > 1 or len(relations) > 1 or len({name for _, name in keys}) < len(keys):
            found = ", ".join(map(_label, keys))
            raise ValueError(f"this loader knows one type of node and of edge, not all of {found}")
        return [key for key in keys if self._is_of_edges(key) == of_edges]

    def get_all_tensor_attrs(self) -> list[data.TensorAttr]:
        return [data.TensorAttr(*key) for key in self._keys(of_edges=False)]

    def multi_get_tensor(self, attrs: list[data.TensorAttr]) -> Any:
        return self.store.multi_get_tensor(attrs)

    def add_edges(self, transform: Optional[Callable[[data.Data], Any]], batch: data.Data) -> Any:
        keys = self._keys(of_edges=True)
        batch.update({key[1]: self.store.get_tensor(*key, batch.e_id) for key in keys})
        return batch if transform is None else transform(batch)

    def hint(self, sample: sampler.SamplerOutput) -> None:
        for key in self.store._stages:
            self.store._hint(key, sample.edge if self._is_of_edges(key) else sample.node)


class NeighborLoader(loader.NodeLoader):  # type: ignore[misc]
    """Like PyG's, for a graph of one node type. The other keywords are NodeLoader's.

    A feature has a row for each node, or for each edge in the order of the graph's `indices`.
    Workers, or else a thread, sample ahead, and the coming batches' features are hinted. With
    `filter_per_worker` the workers read those too. torch.manual_seed fixes the samples.
    """

    def __init__(
        self,
        features: FeatureStore,
        graph: Graph,
        num_neighbors: Sequence[int],
        input_nodes: Any = None,
        *,
        replace: bool = False,
        filter_per_worker: bool = False,
        transform: Optional[Callable[[data.Data], Any]] = None,
        **keywords: Any,
    ) -> None:
        nodes = torch.arange(graph.vertex_count) if input_nodes is None else input_nodes
        self._features = _GraphFeatures(features, graph)
        super().__init__(
            (self._features, None),
            NeighborSampler(graph, num_neighbors, replace),
            torch.as_tensor(nodes),
            transform=functools.partial(self._features.add_edges, transform),
            filter_per_worker=filter_per_worker,
            **keywords,
        )

    def __iter__(self) -> Iterator[data.Data]:
        self.node_sampler.rng = None
        batches: Iterator[data.Data] = super().__iter__()
        return batches if self.filter_per_worker else self._with_features(batches)

    def _with_features(self, batches: Any) -> Iterator[data.Data]:
        """Holds on to `batches`, whose end would stop the workers."""
        samples = batches.iterator
        if self.num_workers == 0:
            context = contextvars.copy_context()
            context.run(_pass_rng.set, _generator())  # The thread must not race for the model's.
            samples = in_background(iter(functools.partial(context.run, next, samples), None))
        yield from map(self.filter_fn, Lookahead(samples, self._features, reuses_memory=False))
