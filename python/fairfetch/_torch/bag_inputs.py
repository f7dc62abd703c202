"""The forms in which a program may give one table's bags, and PyTorch's errors for wrong ones."""

import contextlib
from typing import Any, NamedTuple, Optional

import numpy as np
import torch

from fairfetch._interop.tensors import as_array
from fairfetch._tables.kernels import Ids, Rows, checked_ids
from fairfetch.keyed import KeyedTable, as_keys
from fairfetch.region import as_integers


class Bags(NamedTuple):
    ids: Ids
    offsets: Optional[Ids]  # Exactly if the ids have one axis.
    weights: Optional[torch.Tensor]
    has_last_offset: bool
    device: torch.device

    def as_arrays(self) -> tuple[Any, ...]:
        """As bag_lookups.cpp takes them."""
        weights = None if self.weights is None else as_array(self.weights.double().contiguous())
        return self.ids, self.offsets, weights, self.has_last_offset


def on_host(values: Any) -> Any:
    return as_array(values) if isinstance(values, torch.Tensor) else values


def device_of(values: Any) -> torch.device:
    return values.device if isinstance(values, torch.Tensor) else torch.device("cpu")


def ids_of(given: Any) -> Any:
    """Without their bags."""
    ids = given[0] if _has_parts(given) else given
    return on_host(ids.values() if getattr(ids, "is_nested", False) else ids)


def unchecked_ids(table: Rows, ids: Any) -> Ids:
    if isinstance(table, KeyedTable):
        return as_keys(ids)
    return np.asarray(as_integers(ids), order="C")


def ids_within(table: Rows, ids: Any) -> Ids:
    if isinstance(table, KeyedTable):
        return as_keys(ids)
    with contextlib.suppress(IndexError):
        return checked_ids(ids, table.shape[0], "id")
    return checked_ids(ids, len(table), "id")  # It reads how many rows have been appended.


def _has_parts(given: Any) -> bool:
    if not isinstance(given, (tuple, list)) or not 1 <= len(given) <= 3:
        return False
    # A DataLoader turns a tuple of tensors into a list.
    return isinstance(given, tuple) or isinstance(given[0], (torch.Tensor, np.ndarray))


def unchecked_arrays(given: Any, mode: str, has_last_offset: bool) -> Any:
    """The usual forms, quickly. For any other it raises, or gives what the lookup refuses."""
    if type(given) is torch.Tensor:
        return given.contiguous().numpy()
    if type(given) is np.ndarray:
        return given
    if type(given) not in (tuple, list):
        return None
    ids, offsets, weights = given if len(given) == 3 else (*given, None)
    if weights is not None:
        if mode != "sum" or not weights.is_floating_point():
            return None
        weights = weights.double().numpy()  # It raises if they need a gradient.
    return ids.numpy(), None if offsets is None else offsets.numpy(), weights, has_last_offset


def _values_and_offsets(jagged: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor]:
    if jagged.layout != torch.jagged or jagged.dim() != 2:
        raise ValueError("a nested tensor of bags must have two axes, and the layout torch.jagged")
    if jagged.lengths() is None:  # It has no holes.
        return jagged.values(), jagged.offsets()
    return torch.cat(jagged.unbind()), torch.nn.functional.pad(jagged.lengths().cumsum(0), (1, 0))


def _unnested(ids: torch.Tensor, weights: Any) -> tuple[torch.Tensor, torch.Tensor, Any]:
    values, offsets = _values_and_offsets(ids)
    if weights is None:
        return values, offsets, None
    if getattr(weights, "is_nested", False):
        flat, own_offsets = _values_and_offsets(weights)
        if torch.equal(offsets, own_offsets):
            return values, offsets, flat
    raise ValueError("if the ids are nested, per_sample_weights must be nested in the same way")


def _checked_offsets(given: Any, ids: int, has_last_offset: bool) -> Ids:
    offsets = np.array(as_integers(on_host(given)))
    if offsets.ndim != 1:
        raise ValueError(f"offsets must have one axis, not {offsets.ndim}")
    if has_last_offset and offsets.size == 0:
        raise RuntimeError("include_last_offset needs at least one offset")
    if offsets[:1].any() or (np.diff(offsets, append=ids) < 0).any():
        raise RuntimeError(f"offsets must start at 0, never fall, and stay within the {ids} ids")
    if has_last_offset and offsets[-1] != ids:
        raise RuntimeError(f"with include_last_offset, offsets must end at {ids}, with the ids")
    return offsets


def checked_bags(given: Any, table: Rows, mode: str, has_last_offset: bool) -> Bags:
    """Of ids, or of (ids, offsets) or (ids, offsets, weights), where offsets may be None."""
    ids, offsets, weights = (*given, None, None)[:3] if _has_parts(given) else (given, None, None)
    is_nested, has_offsets = getattr(ids, "is_nested", False), offsets is not None
    if is_nested:
        (ids, offsets, weights), has_last_offset = _unnested(ids, weights), True
    numbers = ids_within(table, on_host(ids))
    if numbers.ndim not in (1, 2):
        raise ValueError(f"bags of ids must have one axis or two, not {numbers.ndim}")
    if has_offsets and (is_nested or numbers.ndim == 2):
        raise ValueError("if the ids have two axes, offsets must be None")
    if numbers.ndim == 1:
        if offsets is None:
            raise ValueError("ids with one axis need offsets")
        offsets = _checked_offsets(offsets, numbers.size, has_last_offset)
    if weights is not None:
        weights = torch.as_tensor(weights)
        if weights.shape != numbers.shape:
            shapes = f"{tuple(weights.shape)}, but the ids have {numbers.shape}"
            raise ValueError(f"per_sample_weights have the shape {shapes}")
        if mode != "sum":
            raise NotImplementedError(f"per_sample_weights need the mode 'sum', not {mode!r}")
        if not weights.is_floating_point():
            raise RuntimeError(f"per_sample_weights must be floats, not {weights.dtype}")
    return Bags(numbers, offsets, weights, has_last_offset and numbers.ndim == 1, device_of(ids))
