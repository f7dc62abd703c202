"""PyTorch embeddings whose weights are a table."""

import functools
import sys
import threading
import types
import weakref
from typing import Any, Optional

import numpy as np
import torch
from torch.nn import functional

from . import _averaging, _passes
from ._calls import arguments_of
from ._kernels import Ids, checked_ids, number_ids
from ._staging import Stage
from ._state import SavedTable, has_rows, identity, restore_rows
from ._state_tensors import state_tensor
from ._tensors import as_array, as_tensor
from ._weak import WeakSet
from .table import Table, stand_ins

__all__ = ["Embedding", "EmbeddingBag", "as_array", "as_tensor"]

_ADAGRAD_EPSILON = 1e-10

_modules: "WeakSet[_Lookup]" = WeakSet()
# A pickler holds them until it has finished, so all that share a region still do once loaded.
_being_saved: "weakref.WeakValueDictionary[object, SavedTable]" = weakref.WeakValueDictionary()

# Models that release 0.2 saved whole name this class, for an attribute that is dropped on loading.
_former: Any = types.SimpleNamespace(GivenCopies=tuple)
sys.modules[f"{__package__}._given_copies"] = _former


def _widened(values: torch.Tensor) -> torch.Tensor:
    """For sums, which lose too much in 16 bits."""
    return values.float() if values.dtype in (torch.float16, torch.bfloat16) else values


def _dense(gradient: torch.Tensor) -> torch.Tensor:
    """A sparse backward pass and this take a quarter of a dense one's time."""
    if not gradient.is_sparse:
        return gradient
    values = _widened(gradient._values())
    return values.new_zeros(gradient.shape).index_add_(0, gradient._indices()[0], values)


def _summed(lookups: list[tuple[Ids, torch.Tensor]]) -> tuple[Ids, torch.Tensor]:
    """One gradient for each distinct row, from those of several lookups."""
    if len(lookups) == 1:
        return lookups[0]
    distinct, places = number_ids(np.concatenate([ids for ids, _ in lookups]))
    gradients = torch.cat([_widened(gradient) for _, gradient in lookups])
    sums = gradients.new_zeros(len(distinct), gradients.shape[1])
    return distinct, sums.index_add_(0, torch.from_numpy(places), gradients)


def _restore(table: Table, saved: torch.Tensor) -> None:
    if tuple(saved.shape) != table.shape:
        raise ValueError(f"its shape {list(saved.shape)} doesn't fit {table!r}")
    dtype = as_tensor(np.empty(0, table.dtype)).dtype
    restore_rows(table, lambda part: as_array(saved[part].to(dtype)))


def _for_checkpoint(table: Table) -> Optional[SavedTable]:
    """What stands for a module's region within torch.save. Any other pickle is to share it."""
    save = arguments_of(torch.save)
    if save is None:
        return None
    tables = (each for module in _modules for each in module._tables("").values())
    still_open = (each for each in tables if each.region._open_handle is not None)
    owned = next((each for each in still_open if each.region._id == table.region._id), None)
    if owned is None:
        return None
    # The older format fills its tensors only after everything is unpickled.
    if save.get("_use_new_zipfile_serialization", True):
        saved = SavedTable(owned, as_tensor, as_array)
    else:
        saved = SavedTable(owned, np.array, np.asarray)
    return _being_saved.setdefault((threading.get_ident(), table.region._id), saved)


stand_ins.append(_for_checkpoint)


def _is_tracing() -> bool:
    fx = sys.modules.get("torch.fx.experimental.proxy_tensor")
    fx_mode = getattr(fx, "get_innermost_proxy_mode", lambda: None)  # Since PyTorch 2.0.
    return bool(torch.jit.is_tracing()) or fx_mode() is not None


def _check_training(table: Table, lr: Optional[float], adagrad: Optional[Table]) -> None:
    if lr is not None and not lr >= 0:
        raise ValueError(f"lr must be 0 or more, not {lr}")
    for written in (table, adagrad) if lr is not None else ():
        if written is not None and written.region.kind == "sealed":
            raise ValueError(f"{written!r} is sealed: to train it, store it with writable=True")
    if adagrad is None:
        return
    if lr is None:
        raise ValueError("adagrad needs an lr")
    if adagrad.dtype != np.float32 or adagrad.shape not in (table.shape, (table.shape[0], 1)):
        raise ValueError(f"adagrad must be float32, in the shape of {table!r} or in one column")


