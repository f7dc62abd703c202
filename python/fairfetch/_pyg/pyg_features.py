"""A feature store for PyTorch Geometric."""

import contextlib
from typing import Any, Iterable, Mapping, Optional, Union, cast

import numpy as np
import torch
from torch_geometric import data

from fairfetch._core.abi import Error
from fairfetch._core.values import has_labels
from fairfetch._interop.tensors import as_array, as_tensor
from fairfetch._lookahead.row_stream import Found
from fairfetch._tables.kernels import Ids, Rows, checked_ids
from fairfetch.keyed import require_numbered
from fairfetch.table import Table, gather, is_writable_table

Key = tuple[Any, str]  # A node or edge type, or None, and an attribute's name.


def _key(attr: data.TensorAttr) -> Key:
    return attr.group_name, attr.attr_name


def label(key: Key) -> str:
    return repr(key[1] if key[0] is None else key)


def names_edges(key: Key) -> bool:
    group, name = key
    return isinstance(group, tuple) or name.startswith("edge_") or name == "e_id"


def names_nodes(key: Key) -> bool:
    group, name = key
    return isinstance(group, str) or name.startswith("node_") or name == "y"


class _Listed(data.TensorAttr):  # type: ignore[misc]
    """From `get_all_tensor_attrs`. PyG's loaders read all of those by the same ids of nodes."""


def as_numpy(values: Any) -> Any:
    if isinstance(values, torch.Tensor):
        return as_array(values)
    return np.asarray(values) if has_labels(values) else values


def _present(rows: Any) -> Any:
    """A tensor stays one while it is being learned, or is where NumPy would only get a copy."""
    stays = isinstance(rows, torch.Tensor) and (rows.requires_grad or not rows.is_cpu)
    return rows if stays else as_numpy(rows)


def refuse_in_worker(what: str, remedy: str) -> None:
    """A loader's workers run ahead of its loop, and no call reaches a store in a batch's turn."""
    if torch.utils.data.get_worker_info() is not None:
        raise ValueError(
            f"a loader's worker would read {what} ahead of the loop, so a batch could be stale: "
            f"give the loader {remedy}, use a loader of fairfetch.pyg, or use sealed tables"
        )


def _index(attr: data.TensorAttr) -> Any:
    return slice(None) if attr.index is None else as_numpy(attr.index)


def _by_job(lookups: dict[Any, tuple[Table, Ids]]) -> list[dict[Any, tuple[Table, Ids]]]:
    """One call reads the tables of one job."""
    groups: dict[object, dict[Any, tuple[Table, Ids]]] = {}
    for key, (table, ids) in lookups.items():
        groups.setdefault(table.region._job, {})[key] = table, ids
    return list(groups.values())


def _checked(rows: Rows, index: Any) -> Any:
    """Refuses negative ids, which would count from the end."""
    if not isinstance(index, np.ndarray) or index.dtype == bool:
        return index
    return checked_ids(index, len(rows), "node")


