"""PyTorch embeddings whose weights are a table. What follows holds for all three modules.

Lookups. A wrong id, shape or offset raises before anything is read. Sums of 16-bit rows are made in
float32, and `as_array` and `as_tensor` convert, bfloat16 included. A table keeps its dtype, so
after `half()` or `to` has given a module another, its lookups raise. To move to another version of
a table, assign `module.table`, or all of a collection's `tables`.

The order of a sum in a lookup of 1,024 ids or more depends on what is cached, and two bags may have
different versions of a row that is being written. torch.use_deterministic_algorithms(True) ends
both, by fetching rows in place of sums. Bags with `per_sample_weights` are fetched as rows too. The
mode "max", and weights that need a gradient, are pooled by PyTorch, which is slower.

Tracing raises, since a trace would keep the rows that it saw. So does setting `max_norm` or
`scale_grad_by_freq`. functional_call can't replace a table, so it raises if it is given a `weight`,
or a `table_switch` that doesn't stand for the same tables.

Learning. A module that can learn has one parameter for its tables, `table_switch`. It has none of
their values, is not saved, and counts as one number. Whatever reads or writes its values raises,
and so does any use of the module's `weight` or `reset_parameters`, which it has only while it isn't
frozen. To tie two modules, give them one table. An optimizer raises if its modules of one table
differ in `requires_grad`. A sealed table or a read-only array can't learn, and an optimizer or an
`lr` refuses it unless it is frozen, by `requires_grad_(False)` on that module itself or by a
collection's `frozen`.

With `lr`, a backward pass also raises before any step if GradScaler has scaled it or a gradient
isn't finite. Scaling, clipping or measuring the gradient afterwards raises, since the step has been
taken, and so does torch.autograd.grad for `table_switch`.

Under DistributedDataParallel, passes under `no_sync` are added to the ranks' next step. A table
can't learn under Join, FSDP or a communication hook, except PyTorch's own that only compress the
mean, which leave its gradient exact. For ranks that step by themselves, keep the module outside the
wrapper. AveragedModel averages tables in private copies, so each update reads and writes all rows:
16 MiB at a time with PyTorch's own functions, and else whole tables.

Saving. `state_dict()` reads no row. Its tensors are views, so a change in place goes to the table,
and each operation reads the rows from the first to the last that it touches: compute on a `clone()`
if you do so repeatedly. The rows of a table over 16 MiB pass through $TMPDIR. `numpy()` gives a
read-only copy. What would reach a view's memory unseen raises, such as `out=`, `.data =` or a
collective's write. So does a backward pass that needs a view whose table this process has stepped
or loaded since the forward pass.

`load_state_dict` writes the rows back, or compares those of a sealed table. A view of the same
table, through any job, leaves it as it is. A snapshot has all of a load or none, and so can't be
taken during one. Closing a table or its job reads all rows into any view that is still alive, so
drop the state of a large table first. torch.save(model) keeps the rows, which load into a private
region. Any other pickle shares the table.

This needs PyTorch 2.5 or later, and importing it replaces nothing there. The first embedding wraps
a few methods of Module, Optimizer, DistributedDataParallel, AveragedModel and GradScaler, which
behave as before for a model with no table.
"""

import contextlib
import functools
import operator
import sys
import threading
import types
import weakref
from typing import Any, Iterable, Iterator, Mapping, Optional, Sequence

import numpy as np
import torch
from torch.nn.utils._named_member_accessor import swap_tensor

from fairfetch._core.calls import arguments_of
from fairfetch._core.imports import once
from fairfetch._core.weak import WeakSet
from fairfetch._interop.compiling import is_tracing, outside_graphs
from fairfetch._interop.tensors import as_array, as_tensor
from fairfetch._tables.kernels import Rows
from fairfetch._tables.keyed_items import SavedKeyedTable
from fairfetch._tables.snapshots import one_step
from fairfetch._tables.state import (
    SavedTable, has_rows, identity, is_frozen, open_for_writes, present_shape, writing_in_parts
)
from fairfetch._torch import averaging as _averaging
from fairfetch._torch import ranks as _ranks
from fairfetch._torch import scaling as _scaling
from fairfetch._torch import trainers as _trainers
from fairfetch._torch.clipping import clip_grad_norm_
from fairfetch._torch.learning import Learner, check_training
from fairfetch._torch.optimizers import SGD, Adagrad, Adam, RowWiseAdagrad
from fairfetch._torch.pooling import Learning, Pooler, Pooling, checked_table
from fairfetch._torch.switches import AbsentWeight, become_switch, refuse_weight
from fairfetch._torch.table_states import (
    Load, described, load_in_one_step, names_in_state, planned_load, state_tensors,
)
from fairfetch.keyed import KeyedTable
from fairfetch.table import Table, stand_ins