class _Lookup(torch.nn.Module):  # type: ignore[misc]
    def __init__(
        self,
        table: Table,
        padding_idx: Optional[int],
        lr: Optional[float],
        adagrad: Optional[Table],
        persistent: bool,
    ) -> None:
        super().__init__()
        if len(table.shape) != 2:
            raise ValueError(f"an embedding's table has two axes, not {len(table.shape)}")
        self.num_embeddings, self.embedding_dim = table.shape
        if padding_idx is not None:
            if not -self.num_embeddings <= padding_idx < self.num_embeddings:
                raise ValueError(f"padding_idx {padding_idx} is outside {table!r}")
            padding_idx %= self.num_embeddings
        _check_training(table, lr, adagrad)
        self.padding_idx, self.lr, self.adagrad = padding_idx, lr, adagrad
        self.persistent, self._learns = persistent, True
        self._stage = Stage(table, merges=True)
        self._dtype = as_tensor(np.empty(0, table.dtype)).dtype
        _modules.add(self)

    @property
    def table(self) -> Table:
        return self._stage.table

    @table.setter
    def table(self, table: Table) -> None:
        if (table.shape[1:], table.dtype) != (self.table.shape[1:], self.table.dtype):
            raise ValueError(f"the rows of {table!r} are not like those of {self.table!r}")
        _check_training(table, self.lr, None)
        self._stage, self.num_embeddings = Stage(table, merges=True), len(table)

    def __setstate__(self, state: dict[str, Any]) -> None:
        added = {"persistent": True, "_learns": True}  # Since 0.1.
        state.pop("_given", None)
        super().__setstate__(added | state)
        _modules.add(self)

    def requires_grad_(self, requires_grad: bool = True) -> "_Lookup":
        super().requires_grad_(requires_grad)
        self._learns = requires_grad
        return self

    def hint(self, ids: Any) -> None:
        """Says that these ids will be looked up soon."""
        rows = self._checked(ids)
        self._stage.hint(rows, is_updated=self.lr is not None and self.training)
        if self.adagrad is not None and self.training:
            self.adagrad.hint(rows)

    def extra_repr(self) -> str:
        return f"{self.table!r}, lr={self.lr}"

    def _checked(self, ids: Any) -> Ids:
        given = as_array(ids) if isinstance(ids, torch.Tensor) else ids
        return checked_ids(given, self.num_embeddings, "id")

    def _fetch(
        self, ids: torch.Tensor, widen: bool = False
    ) -> tuple[torch.Tensor, torch.Tensor, Optional[int]]:
        """The distinct rows, each id's place among them, and the padding's if it is there."""
        if _is_tracing():
            raise RuntimeError("a lookup can't be traced: the trace would keep the example's rows")
        if self.persistent and ("weight" in vars(self) or "weight" in self._parameters):
            raise RuntimeError("the weights are a table's: set `table`, and not `weight`")
        _passes.note_lookup()
        found, distinct, places = self._stage.read(self._checked(ids))
        rows = as_tensor(found).to(ids.device)
        if widen:
            rows = _widened(rows)
        if self.lr is not None and self.training and self._learns and torch.is_grad_enabled():
            defer = functools.partial(self._defer, self.table, self.adagrad, distinct)
            rows.requires_grad_().register_hook(defer)
        padding = None
        if self.padding_idx is not None and self.padding_idx in distinct:
            padding = int(np.argmax(distinct == self.padding_idx))
        return rows, torch.from_numpy(places).to(ids.device), padding

    def _defer(
        self, table: Table, adagrad: Optional[Table], ids: Ids, gradient: torch.Tensor
    ) -> None:
        """The pass may yet look these rows up again, or find more of their gradient."""
        key = identity(table), identity(adagrad), self.lr
        update = functools.partial(self._update, table, adagrad)
        _passes.defer(key, update, (ids, _dense(gradient.detach()).cpu()))

    def _update(
        self, table: Table, adagrad: Optional[Table], lookups: list[tuple[Ids, torch.Tensor]]
    ) -> None:
        assert self.lr is not None
        ids, change = _summed(lookups)
        if adagrad is not None:
            squares = change.float().square()
            if adagrad.shape[1] == 1:
                squares = squares.mean(1, keepdim=True)
            sums = as_tensor(adagrad[ids]).add_(squares)
            adagrad.add(ids, as_array(squares))
            change = change / sums.sqrt_().add_(_ADAGRAD_EPSILON)
        table.add(ids, as_array((change * -self.lr).to(self._dtype)))

    def _tables(self, prefix: str) -> dict[str, Table]:
        """By their keys in a state_dict."""
        tables = {"weight": self.table, "adagrad": self.adagrad} if self.persistent else {}
        return {prefix + name: table for name, table in tables.items() if table is not None}

    def _save_to_state_dict(self, destination: dict[str, Any], prefix: str, *rest: Any) -> None:
        super()._save_to_state_dict(destination, prefix, *rest)
        for key, table in self._tables(prefix).items():
            destination[key] = state_tensor(table)

    def _load_from_state_dict(
        self,
        state: dict[str, Any],
        prefix: str,
        metadata: dict[str, Any],
        strict: bool,
        missing: list[str],
        unexpected: list[str],
        errors: list[str],
    ) -> None:
        tables = self._tables(prefix)
        rest = {key: value for key, value in state.items() if key not in tables}
        super()._load_from_state_dict(rest, prefix, metadata, strict, missing, unexpected, errors)
        for key, table in tables.items():
            if key not in state:
                missing.append(key)
                continue
            try:
                _restore(table, state[key])
            except ValueError as error:
                errors.append(f"can't load {key}: {error}")


