"""A feature store and a neighbour loader for PyTorch Geometric."""

import contextvars
import functools
from typing import Any, Iterator, Mapping, Optional, Sequence, Union

import numpy as np
import torch
from torch_geometric import data, loader, sampler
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
        for (group, _), stage in self._stages.items():
            if group == group_name:
                stage.hint(checked_ids(_numpy(ids), stage.table.shape[0], "node"))

    def update_tensor(self, tensor: Any, *arguments: Any, **keywords: Any) -> bool:
        """The base class would first remove the whole feature."""
        return bool(self.put_tensor(tensor, *arguments, **keywords))

    def get_all_tensor_attrs(self) -> list[data.TensorAttr]:
        return [data.TensorAttr(*key) for key in self._features]

    def _put_tensor(self, tensor: Any, attr: data.TensorAttr) -> bool:
        if attr.index is not None:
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


class NeighborLoader(loader.NodeLoader):  # type: ignore[misc]
    """Like PyG's, for a graph of one node type. The other keywords are NodeLoader's.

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
        **keywords: Any,
    ) -> None:
        nodes = torch.arange(graph.vertex_count) if input_nodes is None else input_nodes
        super().__init__(
            (features, None),
            NeighborSampler(graph, num_neighbors, replace),
            torch.as_tensor(nodes),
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
        yield from map(self.filter_fn, Lookahead(samples, self, reuses_memory=False))

    def hint(self, sample: sampler.SamplerOutput) -> None:
        self.data[0].hint(sample.node)