__all__ = ["Embedding", "EmbeddingBag", "EmbeddingBagCollection", "as_array", "as_tensor"]
__all__ += ["SGD", "Adagrad", "RowWiseAdagrad", "Adam", "clip_grad_norm_"]

_PYTORCHS_OPTIONS = "max_norm", "scale_grad_by_freq"
_NO_WEIGHT = "the weights are a table's: set `table`, and not `weight`"

_modules: "WeakSet[_Tables]" = WeakSet()
# A pickler holds them until it has finished, so all that share a region still do once loaded.
_being_saved: "weakref.WeakValueDictionary[object, SavedTable]" = weakref.WeakValueDictionary()

# Models that release 0.2 saved whole name this class, for an attribute that is dropped on loading.
_former = sys.modules[f"{__package__}._given_copies"] = types.ModuleType("_given_copies")
setattr(_former, "GivenCopies", tuple)


def _checked_mode(mode: str) -> str:
    if mode not in ("sum", "mean", "max"):
        raise ValueError(f"mode must be sum, mean or max, not {mode!r}")
    return mode


@contextlib.contextmanager
def _noting_refusal(key: str, errors: list[str]) -> Iterator[None]:
    try:
        yield
    except ValueError as error:
        errors.append(f"can't load {key}: {error}")


def _distributed_state_being_set() -> Optional[dict[str, Any]]:
    helpers = sys.modules.get("torch.distributed.checkpoint.state_dict")
    call = None if helpers is None else arguments_of(helpers._load_model_state_dict)
    return None if call is None else call["state_dict"]


def _for_checkpoint(table: Table) -> Optional[SavedTable]:
    """What stands for a module's region within torch.save. Any other pickle is to share it."""
    save = arguments_of(torch.save)
    if save is None:
        return None
    tables = (each for module in _modules for each in module._tables("").values())
    far = (each for each in tables if isinstance(each, Table))
    still_open = (each for each in far if each.region._open_handle is not None)
    if not (same := [each for each in still_open if each.region._id == table.region._id]):
        return None
    # The pickle names a job, and must not have the credential of one that the model doesn't use.
    owned = next((each for each in same if each.region._job is table.region._job), table)
    kind = SavedKeyedTable if isinstance(owned, KeyedTable) else SavedTable
    # The older format fills its tensors only after everything is unpickled.
    if save.get("_use_new_zipfile_serialization", True):
        saved = kind(owned, as_tensor, as_array)
    else:
        saved = kind(owned, np.array, np.asarray)
    return _being_saved.setdefault((threading.get_ident(), table.region._id), saved)


stand_ins.append(_for_checkpoint)