def _tables_to_average(averaged: Any, model: torch.nn.Module) -> Optional[_averaging.Pairs]:
    """Pairs the modules by their order, as PyTorch does parameters."""
    means, sources = (
        [each for each in whole.modules() if isinstance(each, _Lookup)]
        for whole in (averaged.module, model)
    )
    if [each.table.shape for each in means] != [each.table.shape for each in sources]:
        raise RuntimeError("the averaged model's tables don't have the shapes of this model's")
    pairs = {identity(mean.table): (mean.table, each.table) for mean, each in zip(means, sources)}
    changing = []
    for mean, table in pairs.values():
        if identity(mean) == identity(table):
            continue
        if not mean.region._is_frozen:
            changing.append((mean, table))
        elif not has_rows(mean, table.__getitem__):
            raise RuntimeError(f"{mean!r} is sealed, so it can't take the average of {table!r}")
    return changing if pairs else None


_averaging.include_tables(_tables_to_average)


class Embedding(_Lookup):
    """Like torch.nn.Embedding. It has no parameters, so optimizers leave it out.

    Given `lr`, each backward pass in training mode adds its step of SGD to the writable table, and
    returns once that is stored. Given `adagrad` too, a writable float32 table of the same shape or
    of one column, the step is Adagrad's, whose sums of squares are kept there.

    state_dict and torch.save take copies of both tables, unless `persistent` is false.
    """

    def __init__(
        self,
        table: Table,
        *,
        padding_idx: Optional[int] = None,
        lr: Optional[float] = None,
        adagrad: Optional[Table] = None,
        persistent: bool = True,
    ) -> None:
        super().__init__(table, padding_idx, lr, adagrad, persistent)

    def forward(self, input: torch.Tensor) -> torch.Tensor:
        rows, places, padding = self._fetch(input)
        found = functional.embedding(places.view(-1), rows, padding, sparse=True)
        return found.view(*places.shape, self.embedding_dim)


class EmbeddingBag(_Lookup):
    """Like torch.nn.EmbeddingBag. It trains as Embedding does."""

    def __init__(
        self,
        table: Table,
        mode: str = "mean",
        *,
        include_last_offset: bool = False,
        padding_idx: Optional[int] = None,
        lr: Optional[float] = None,
        adagrad: Optional[Table] = None,
        persistent: bool = True,
    ) -> None:
        super().__init__(table, padding_idx, lr, adagrad, persistent)
        if mode not in ("sum", "mean", "max"):
            raise ValueError(f"mode must be sum, mean or max, not {mode!r}")
        self.mode, self.include_last_offset = mode, include_last_offset

    def forward(
        self,
        input: torch.Tensor,
        offsets: Optional[torch.Tensor] = None,
        per_sample_weights: Optional[torch.Tensor] = None,
    ) -> torch.Tensor:
        rows, places, padding = self._fetch(input, widen=True)
        return functional.embedding_bag(
            places,
            rows,
            offsets,
            mode=self.mode,
            sparse=self.mode != "max",
            per_sample_weights=None if per_sample_weights is None else _widened(per_sample_weights),
            include_last_offset=self.include_last_offset,
            padding_idx=padding,
        ).to(self._dtype)