class FeatureStore(data.FeatureStore):  # type: ignore[misc]
    """Features by name, such as {"x": table, "y": labels}, or by (node type, name).

    Each is a table, or an ndarray or a tensor that stays local. `put_tensor` with no index adds or
    replaces one, and with an index writes its rows. Removing one deletes no region.

    PyG's own loaders take it too. They read every feature by node, so it refuses them one that is
    named "edge_*" or has another length: read those by `batch.e_id`. With workers and a writable
    feature they need `filter_per_worker=False`, and otherwise raise.
    """

    __hash__ = object.__hash__  # The base class compares by identity, and so lost its hash.

    def __init__(self, features: Optional[Mapping[Union[str, Key], Any]] = None) -> None:
        super().__init__()
        self._features: dict[Key, Rows] = {}
        for key, rows in (features or {}).items():
            self.put_tensor(rows, *((None, key) if isinstance(key, str) else key), None)

    def hint(self, ids: Any, group_name: Any = None) -> None:
        """Says that the features of these nodes, of one type, will be read soon."""
        for key, rows in self._features.items():
            if isinstance(rows, Table) and key[0] == group_name and not names_edges(key):
                rows.hint(checked_ids(as_numpy(ids), len(rows), "node"))

    def _lookups(self, wanted: dict[Key, torch.Tensor]) -> dict[Key, tuple[Table, Ids]]:
        """Of the tables among those features."""
        lookups = {}
        with contextlib.suppress(Error, IndexError):  # The read reports it, if it lasts.
            for key, ids in wanted.items():
                if isinstance(rows := self._features.get(key), Table):
                    lookups[key] = rows, _checked(rows, as_array(ids))
        return lookups

    def _read(self, wanted: Iterable[tuple[Key, Any]], ready: Found) -> list[torch.Tensor]:
        """The tables whose rows aren't ready are read in one call."""
        found: list[Any] = []
        lookups = {}
        for place, (key, given) in enumerate(wanted):
            rows = _present(self._features[key])
            if key in ready and ready[key][0] is rows:
                found.append(ready[key][1])
            elif isinstance(rows, torch.Tensor):
                found.append(rows[_checked(rows, as_numpy(given))])
            elif not isinstance(index := _checked(rows, as_numpy(given)), np.ndarray):
                found.append(rows[index])
            elif isinstance(rows, Table):
                lookups[place] = rows, index
                found.append(None)
            else:
                found.append(rows[index] if index.dtype == bool else np.take(rows, index, 0))
        for group in _by_job(lookups):
            for place, values in zip(group, gather(group.values())):
                found[place] = values
        return [each if isinstance(each, torch.Tensor) else as_tensor(each) for each in found]

    def _has_writable_tables(self) -> bool:
        return any(map(is_writable_table, self._features.values()))

    def _count(self, key: Key) -> int:
        return len(self._features[key])

    def _node_count(self, node_type: Optional[str]) -> Optional[int]:
        """By that type's features, or by `x` in a graph with no types."""
        place, wanted = (1, "x") if node_type is None else (0, node_type)
        keys = [key for key in self._features if key[place] == wanted]
        of_nodes = [key for key in keys if not isinstance(key[0], tuple)]
        return min(map(self._count, of_nodes), default=None)

    def update_tensor(self, tensor: Any, *arguments: Any, **keywords: Any) -> bool:
        """The base class would first remove the whole feature."""
        return bool(self.put_tensor(tensor, *arguments, **keywords))

    def get_all_tensor_attrs(self) -> list[data.TensorAttr]:
        return [_Listed(*key) for key in self._features]

    def _multi_get_tensor(self, attrs: list[data.TensorAttr]) -> list[torch.Tensor]:
        """Refuses PyG's loaders rows that could be stale, or aren't those of the nodes named."""
        firsts: dict[int, Key] = {}
        for attr in attrs:
            if isinstance(attr, _Listed) and is_writable_table(self._features.get(_key(attr))):
                refuse_in_worker(f"the writable {label(_key(attr))}", "filter_per_worker=False")
            if isinstance(attr, _Listed) and isinstance(attr.index, torch.Tensor):
                key = _key(attr)
                first = firsts.setdefault(id(attr.index), key)
                advice = "use fairfetch.pyg.NeighborLoader, or read edges' features by batch.e_id"
                if names_edges(key):
                    raise ValueError(f"PyG's loaders would read {label(key)} by node: {advice}")
                both = f"PyG's loaders would read {label(first)} and {label(key)} by the same ids"
                if key[0] != first[0]:
                    raise ValueError(f"{both}: give one with no node types a store of one type")
                if self._count(key) != self._count(first):
                    raise ValueError(f"{both}, though their lengths differ: {advice}")
        return self._read([(_key(attr), _index(attr)) for attr in attrs], {})

    def _put_tensor(self, tensor: Any, attr: data.TensorAttr) -> bool:
        require_numbered(tensor, "a graph's features")
        if attr.index is not None and _key(attr) not in self._features:
            every, index = np.arange(len(tensor)), _index(attr)
            if not np.array_equal(every[index] if isinstance(index, slice) else index, every):
                raise KeyError(f"there is no feature {label(_key(attr))}: first put all its rows")
        elif attr.index is not None:
            rows = _present(given := self._features[_key(attr)])
            if has_labels(given):  # Its array may be a copy.
                cast(Any, given).iloc[_checked(rows, _index(attr))] = as_numpy(tensor)
            elif isinstance(rows, torch.Tensor):
                rows.data[_checked(rows, _index(attr))] = torch.as_tensor(tensor).detach().to(rows)
            else:
                rows[_checked(rows, _index(attr))] = as_numpy(tensor)
            return True
        self._remove_tensor(attr)
        self._features[_key(attr)] = tensor
        return True

    def _get_tensor(self, attr: data.TensorAttr) -> torch.Tensor:
        return self._read([(_key(attr), _index(attr))], {})[0]

    def _remove_tensor(self, attr: data.TensorAttr) -> bool:
        return self._features.pop(_key(attr), None) is not None

    def _get_tensor_size(self, attr: data.TensorAttr) -> Optional[tuple[int, ...]]:
        rows = self._features.get(_key(attr))
        if rows is None:
            return None
        return (*np.broadcast_to(0, len(rows))[_index(attr)].shape, *rows.shape[1:])