class _Tables(Learner):
    """What all the modules share: tables that are hinted, learn, and are saved."""

    _converted_to: Optional[list[torch.dtype]] = None  # For each table, if any has another dtype.

    def __init__(
        self,
        tables: Sequence[Rows],
        lr: Optional[float],
        persistent: bool,
        frozen: Iterable[int] = (),
    ) -> None:
        _adapt_pytorch()
        super().__init__()
        self.lr, self.persistent = lr, persistent
        self._take(Pooler(tables, (), frozen))
        _modules.add(self)

    def __getattr__(self, name: str) -> Any:
        """Loops that initialise whatever has one of these two would pass a table by.

        A frozen module has neither. Such a loop may be a library's, which nothing else can stop.
        """
        is_sought = name in ("weight", "reset_parameters")
        if is_sought and "_own_switch" in vars(self) and self._is_thawed():
            if name == "weight" and arguments_of(swap_tensor):  # As functional_call does.
                raise RuntimeError(_NO_WEIGHT)
            return AbsentWeight() if name == "weight" else refuse_weight
        return super().__getattr__(name)

    def register_parameter(self, name: str, param: Optional[torch.nn.Parameter]) -> None:
        if name == "weight":
            raise RuntimeError(_NO_WEIGHT)
        if name == "table_switch" and param is not None:
            self._require_same_tables(each for each in _modules if each._own_switch is param)
        super().register_parameter(name, param)

    def _require_same_tables(self, owners: Iterable["_Tables"]) -> None:
        """To assign another module's parameter ties weights in PyTorch."""
        theirs = [list(map(identity, each.tables)) for each in owners]
        if theirs and list(map(identity, self.tables)) not in theirs:
            raise RuntimeError(
                "to share `table_switch` would not tie the tables: assign the other module's "
                "`table` or `tables` to this one"
            )

    def _take(self, pooler: Pooler) -> None:
        for place, table in enumerate(pooler.tables):
            if place not in pooler.frozen:
                check_training(table, self.lr)
        self._pooler = pooler
        self._fit_switch()

    def _replace_tables(self, tables: Sequence[Rows], frozen: Iterable[int] = ()) -> None:
        pooler = Pooler(tables, (), frozen)
        if len(pooler.tables) != len(self.tables):
            raise ValueError(f"there are {len(tables)} tables in place of {len(self.tables)}")
        for new, old in zip(pooler.tables, self.tables):
            if (new.shape[1:], new.dtype) != (old.shape[1:], old.dtype):
                raise ValueError(
                    f"the rows of {described(new)} are not like those of {described(old)}"
                )
        self._take(pooler)

    @property
    def tables(self) -> tuple[Rows, ...]:
        return self._pooler.tables

    def _learning_places(self) -> list[int]:
        return list(filter(self._pooler.can_learn, range(len(self.tables))))

    def _sealed_tables(self) -> list[Rows]:
        pooler = self._pooler
        return [pooler.tables[at] for at in pooler.sealed_places() if at not in pooler.frozen]

    def __setstate__(self, state: dict[str, Any]) -> None:
        _adapt_pytorch()
        state.pop("num_embeddings", None)  # Up to release 0.4.
        state.pop("_given", None)  # These two are of release 0.2.
        learns = state.pop("_learns", True)
        if "_stage" in state:  # Of releases 0.2 and 0.3.
            state["_pooler"] = Pooler([state.pop("_stage").table])
        is_plain = type(state["_parameters"].get("table_switch")) is torch.nn.Parameter
        if is_plain:  # Up to release 0.4.
            become_switch(state["_parameters"]["table_switch"])
        super().__setstate__({"persistent": True} | state)
        if "table_switch" not in self._parameters:
            self._is_frozen, self._may_idle = not learns, True
            self._fit_switch()
        self._keep_switch()
        if is_plain:
            _trainers.separate_all()
        _modules.add(self)

    def _apply(self, fn: Any, *rest: Any, **options: Any) -> Any:
        """The next lookup raises. To do that here would leave a model half converted."""
        own = self._pooler.dtypes
        probes = (torch.empty(0, dtype=each, device="cpu") for each in self._converted_to or own)
        wanted = [fn(each).dtype for each in probes]
        self._converted_to = None if wanted == own else wanted
        super()._apply(fn, *rest, **options)
        self._keep_switch()
        return self

    def _hint(self, inputs: Sequence[Any]) -> None:
        """A step voids the cached rows of every block that it writes, so learners take no hints."""
        learns = self.training and self._is_thawed() and torch.is_grad_enabled()
        wanted = [
            isinstance(table, Table) and not (learns and self._pooler.can_learn(place))
            for place, table in enumerate(self.tables)
        ]
        if any(wanted):
            self._pooler.hint(inputs, wanted)

    def _learning(self) -> Learning:
        """Each lookup begins with it."""
        if is_tracing():
            raise RuntimeError("a lookup can't be traced: the trace would keep the example's rows")
        if "weight" in vars(self):
            raise RuntimeError(_NO_WEIGHT)
        self._require_own_switch(_modules)
        for option in filter(vars(self).get, _PYTORCHS_OPTIONS):
            if type(self).__module__ == __name__:  # A subclass may apply it by itself.
                raise RuntimeError(f"this module has no `{option}`, though PyTorch's has")
        for table, own, wanted in zip(self.tables, self._pooler.dtypes, self._converted_to or ()):
            common = functools.reduce(torch.promote_types, self._pooler.dtypes)
            if wanted not in (own, common):  # A collection's results lose nothing in that.
                raise RuntimeError(
                    f"this module was converted to {wanted}, but {described(table)} can't be: "
                    f"store its rows in that type, or call the module's `to({common})`"
                )
        learn = self._learner()
        return None if learn is None else (self.table_switch, learn)

    def _named_tables(self) -> dict[str, Optional[Rows]]:
        raise NotImplementedError

    def _tables(self, prefix: str) -> dict[str, Rows]:
        """By their keys in a state_dict."""
        tables = self._named_tables() if self.persistent else {}
        return {prefix + name: table for name, table in tables.items() if table is not None}

    def _fqn_modifiers(self) -> dict[str, str]:
        """torch.distributed.checkpoint follows each key of a state through attributes.

        This tells it where they begin.
        """
        return dict.fromkeys(vars(self._state_keys), "_state_keys")

    @property
    def _state_keys(self) -> types.SimpleNamespace:
        firsts = (key.partition(".")[0] for key in self._all_names(""))
        rest = types.SimpleNamespace(weight=None, weight_keys=None, weight_seed=None)
        return types.SimpleNamespace(**dict.fromkeys(firsts, rest))

    def _all_names(self, prefix: str) -> list[str]:
        return [name for each in self._tables(prefix).items() for name in names_in_state(*each)]

    def named_parameters(self, prefix: str = "", *rest: Any, **options: Any) -> Any:
        """That package also loads a wrapped model by these names, in place of its state's keys."""
        if options.get("recurse", True) or (given := _distributed_state_being_set()) is None:
            return super().named_parameters(prefix, *rest, **options)
        self._save_to_state_dict(state := dict[str, Any](), prefix, True)
        has_seeds = any(name.endswith("weight_seed") for name in given)  # It requires each name.
        return (each for each in state.items() if has_seeds or not each[0].endswith("weight_seed"))

    def _save_to_state_dict(self, destination: dict[str, Any], prefix: str, *rest: Any) -> None:
        super()._save_to_state_dict(destination, prefix, *rest)
        destination.pop(prefix + "table_switch", None)
        for key, table in self._tables(prefix).items():
            destination.update(zip(names_in_state(key, table), state_tensors(table)))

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
        tables, own = self._tables(prefix), self._all_names(prefix)
        # It runs the module's hooks, which may change the state.
        super()._load_from_state_dict(state, prefix, metadata, strict, missing, unexpected, errors)
        missing[:] = (key for key in missing if key != prefix + "table_switch")
        unexpected[:] = (key for key in unexpected if key not in own)
        loads: dict[str, Load] = {}
        earlier_errors = len(errors)
        for key, table in tables.items():
            names = names_in_state(key, table)[:2]
            if lacking := [name for name in names if name not in state]:
                missing += lacking
                if lacking != names:
                    errors.append(f"can't load {table!r} without {lacking[0]}")
                if prefix + "table_switch" in state:  # It was made of named_parameters().
                    errors.append(f"`table_switch` has none of {key}: take that from state_dict()")
                continue
            with _noting_refusal(key, errors):
                if load := planned_load(table, key, state):
                    loads[key] = load
        if len(errors) > earlier_errors:
            return
        with writing_in_parts(), one_step(open_for_writes(tables[key] for key in loads)):
            for key, load in loads.items():
                with _noting_refusal(key, errors):
                    load()


