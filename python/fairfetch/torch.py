"""PyTorch embeddings whose weights are a table."""

import functools
import sys
import threading
import types
import weakref
from typing import Any, Callable, Optional

import numpy as np
import torch
from torch.nn import functional

from . import _averaging, _passes, _ranks, _scaling
from ._calls import arguments_of
from ._kernels import Ids, checked_ids
from ._staging import Stage
from ._state import SavedTable, has_rows, identity, restore_rows
from ._state_tensors import state_tensor
from ._steps import Gradient, Rule, dense, take_steps, widened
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


def _can_learn(table: Table) -> bool:
    return table.region.kind != "sealed" and bool(dtype_of(table).is_floating_point)


def _check_training(table: Table, lr: Optional[float], adagrad: Optional[Table]) -> None:
    if lr is not None and not lr >= 0:
        raise ValueError(f"lr must be 0 or more, not {lr}")
    for written in (table, adagrad) if lr is not None else ():
        if written is not None and written.region.kind == "sealed":
            raise ValueError(f"{written!r} is sealed: to train it, store it with writable=True")
    if lr is not None and not _can_learn(table):
        raise ValueError(f"{table!r} can't learn: its numbers have no gradient")
    if adagrad is None:
        return
    if lr is None:
        raise ValueError("adagrad needs an lr")
    if adagrad.dtype != np.float32 or adagrad.shape not in (table.shape, (table.shape[0], 1)):
        raise ValueError(f"adagrad must be float32, in the shape of {table!r} or in one column")


class _FromSwitch(torch.autograd.Function):  # type: ignore[misc]
    """Makes rows depend on a switch, so that they get a gradient exactly when a parameter would."""

    @staticmethod
    def forward(
        context: Any, switch: torch.Tensor, rows: torch.Tensor, learn: Optional[Callable[..., None]]
    ) -> torch.Tensor:
        context.set_materialize_grads(False)
        context.switch, context.learn = switch, learn
        return rows

    @staticmethod
    def backward(context: Any, gradient: Optional[torch.Tensor]) -> tuple[Any, ...]:
        if context.learn is not None and gradient is not None and context.switch.requires_grad:
            try:
                torch._C._will_engine_execute_node(context.next_functions[0][0])
            except RuntimeError:  # It does so only if the gradient is to be returned.
                raise RuntimeError(
                    "torch.autograd.grad can't give a table's gradient: call backward, or leave "
                    "`table_switch` out of the inputs"
                ) from None
            context.learn(gradient.detach())
        return torch.full_like(context.switch, -0.0), None, None  # Adding it keeps Rank's mark.


class _Lookup(_ranks.Learner):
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
        self.persistent, self._scalings = persistent, _scaling.scalings
        self._stage = Stage(table, merges=True)
        self._dtype = dtype_of(table)
        self._fit_switch()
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
        self._fit_switch()

    def __setstate__(self, state: dict[str, Any]) -> None:
        state.pop("_given", None)  # These two are of release 0.2.
        learns = state.pop("_learns", True)
        super().__setstate__({"persistent": True} | state | {"_scalings": _scaling.scalings})
        if "table_switch" not in self._parameters:
            self._fit_switch(learns)
        _modules.add(self)

    def _fit_switch(self, learns: bool = True) -> None:
        """PyTorch's ways to freeze or to distribute a model reach a table by this parameter."""
        if getattr(self, "table_switch", None) is None:
            with torch.inference_mode(False):
                switch = torch.nn.Parameter(torch.zeros(1), learns)
            self.register_parameter("table_switch", switch if _can_learn(self.table) else None)

    def _rule(self) -> Optional[Rule]:
        return None if self.lr is None else Rule(self.table, self.adagrad, self.lr)

    def _is_thawed(self) -> bool:
        return self.table_switch is not None and bool(self.table_switch.requires_grad)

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
        if self.lr is not None and self.table_switch is None:  # It was set later.
            _check_training(self.table, self.lr, self.adagrad)
            self._fit_switch()
        if not _passes.is_running():  # A checkpoint repeats a lookup after its loss was scaled.
            self._scalings = _scaling.scalings
        _passes.note_lookup()
        found, distinct, places = self._stage.read(self._checked(ids))
        rows = as_tensor(found).to(ids.device)
        if widen:
            rows = widened(rows)
        if torch.is_grad_enabled() and self._is_thawed():
            rows = self._tracked(rows, distinct)
        padding = None
        if self.padding_idx is not None and self.padding_idx in distinct:
            padding = int(np.argmax(distinct == self.padding_idx))
        return rows, torch.from_numpy(places).to(ids.device), padding

    def _tracked(self, rows: torch.Tensor, ids: Ids) -> torch.Tensor:
        rank, learn = _ranks.rank_of(self), None
        if self.training and self.table.region.kind != "sealed":
            is_shared = rank is not None and (rank.is_due or rank.is_holding)
            known = self.table, self.adagrad, ids, self._scalings, is_shared
            learn = functools.partial(self._learn, *known)
        elif rank is None:  # DDP waits for the gradient of every parameter that isn't frozen.
            return rows
        return _FromSwitch.apply(self.table_switch, rows, learn)

    def _learn(
        self,
        table: Table,
        adagrad: Optional[Table],
        ids: Ids,
        scalings: int,
        is_shared: bool,
        values: torch.Tensor,
    ) -> None:
        """The step waits for the end of the pass, which may yet find more gradient for the rows."""
        if self.lr is None:
            raise RuntimeError(
                f"nothing trains {table!r}, since optimizers can't: give its module an `lr`, or "
                "freeze it with requires_grad_(False)"
            )
        if scalings != _scaling.scalings:
            raise RuntimeError(
                f"{table!r} takes its step in backward, before GradScaler unscales or skips it: "
                "disable the scaler, which bfloat16 doesn't need, or freeze the table"
            )
        if _ranks.is_averaged_otherwise(self):
            raise RuntimeError(
                f"{table!r} can learn under DistributedDataParallel, not under FSDP or `replicate`"
            )
        gradient = Gradient(Rule(table, adagrad, self.lr), ids, dense(values).cpu())
        rank = _ranks.rank_of(self)
        if rank is not None and (rank.is_due or rank.is_holding):
            rank.defer((self, gradient))
        elif is_shared:
            raise RuntimeError(
                "DistributedDataParallel doesn't average this second backward pass, but the ranks "
                f"share {table!r}: add the losses up, and call backward once"
            )
        else:
            _passes.defer(take_steps, take_steps, gradient)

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
