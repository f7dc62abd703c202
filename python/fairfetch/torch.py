"""PyTorch embeddings whose weights are a table."""

import sys
import threading
import types
import weakref
from typing import Any, Optional

import numpy as np
import torch
from torch.nn import functional

from . import _averaging
from ._calls import arguments_of
from ._kernels import Ids, checked_ids
from ._learning import Learn, Learner, check_training
from ._staging import Stage
from ._state import SavedTable, has_rows, identity, restore_rows
from ._state_tensors import state_tensor
from ._steps import dense, widened
from ._tensors import as_array, as_tensor, dtype_of
from ._weak import WeakSet
from .table import Table, stand_ins

__all__ = ["Embedding", "EmbeddingBag", "as_array", "as_tensor"]

_modules: "WeakSet[_Lookup]" = WeakSet()
# A pickler holds them until it has finished, so all that share a region still do once loaded.
_being_saved: "weakref.WeakValueDictionary[object, SavedTable]" = weakref.WeakValueDictionary()

# Models that release 0.2 saved whole name this class, for an attribute that is dropped on loading.
_former: Any = types.SimpleNamespace(GivenCopies=tuple)
sys.modules[f"{__package__}._given_copies"] = _former


def _restore(table: Table, saved: torch.Tensor) -> None:
    if tuple(saved.shape) != table.shape:
        raise ValueError(f"its shape {list(saved.shape)} doesn't fit {table!r}")
    dtype = dtype_of(table)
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


class _FromSwitch(torch.autograd.Function):  # type: ignore[misc]
    """Makes rows depend on a switch, so that they get a gradient exactly when a parameter would."""

    @staticmethod
    def forward(
        context: Any, switch: torch.Tensor, rows: torch.Tensor, ids: Ids, learn: Learn
    ) -> torch.Tensor:
        context.set_materialize_grads(False)
        context.ids, context.learn = ids, learn
        return rows

    @staticmethod
    def backward(context: Any, gradient: Optional[torch.Tensor]) -> tuple[Any, ...]:
        if gradient is not None and context.learn.is_wanted(context):
            context.learn([(0, context.ids, widened(dense(gradient.detach())).cpu())])
        return context.learn.switch_gradient(), None, None, None


class _Lookup(Learner):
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
        check_training(table, lr, adagrad)
        self.padding_idx, self.lr, self.adagrad = padding_idx, lr, adagrad
        self.persistent = persistent
        self._stage = Stage(table, merges=True)
        self._dtype = dtype_of(table)
        self._fit_switch()
        _modules.add(self)

    @property
    def tables(self) -> list[Table]:
        return [self.table]

    @property
    def table(self) -> Table:
        return self._stage.table

    @table.setter
    def table(self, table: Table) -> None:
        if (table.shape[1:], table.dtype) != (self.table.shape[1:], self.table.dtype):
            raise ValueError(f"the rows of {table!r} are not like those of {self.table!r}")
        check_training(table, self.lr, None)
        self._stage, self.num_embeddings = Stage(table, merges=True), len(table)
        self._fit_switch()

    def __setstate__(self, state: dict[str, Any]) -> None:
        state.pop("_given", None)  # These two are of release 0.2.
        learns = state.pop("_learns", True)
        super().__setstate__({"persistent": True} | state)
        if "table_switch" not in self._parameters:
            self._fit_switch(learns)
        _modules.add(self)

    def hint(self, ids: Any) -> None:
        """Says that these ids will be looked up soon."""
        rows = self._checked(ids)
        is_updated = self.lr is not None and self.training and self._is_thawed()
        self._stage.hint(rows, is_updated)
        if self.adagrad is not None and is_updated:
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
        learn = self._learner()
        found, distinct, places = self._stage.read(self._checked(ids))
        rows = as_tensor(found).to(ids.device)
        if widen:
            rows = widened(rows)
        if learn is not None:
            rows = _FromSwitch.apply(self.table_switch, rows, distinct, learn)
        padding = None
        if self.padding_idx is not None and self.padding_idx in distinct:
            padding = int(np.argmax(distinct == self.padding_idx))
        return rows, torch.from_numpy(places).to(ids.device), padding

    def _tables(self, prefix: str) -> dict[str, Table]:
        """By their keys in a state_dict."""
        tables = {"weight": self.table, "adagrad": self.adagrad} if self.persistent else {}
        return {prefix + name: table for name, table in tables.items() if table is not None}

    def _save_to_state_dict(self, destination: dict[str, Any], prefix: str, *rest: Any) -> None:
        super()._save_to_state_dict(destination, prefix, *rest)
        destination.pop(prefix + "table_switch", None)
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
        if self.table_switch is not None:  # No state has it, so it is loaded from itself.
            rest[prefix + "table_switch"] = self.table_switch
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
    """Like torch.nn.Embedding. Its weights are no parameter, so optimizers leave them out.

    Given `lr`, each backward pass in training mode adds its step of SGD to the writable table, and
    returns once that is stored. Given `adagrad` too, a writable float32 table of the same shape or
    of one column, the step is Adagrad's, whose sums of squares are kept there.

    A writable table has a parameter, `table_switch`, whose value means nothing. The table learns
    only while that requires a gradient. If it does and there is no `lr`, a backward pass raises.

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
            per_sample_weights=None if per_sample_weights is None else widened(per_sample_weights),
            include_last_offset=self.include_last_offset,
            padding_idx=padding,
        ).to(self._dtype)