def _checked_padding(given: Optional[int], table: Rows) -> Optional[int]:
    if given is None:
        return None
    padding = operator.index(given)
    if isinstance(table, KeyedTable):
        if not 0 <= padding < 1 << 63:
            raise ValueError(f"the padding_idx of {table!r} must be from 0 to 2**63 - 1")
        return padding
    if not -(length := len(table)) <= padding < length:
        raise ValueError(f"padding_idx {padding} is outside {described(table)}")
    return padding % length


class _OneTable(_Tables):
    def __init__(
        self,
        table: Rows,
        padding_idx: Optional[int],
        lr: Optional[float],
        adagrad: Optional[Table],
        persistent: bool,
    ) -> None:
        self.embedding_dim = checked_table(table).shape[1]
        check_training(table, lr, adagrad)
        self.adagrad = adagrad
        super().__init__([table], lr, persistent)
        self.padding_idx = padding_idx

    def __setstate__(self, state: dict[str, Any]) -> None:
        super().__setstate__(state)
        if (self.padding_idx or 0) < 0 and not isinstance(self.table, KeyedTable):
            self.padding_idx = self.padding_idx  # Release 0.8 kept what was assigned as it was.

    @property
    def padding_idx(self) -> Optional[int]:
        padding: Optional[int] = vars(self)["padding_idx"]
        return padding

    @padding_idx.setter
    def padding_idx(self, padding: Optional[int]) -> None:
        self.__dict__["padding_idx"] = _checked_padding(padding, self.table)

    @property
    def table(self) -> Any:
        return self._pooler.tables[0]

    @table.setter
    def table(self, table: Rows) -> None:
        _checked_padding(self.padding_idx, checked_table(table))
        self._replace_tables([table])

    @property
    def num_embeddings(self) -> int:
        """With the rows that have been appended since, by anyone."""
        return len(self.table)

    def hint(self, ids: Any) -> None:
        """Says that these ids will be looked up soon."""
        self._hint([ids])

    def extra_repr(self) -> str:
        return f"{described(self.table)}, lr={self.lr}"

    def _named_tables(self) -> dict[str, Optional[Rows]]:
        return {"weight": self.table, "adagrad": self.adagrad}


def _tables_to_average(averaged: Any, model: torch.nn.Module) -> Optional[_averaging.Pairs]:
    """Pairs the modules by their order, as PyTorch does parameters."""
    means, sources = (
        [table for each in whole.modules() if isinstance(each, _Tables) for table in each.tables]
        for whole in (averaged.module, model)
    )
    for keyed in (each for each in (*means, *sources) if isinstance(each, KeyedTable)):
        raise RuntimeError(f"{keyed!r} can't be averaged: leave its module out of the average")
    if list(map(present_shape, means)) != list(map(present_shape, sources)):
        raise RuntimeError("the averaged model's tables don't have the shapes of this model's")
    pairs = {identity(mean): (mean, table) for mean, table in zip(means, sources)}
    changing = []
    for mean, table in pairs.values():
        if identity(mean) == identity(table):
            continue
        if not is_frozen(mean):
            changing.append((mean, table))
        elif not has_rows(mean, table.__getitem__):
            raise RuntimeError(f"{mean!r} is sealed, so it can't take the average of {table!r}")
    return changing if pairs else None


def _saved_tables_in(model: torch.nn.Module) -> list[Rows]:
    modules = (each for each in model.modules() if isinstance(each, _Tables))
    return [table for each in modules for table in each._tables("").values()]


@once
def _adapt_pytorch() -> None:
    """Only for the first module, so that importing this package leaves PyTorch as it is."""
    _averaging.include_tables(_tables_to_average)
    load_in_one_step(_saved_tables_in)
    _ranks.adapt_wrappers()
    _scaling.watch_scalers()
    _trainers.adapt_optimizers()


class Embedding(_OneTable):
    """Like torch.nn.Embedding. Its weights are no parameter, so only our optimizers train them.

    Given `lr`, each backward pass adds its step of SGD to the writable table, and returns once that
    is stored. Given `adagrad` too, a writable float32 table of the same shape or of one column, the
    step is Adagrad's, whose sums of squares are kept there.

    A writable table has a parameter, `table_switch`, which has no value. The table learns only
    while that requires a gradient. A backward pass then raises if nothing trains the table, or if
    `lr` would step it in evaluation mode.

    state_dict has views of both tables and torch.save takes their rows, unless
    `persistent` is false.
    """

    def __init__(
        self,
        table: Rows,
        *,
        padding_idx: Optional[int] = None,
        lr: Optional[float] = None,
        adagrad: Optional[Table] = None,
        persistent: bool = True,
    ) -> None:
        super().__init__(table, padding_idx, lr, adagrad, persistent)

    @outside_graphs
    def forward(self, input: torch.Tensor) -> torch.Tensor:
        return self._pooler.rows([input], self.padding_idx, self._learning())[0]


class EmbeddingBag(_OneTable):
    """Like torch.nn.EmbeddingBag. It trains as Embedding does."""

    def __init__(
        self,
        table: Rows,
        mode: str = "mean",
        *,
        include_last_offset: bool = False,
        padding_idx: Optional[int] = None,
        lr: Optional[float] = None,
        adagrad: Optional[Table] = None,
        persistent: bool = True,
    ) -> None:
        super().__init__(table, padding_idx, lr, adagrad, persistent)
        self.mode, self.include_last_offset = _checked_mode(mode), include_last_offset

    @outside_graphs
    def forward(
        self,
        input: torch.Tensor,
        offsets: Optional[torch.Tensor] = None,
        per_sample_weights: Optional[torch.Tensor] = None,
    ) -> torch.Tensor:
        bags = input if offsets is None else (input, offsets)
        if per_sample_weights is not None:
            bags = input, offsets, per_sample_weights
        how = Pooling(self.mode, bool(self.include_last_offset), self.padding_idx)
        return self._pooler.pool([bags], how, self._learning())[0]


def _listed(tables: Iterable[Rows]) -> list[Rows]:
    if isinstance(tables, (Table, np.ndarray)):
        raise TypeError("a collection takes a list of tables, not one table")
    if isinstance(tables, Mapping):
        raise TypeError("a collection knows its tables by place, not by name: give their values()")
    if not (found := list(tables)):
        raise ValueError("a collection needs at least one table")
    return found


def _places(given: Iterable[int], count: int) -> list[int]:
    places = list(given)
    for each in places:
        if isinstance(each, bool) or not -count <= operator.index(each) < count:
            raise ValueError(f"`frozen` takes places among the {count} tables, not {each}")
    return [operator.index(each) % count for each in places]


class EmbeddingBagCollection(_Tables):
    """An EmbeddingBag for each table, all of which are read in one round trip.

    A table may be an ndarray, which is used where it lies. The tables learn as Embedding's does,
    all by one `table_switch`. Those at the places in `frozen` never learn. A collection can be
    trained only if that names all its sealed or read-only tables.
    """

    def __init__(
        self,
        tables: Iterable[Rows],
        mode: str = "sum",
        *,
        include_last_offset: bool = False,
        lr: Optional[float] = None,
        persistent: bool = True,
        frozen: Iterable[int] = (),
    ) -> None:
        tables = _listed(tables)
        super().__init__(tables, lr, persistent, _places(frozen, len(tables)))
        self.mode, self.include_last_offset = _checked_mode(mode), include_last_offset

    @property
    def tables(self) -> tuple[Rows, ...]:
        """To replace any, assign them all."""
        return self._pooler.tables

    @tables.setter
    def tables(self, tables: Iterable[Rows]) -> None:
        self._replace_tables(_listed(tables), self.frozen)

    @property
    def frozen(self) -> frozenset[int]:
        return self._pooler.frozen

    @frozen.setter
    def frozen(self, places: Iterable[int]) -> None:
        self._take(self._pooler.with_frozen(_places(places, len(self.tables))))

    @outside_graphs
    def forward(self, inputs: Sequence[Any], concatenate: bool = False) -> Any:
        """A list with each table's pooled rows, or with `concatenate` their `torch.cat(..., 1)`.

        Each table's input is ids with two axes, a jagged nested tensor, `(ids, offsets)`, or
        `(ids, offsets, per_sample_weights)`, as torch.nn.EmbeddingBag takes them.
        """
        how = Pooling(self.mode, bool(self.include_last_offset), None)
        results = self._pooler.pool(self._checked(inputs), how, self._learning(), concatenate)
        if self._converted_to is not None and not concatenate:
            results = list(map(torch.Tensor.to, results, self._converted_to))
        return results[0] if concatenate else results

    def hint(self, inputs: Sequence[Any]) -> None:
        """Says that these inputs will be looked up soon."""
        self._hint(self._checked(inputs))

    def extra_repr(self) -> str:
        return "\n".join([*map(described, self.tables), f"mode={self.mode!r}, lr={self.lr}"])

    def _checked(self, inputs: Sequence[Any]) -> Sequence[Any]:
        if not isinstance(inputs, (list, tuple)):
            raise TypeError(f"give a list with each table's bags, not a {type(inputs).__name__}")
        if len(inputs) != len(self._pooler.tables):
            raise ValueError(f"there are {len(inputs)} inputs for {len(self.tables)} tables")
        return inputs

    def _named_tables(self) -> dict[str, Optional[Rows]]:
        return {f"{place}.weight": table for place, table in enumerate(self.tables)}
